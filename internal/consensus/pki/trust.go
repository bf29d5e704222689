package pki

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"

	"kestrelgrid.example/assay/internal/support/canon"
)

// Assay's own programs trust no authority and read no clock. They know a keeper by its key in the
// roster, which endorses its TLS key, and a relay by the hash of its TLS key in the list of relays.
// So a leaked authority cannot pose as either, and replacing it interrupts nothing.
// journal/certificate-authority.md has the alternatives.

var errNoCertificate = errors.New("the other end has no certificate")

// ErrUnendorsed is what a client makes of a keeper of format version 1 or 2.
var ErrUnendorsed = errors.New("does not prove its key: the keepers must be upgraded, or this is not one of them")

// keyHash names the TLS key in a certificate.
func keyHash(leaf *x509.Certificate) []byte {
	return canon.New("tls-key").Bytes(leaf.RawSubjectPublicKeyInfo).Sum()
}

// endorsement returns the certificate that a keeper sends after its own. It only carries the keeper's
// signature of its TLS key, as the subject key identifier. It is on no path to the authority, so browsers ignore it.
func endorsement(pair tls.Certificate, signing ed25519.PrivateKey) ([]byte, error) {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "endorsement"}, NotBefore: pair.Leaf.NotBefore, NotAfter: pair.Leaf.NotAfter,
		SubjectKeyId: ed25519.Sign(signing, keyHash(pair.Leaf)),
	}
	return x509.CreateCertificate(rand.Reader, template, template, pair.Leaf.PublicKey, pair.PrivateKey)
}

// KeeperConfig is for a client that connects only to the keeper with the given ID and key, at whatever address.
func KeeperConfig(id uint64, key ed25519.PublicKey) *tls.Config {
	return clientConfig(KeeperVerifier(func(found uint64) ed25519.PublicKey {
		if found != id {
			return nil
		}
		return key
	}))
}

// ErrOtherRelay means that something answers at a relay's address, but with another key.
var ErrOtherRelay = errors.New("the certificate is not for the key that the operator lists")

// RelayConfig is for a client that connects only to the relay with the given hash of its TLS key, at whatever address.
func RelayConfig(id uint64, tlsKeyHash []byte) *tls.Config {
	return clientConfig(func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return errNoCertificate
		}
		if !bytes.Equal(keyHash(state.PeerCertificates[0]), tlsKeyHash) {
			return fmt.Errorf("%w for %s", ErrOtherRelay, RelayName(id))
		}
		return nil
	})
}

func clientConfig(verify func(tls.ConnectionState) error) *tls.Config {
	// VerifyConnection takes the place of the standard check, which goes by authority, host name and date.
	return &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true, VerifyConnection: verify}
}

// KeeperVerifier passes a connection whose other end is a keeper for which keyOf has a key.
func KeeperVerifier(keyOf func(id uint64) ed25519.PublicKey) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error {
		id, err := PeerID(state)
		if err != nil {
			return err
		}
		key, chain := keyOf(id), state.PeerCertificates
		switch {
		case len(key) != ed25519.PublicKeySize:
			return fmt.Errorf("%s is not expected here", KeeperName(id))
		case len(chain) == 1: // guard: unendorsed-keeper
			return fmt.Errorf("%s %w", KeeperName(id), ErrUnendorsed)
		case !ed25519.Verify(key, keyHash(chain[0]), chain[1].SubjectKeyId):
			return fmt.Errorf("the certificate is not endorsed by the key of %s, so it may be of another network", KeeperName(id))
		}
		return nil
	}
}
