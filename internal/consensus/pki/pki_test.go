package pki

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// signing and public are the key that the roster gives every keeper of these tests.
var (
	signing = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	public  = signing.Public().(ed25519.PublicKey)
)

// enrol takes the path of a keeper whose key is made on another machine.
func enrol(ca *Authority, id uint64, hosts ...string) *Identity {
	key, tlsKey, err := NewKey()
	signer := must(LoadAuthority(must(ca.CertPEM, err), ca.KeyPEM))
	return must(LoadIdentity(must(signer.Sign(tlsKey, id, hosts)), key, signing))
}

func serve(t *testing.T, config *tls.Config) *httptest.Server {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Proto) }))
	server.TLS, server.EnableHTTP2, server.Config.ErrorLog = config, true, log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	return server
}

func connects(server *httptest.Server, config *tls.Config) bool {
	conn, err := tls.Dial("tcp", server.Listener.Addr().String(), config)
	return err == nil && conn.Close() == nil
}

func TestClientsAcceptOnlyTheNetworksAuthorityAndListedHosts(t *testing.T) {
	ca := must(NewAuthority("test"))
	server := serve(t, enrol(ca, 7, "127.0.0.1", "::1", "keeper.example").APIConfig())
	for host, want := range map[string]bool{"127.0.0.1": true, "::1": true, "keeper.example": true, "other.example": false} {
		config := must(ClientConfig(ca.CertPEM))
		if config.ServerName = host; connects(server, config) != want {
			t.Errorf("as %s: want %v", host, want)
		}
	}
	if connects(server, must(ClientConfig(must(NewAuthority("test")).CertPEM))) {
		t.Error("a client of another network connected")
	}
}

func TestAHostNameDoesNotMakeOneKeeperAnother(t *testing.T) {
	ca := must(NewAuthority("test"))
	server := serve(t, enrol(ca, 1, KeeperName(2)).APIConfig())
	if caller := enrol(ca, 3); !connects(server, caller.PeerClientConfig(1, public)) || connects(server, caller.PeerClientConfig(2, public)) {
		t.Fatal("the server must pass for keeper 1 and not for keeper 2")
	}
}

func TestClientAcceptsOnlyTheKeeperThatItCalls(t *testing.T) {
	ca := must(NewAuthority("test"))
	server := serve(t, enrol(ca, 7, "keeper.example", KeeperName(8)).APIConfig())
	if !connects(server, KeeperConfig(7, public)) {
		t.Error("keeper 7 was refused at an address that its certificate does not list")
	}
	if connects(server, KeeperConfig(8, public)) || connects(server, KeeperConfig(7, make([]byte, ed25519.PublicKeySize))) {
		t.Error("it passed for another keeper, or for one of another network")
	}
}

func TestTheAuthorityCannotPoseAsAKeeperOrRelay(t *testing.T) {
	ca := must(NewAuthority("test"))
	genuine := enrol(ca, 1).pair.Load().Certificate
	cert, key, err := ca.Issue(1, nil)
	forged := must(tls.X509KeyPair(must(cert, err), key))
	for name, chain := range map[string][][]byte{
		"with no endorsement":           forged.Certificate,
		"with the keeper's endorsement": {forged.Leaf.Raw, genuine[1]},
		"with the keeper's whole chain": {forged.Leaf.Raw, genuine[0], genuine[1]},
	} {
		forged.Certificate = chain
		if connects(serve(t, &tls.Config{Certificates: []tls.Certificate{forged}}), KeeperConfig(1, public)) {
			t.Errorf("it passed for a keeper %s", name)
		}
	}
	relay := func() *Identity {
		cert, key, err := ca.IssueRelay(1, nil)
		return must(LoadRelay(must(cert, err), key))
	}
	listed := relay()
	client := RelayConfig(1, listed.KeyHash())
	if !connects(serve(t, listed.APIConfig()), client) || connects(serve(t, relay().APIConfig()), client) {
		t.Error("only the relay with the listed key must pass")
	}
}

