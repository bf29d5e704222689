package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
)

var errNoCertificate = errors.New("the other end has no certificate")

// Trust tells which keeper a certificate belongs to.
//
// It reads no clock, so a machine with a wrong date connects, and a network
// outlives its certificates. Expiry would protect nothing: a renewal keeps the
// key, and it is the roster that ends a keeper's standing.
type Trust struct{ authority *x509.Certificate }

// NewTrust trusts the network's authority and no other.
func NewTrust(caPEM []byte) (*Trust, error) {
	authority, err := parseCertificate(caPEM)
	if err != nil {
		return nil, err
	}
	return &Trust{authority: authority}, nil
}

// KeeperConfig is for a client that connects only to the given keeper, at whatever address.
func (t *Trust) KeeperConfig(id uint64) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// VerifyConnection takes the place of the standard check, which goes by host name and date.
		InsecureSkipVerify: true,
		VerifyConnection:   t.verifier(func(found uint64) bool { return found == id }),
	}
}

// verifier passes a connection whose other end is a keeper that accept allows.
func (t *Trust) verifier(accept func(id uint64) bool) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return errNoCertificate
		}
		id, err := t.keeperOf(state.PeerCertificates[0])
		if err != nil {
			return err
		}
		if !accept(id) {
			return fmt.Errorf("%s is not expected here", KeeperName(id))
		}
		return nil
	}
}

// keeperOf returns the keeper to which the authority gave a certificate.
func (t *Trust) keeperOf(leaf *x509.Certificate) (uint64, error) {
	if err := leaf.CheckSignatureFrom(t.authority); err != nil {
		return 0, fmt.Errorf("the certificate is from an unknown authority: %w", err)
	}
	return ParseKeeperName(leaf.Subject.CommonName)
}
