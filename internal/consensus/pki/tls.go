package pki

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const keeperPrefix = "keeper-"

// KeeperName is the common name in a keeper's certificate.
func KeeperName(id uint64) string { return keeperPrefix + strconv.FormatUint(id, 10) }

// ParseKeeperName is the inverse of KeeperName.
func ParseKeeperName(name string) (uint64, error) { return parseName(name, keeperPrefix) }

func parseName(name, prefix string) (uint64, error) {
	id, err := strconv.ParseUint(strings.TrimPrefix(name, prefix), 10, 64)
	if err != nil || id == 0 || name != prefix+strconv.FormatUint(id, 10) {
		return 0, fmt.Errorf("%q is not a %s's name", name, strings.TrimSuffix(prefix, "-"))
	}
	return id, nil
}

// PeerID returns the keeper at the other end of a connection made with an Identity's peer settings.
func PeerID(state tls.ConnectionState) (uint64, error) {
	if len(state.PeerCertificates) == 0 {
		return 0, errNoCertificate
	}
	return ParseKeeperName(state.PeerCertificates[0].Subject.CommonName)
}

// ClientConfig checks a keeper or relay as a browser would that trusts only the network's
// authority: by host name and date. Assay's own clients use KeeperConfig and RelayConfig.
func ClientConfig(caPEM []byte) (*tls.Config, error) {
	authority, err := parseCertificate(caPEM)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(authority)
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: roots}, nil
}

// Identity is the certificate and TLS key of a keeper or relay.
type Identity struct {
	id   uint64
	pair atomic.Pointer[tls.Certificate]
	// renewing orders changes of the certificate.
	renewing sync.Mutex
}

// LoadIdentity returns a keeper's identity, endorsed by its key in the roster.
// It refuses a certificate that is not a keeper's, or does not match the TLS key.
func LoadIdentity(certPEM, keyPEM []byte, signing ed25519.PrivateKey) (*Identity, error) {
	identity, err := load(certPEM, keyPEM, keeperPrefix)
	if err != nil {
		return nil, fmt.Errorf("load the keeper's certificate: %w", err)
	}
	pair := identity.pair.Load()
	endorsed, err := endorsement(*pair, signing)
	pair.Certificate = [][]byte{pair.Leaf.Raw, endorsed}
	return identity, err
}

func load(certPEM, keyPEM []byte, prefix string) (*Identity, error) {
	pair, err := tls.X509KeyPair(certPEM, keyPEM)
	if err != nil {
		return nil, err
	}
	identity := new(Identity)
	identity.pair.Store(&pair)
	identity.id, err = parseName(pair.Leaf.Subject.CommonName, prefix)
	return identity, err
}

// ID returns the keeper or relay that the certificate names.
func (i *Identity) ID() uint64 { return i.id }

// KeyHash returns the hash of the TLS key, by which the list of relays knows a relay.
func (i *Identity) KeyHash() []byte { return keyHash(i.pair.Load().Leaf) }

// Expires returns when tools that check dates, such as curl, start to refuse the certificate.
func (i *Identity) Expires() time.Time { return i.pair.Load().Leaf.NotAfter }

// APIConfig is for the server of the public API, which asks for no certificate.
func (i *Identity) APIConfig() *tls.Config {
	config := i.config()
	config.NextProtos = []string{"h2", "http/1.1"}
	return config
}

// PeerServerConfig admits only keepers for which keyOf has a key.
func (i *Identity) PeerServerConfig(keyOf func(id uint64) ed25519.PublicKey) *tls.Config {
	config := i.config()
	config.ClientAuth = tls.RequireAnyClientCert
	config.VerifyConnection = KeeperVerifier(keyOf)
	return config
}

// PeerClientConfig connects only to the given keeper, at whatever address.
func (i *Identity) PeerClientConfig(to uint64, key ed25519.PublicKey) *tls.Config {
	config := KeeperConfig(to, key)
	config.Certificates = []tls.Certificate{*i.pair.Load()}
	return config
}

// config is for a server, whose settings outlive a renewal.
func (i *Identity) config() *tls.Config {
	config := &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{*i.pair.Load()}}
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		current := config.Clone()
		current.Certificates = []tls.Certificate{*i.pair.Load()}
		return current, nil
	}
	return config
}