func TestKeepersAndClientsConnectWhateverTheDate(t *testing.T) {
	for name, issuedAt := range map[string]time.Time{
		"long expired":  time.Now().AddDate(-25, 0, 0),
		"not yet valid": time.Now().AddDate(0, 1, 0),
	} {
		t.Run(name, func(t *testing.T) {
			var ca *Authority
			var cert, key []byte
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(issuedAt))
				ca = must(NewAuthority("test"))
				var err error
				if cert, key, err = ca.Issue(1, nil); err != nil {
					t.Fatal(err)
				}
			})
			keeper := must(LoadIdentity(cert, key, signing))
			if !connects(serve(t, keeper.APIConfig()), KeeperConfig(1, public)) {
				t.Error("a client refused the keeper")
			}
			peers := serve(t, keeper.PeerServerConfig(func(uint64) ed25519.PublicKey { return public }))
			caller := http.Client{Transport: &http.Transport{TLSClientConfig: keeper.PeerClientConfig(1, public)}}
			defer caller.CloseIdleConnections()
			response, err := caller.Get(peers.URL)
			if err != nil {
				t.Fatalf("keepers refused each other: %v", err)
			}
			_ = response.Body.Close()
		})
	}
}

func TestCertificatesMeetBrowsersRulesAndTolerateSlowClocks(t *testing.T) {
	identity := enrol(must(NewAuthority("test")), 12)
	leaf := identity.pair.Load().Leaf
	if identity.ID() != 12 || leaf.IsCA || leaf.SignatureAlgorithm != x509.ECDSAWithSHA256 || len(leaf.AuthorityKeyId) == 0 {
		t.Errorf("unexpected certificate for keeper %d: %+v", identity.ID(), leaf)
	}
	if life := identity.Expires().Sub(leaf.NotBefore); life >= 825*day || time.Since(leaf.NotBefore) < day {
		t.Errorf("valid for %v from %v", life, leaf.NotBefore)
	}
}

func TestBadMaterialIsRefused(t *testing.T) {
	ca := must(NewAuthority("test"))
	cert, key, err := ca.Issue(1, nil)
	otherKey, public, err2 := NewKey()
	if err != nil || err2 != nil {
		t.Fatal(err, err2)
	}
	edwards := encodePEM(publicBlock, must(x509.MarshalPKIXPublicKey(make(ed25519.PublicKey, 32))))
	failure := func(_ any, err error) error { return err }
	for name, err := range map[string]error{
		"keeper as a relay":     failure(LoadRelay(cert, key)),
		"another key":           failure(LoadIdentity(cert, otherKey, signing)),
		"authority as a keeper": failure(LoadIdentity(ca.CertPEM, ca.KeyPEM, signing)),
		"keeper as authority":   failure(LoadAuthority(cert, key)),
		"empty CA file":         failure(ClientConfig(nil)),
		"keeper 0":              failure(ca.Sign(public, 0, nil)),
		"host with a port":      failure(ca.Sign(public, 1, []string{"a.example:443"})),
		"wildcard host":         failure(ca.Sign(public, 1, []string{"*.example"})),
		"secret key as public":  failure(ca.Sign(key, 1, nil)),
		"Ed25519 key":           failure(ca.Sign(edwards, 1, nil)),
		"padded name":           failure(ParseKeeperName("keeper-01")),
		"bare number":           failure(ParseKeeperName("1")),
	} {
		if err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func FuzzSign(f *testing.F) {
	ca := must(NewAuthority("test"))
	_, public, err := NewKey()
	f.Add(must(public, err), "keeper.example", uint64(1))
	f.Fuzz(func(t *testing.T, public []byte, host string, id uint64) {
		if cert, err := ca.Sign(public, id, []string{host}); err == nil {
			must(ClientConfig(cert))
			if parsed, err := ParseKeeperName(KeeperName(id)); err != nil || parsed != id {
				t.Fatalf("signed for keeper %d, whose name parses as %d, %v", id, parsed, err)
			}
		}
	})
}
