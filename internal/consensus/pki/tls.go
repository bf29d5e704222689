package pki

import (
	"crypto/tls"
	"crypto/x509"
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

// PeerID returns the keeper at the other end of a connection made with an Identity's peer settings.
func PeerID(state tls.ConnectionState) (uint64, error) {
	if len(state.PeerCertificates) == 0 {
		return 0, errNoCertificate
	}
	return ParseKeeperName(state.PeerCertificates[0].Subject.CommonName)
}

// ClientConfig checks a keeper as a browser would that trusts only the network's
// authority: by host name and date. Assay's own clients use Trust.KeeperConfig.
func ClientConfig(caPEM []byte) (*tls.Config, error) {
	trust, err := NewTrust(caPEM)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(trust.authority)
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: roots}, nil
}

// Identity is a keeper's certificate and key, checked against the authority.
type Identity struct {
	pair  atomic.Pointer[tls.Certificate]
	trust *Trust
	id    uint64
}

// LoadIdentity refuses a certificate that is not a keeper's, is from another
// authority or does not match the key.
func LoadIdentity(caPEM, certPEM, keyPEM []byte) (*Identity, error) {
	trust, err := NewTrust(caPEM)
	if err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair(certPEM, keyPEM)
	if err != nil {
		return nil, fmt.Errorf("load the keeper's certificate: %w", err)
	}
	id, err := trust.keeperOf(pair.Leaf)
	if err != nil {
		return nil, fmt.Errorf("check the keeper's certificate: %w", err)
	}
	identity := &Identity{trust: trust, id: id}
	identity.pair.Store(&pair)
	return identity, nil
}

// ID returns the keeper that the certificate names.
func (i *Identity) ID() uint64 { return i.id }

// Expires returns when tools that check dates, such as curl, start to refuse the certificate.
func (i *Identity) Expires() time.Time { return i.pair.Load().Leaf.NotAfter }

// APIConfig is for the server of the public API, which asks for no certificate.
func (i *Identity) APIConfig() *tls.Config {
	config := i.config()
	config.NextProtos = []string{"h2", "http/1.1"}
	return config
}

// PeerServerConfig admits only keepers of this authority that isMember accepts.
func (i *Identity) PeerServerConfig(isMember func(id uint64) bool) *tls.Config {
	config := i.config()
	config.ClientAuth = tls.RequireAnyClientCert
	config.VerifyConnection = i.trust.verifier(isMember)
	return config
}

// PeerClientConfig connects only to the given keeper, at whatever address.
func (i *Identity) PeerClientConfig(to uint64) *tls.Config {
	config := i.trust.KeeperConfig(to)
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
