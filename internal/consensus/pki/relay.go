package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"strconv"
	"strings"
)

const relayPrefix = "relay-"

// RelayName is the common name in a relay's certificate. No keeper takes it for a peer's.
func RelayName(id uint64) string { return relayPrefix + strconv.FormatUint(id, 10) }

// IssueRelay makes a relay's TLS key, and certifies it as a server's at the given hosts.
func (a *Authority) IssueRelay(id uint64, hosts []string) (certPEM, keyPEM []byte, err error) {
	keyPEM, publicPEM, err := NewKey()
	if err != nil {
		return nil, nil, err
	}
	certPEM, err = a.certify(publicPEM, RelayName(id), hosts, x509.ExtKeyUsageServerAuth)
	return certPEM, keyPEM, err
}

// RelayConfig is for a client that connects only to the given relay, at whatever address.
func (t *Trust) RelayConfig(id uint64) *tls.Config {
	config := t.KeeperConfig(0)
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return errNoCertificate
		}
		found, err := t.relayOf(state.PeerCertificates[0])
		if err == nil && found != id {
			return fmt.Errorf("%s is not expected here", RelayName(found))
		}
		return err
	}
	return config
}

// LoadRelay returns a relay's ID and the settings of its server. It refuses
// a certificate that is not a relay's, is from another authority or does not match the key.
func (t *Trust) LoadRelay(certPEM, keyPEM []byte) (id uint64, _ *tls.Config, _ error) {
	pair, err := tls.X509KeyPair(certPEM, keyPEM)
	if err != nil {
		return 0, nil, fmt.Errorf("load the relay's certificate: %w", err)
	}
	id, err = t.relayOf(pair.Leaf)
	config := &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{pair}, NextProtos: []string{"h2", "http/1.1"}}
	return id, config, err
}

func (t *Trust) relayOf(leaf *x509.Certificate) (uint64, error) {
	if err := leaf.CheckSignatureFrom(t.authority); err != nil {
		return 0, fmt.Errorf("the certificate is from an unknown authority: %w", err)
	}
	name := leaf.Subject.CommonName
	id, err := strconv.ParseUint(strings.TrimPrefix(name, relayPrefix), 10, 64)
	if err != nil || name != RelayName(id) {
		return 0, fmt.Errorf("%q is not a relay's name", name)
	}
	return id, nil
}
