//go:build unix

package listen

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// watchedKey calls onSign during each signature.
type watchedKey struct {
	crypto.Signer
	onSign func()
}

func (k watchedKey) Sign(r io.Reader, digest []byte, o crypto.SignerOpts) ([]byte, error) {
	k.onSign()
	return k.Signer.Sign(r, digest, o)
}

// serveWatched serves with P-256 alone. A Go client's first greeting has no share for it, so it needs a second.
func serveWatched(t *testing.T, errors io.Writer, onSign func()) (address string) {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := new(x509.Certificate)
	der := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	return start(t, &http.Server{ErrorLog: log.New(errors, "", 0), TLSConfig: &tls.Config{
		MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.CurveP256},
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: watchedKey{key, onSign}}},
	}}, 1000)
}

func TestHandshakesThatNeedASecondGreetingTakeTurnsToo(t *testing.T) {
	var signing atomic.Int64
	address := serveWatched(t, io.Discard, func() {
		defer signing.Add(-1)
		n := signing.Add(1)
		if n > int64(handshakeTurns()) {
			t.Errorf("%d handshakes are computed at once, and the limit is %d", n, handshakeTurns())
		}
		time.Sleep(20 * time.Millisecond) // lets the others catch up
	})
	var clients sync.WaitGroup
	for range 4 * handshakeTurns() {
		conn := tls.Client(dial(t, address), &tls.Config{InsecureSkipVerify: true})
		clients.Go(func() {
			err := conn.Handshake()
			if err != nil || !conn.ConnectionState().HelloRetryRequest {
				t.Errorf("want a handshake with a second greeting, got %+v, %v", conn.ConnectionState(), err)
			}
		})
	}
	clients.Wait()
}

// leaver is a client's connection that hangs up once it has sent its greeting.
type leaver struct{ net.Conn }

func (l leaver) Read([]byte) (int, error) {
	_ = l.Close()
	return 0, io.EOF
}

// lines tells of each line of a log.
type lines chan string

func (l lines) Write(p []byte) (int, error) {
	l <- string(p)
	return len(p), nil
}

func TestNoHandshakeIsComputedForAClientThatHasGone(t *testing.T) {
	const leavers = 12
	config := &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.CurveP256}}
	signing, finish, failures := make(chan struct{}, handshakeTurns()+leavers), make(chan struct{}), make(lines, handshakeTurns()+leavers)
	address := serveWatched(t, failures, func() {
		signing <- struct{}{}
		<-finish
	})
	for range handshakeTurns() {
		conn := tls.Client(dial(t, address), config)
		go func() { _ = conn.Handshake() }()
		<-signing
	}
	for range leavers {
		_ = tls.Client(leaver{dial(t, address)}, config).Handshake()
	}
	close(finish)
	for range leavers {
		<-failures
	}
	if len(signing) > 0 {
		t.Errorf("%d of %d handshakes were computed after their clients had hung up", len(signing), leavers)
	}
}

// hearer tells of the first bytes that a client reads.
type hearer struct {
	net.Conn
	heard func()
}

func (h hearer) Read(p []byte) (int, error) {
	defer h.heard()
	return h.Conn.Read(p)
}

func TestAClientOfAssayHearsOfItsPlaceInTheQueue(t *testing.T) {
	config := &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.CurveP256}, NextProtos: []string{ownProtocols + "test", "http/1.1"}}
	signing, finish := make(chan struct{}, handshakeTurns()+1), make(chan struct{})
	address := serveWatched(t, io.Discard, func() {
		signing <- struct{}{}
		<-finish
	})
	for range handshakeTurns() {
		go tls.Client(dial(t, address), config).Handshake() //nolint:errcheck // it only holds a turn
		<-signing
	}
	waiting := hearer{dial(t, address), sync.OnceFunc(func() { close(finish) })}
	if err := tls.Client(waiting, config).Handshake(); err != nil {
		t.Error(err)
	}
}
