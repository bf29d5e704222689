package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const keeperPrefix = "keeper-"

// KeeperName is the common name in a keeper's certificate.
func KeeperName(id uint64) string { return keeperPrefix + strconv.FormatUint(id, 10) }

// ParseKeeperName is the inverse of KeeperName.
func ParseKeeperName(name string) (uint64, error) {
	id, err := strconv.ParseUint(strings.TrimPrefix(name, keeperPrefix), 10, 64)
	if err != nil || id == 0 || name != KeeperName(id) {
		return 0, fmt.Errorf("%q is not a keeper's name", name)
	}
	return id, nil
}

// PeerID returns the keeper at the other end of a verified connection.
func PeerID(state tls.ConnectionState) (uint64, error) {
	if len(state.VerifiedChains) == 0 {
		return 0, errors.New("the peer has no verified certificate")
	}
	return ParseKeeperName(state.VerifiedChains[0][0].Subject.CommonName)
}

// ClientConfig is for a client of the public API, and trusts only the network's
// authority.
func ClientConfig(caPEM []byte) (*tls.Config, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(caPEM) {
		return nil, errors.New("the CA file holds no PEM certificate")
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: roots}, nil
}

// Identity is a keeper's certificate and key, checked against the authority.
type Identity struct {
	pair  atomic.Pointer[tls.Certificate]
	roots *x509.CertPool
	id    uint64
}

// LoadIdentity refuses a certificate that has expired, is not a keeper's, is
// from another authority or does not match the key.
func LoadIdentity(caPEM, certPEM, keyPEM []byte) (*Identity, error) {
	trust, err := ClientConfig(caPEM)
	if err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair(certPEM, keyPEM)
	if err != nil {
		return nil, fmt.Errorf("load the keeper's certificate: %w", err)
	}
	if _, err := pair.Leaf.Verify(x509.VerifyOptions{Roots: trust.RootCAs}); err != nil {
		return nil, fmt.Errorf("check the keeper's certificate: %w", err)
	}
	id, err := ParseKeeperName(pair.Leaf.Subject.CommonName)
	if err != nil {
		return nil, err
	}
	identity := &Identity{roots: trust.RootCAs, id: id}
	identity.pair.Store(&pair)
	return identity, nil
}

// ID returns the keeper that the certificate names.
func (i *Identity) ID() uint64 { return i.id }

// Expires returns when peers and clients start to refuse the certificate.
func (i *Identity) Expires() time.Time { return i.pair.Load().Leaf.NotAfter }

// APIConfig is for the server of the public API, which asks for no certificate.
func (i *Identity) APIConfig() *tls.Config {
	config := i.config()
	config.NextProtos = []string{"h2", "http/1.1"}
	return config
}

// PeerServerConfig admits only keepers of this authority that isMember accepts.
func (i *Identity) PeerServerConfig(isMember func(id uint64) bool) *tls.Config {
	config := i.peerConfig(isMember)
	config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, i.roots
	return config
}

// PeerClientConfig connects only to the given keeper, at whatever address.
func (i *Identity) PeerClientConfig(to uint64) *tls.Config {
	config := i.peerConfig(func(id uint64) bool { return id == to })
	config.RootCAs, config.ServerName = i.roots, KeeperName(to)
	return config
}

func (i *Identity) config() *tls.Config {
	config := &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{*i.pair.Load()}}
	// A server's settings outlive a renewal. A client's are made for each connection.
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		current := config.Clone()
		current.Certificates = []tls.Certificate{*i.pair.Load()}
		return current, nil
	}
	return config
}

func (i *Identity) peerConfig(accept func(id uint64) bool) *tls.Config {
	config := i.config()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		id, err := PeerID(state)
		if err == nil && !accept(id) {
			return fmt.Errorf("%s is not expected here", KeeperName(id))
		}
		return err
	}
	return config
}
