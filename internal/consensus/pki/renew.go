package pki

import (
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"time"
)

// ErrNotRenewal means that a certificate cannot take the place of a keeper's own.
var ErrNotRenewal = errors.New("not a renewal of this keeper's certificate")

// Renew returns a fresh certificate for the key in one that this authority gave keeper id.
func (a *Authority) Renew(certPEM []byte, id uint64) ([]byte, error) {
	old, err := parseCertificate(certPEM)
	if err != nil {
		return nil, err
	}
	if old.CheckSignatureFrom(a.pair.Leaf) != nil || old.Subject.CommonName != KeeperName(id) {
		return nil, fmt.Errorf("the certificate is not one that this authority gave keeper %d", id)
	}
	hosts := slices.DeleteFunc(old.DNSNames, func(name string) bool { return name == KeeperName(id) })
	for _, ip := range old.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return a.Sign(encodePEM(publicBlock, old.RawSubjectPublicKeyInfo), id, hosts)
}

// CertPEM returns the certificate in use.
func (i *Identity) CertPEM() []byte { return encodePEM(certBlock, i.pair.Load().Leaf.Raw) }

// Renew checks a certificate, has it saved, and then uses it for new
// connections. It must be for the same keeper and key, and be no step back.
func (i *Identity) Renew(certPEM []byte, save func(certPEM []byte) error) error {
	old := i.pair.Load()
	leaf, err := parseCertificate(certPEM)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotRenewal, err)
	}
	id, err := i.trust.keeperOf(leaf)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotRenewal, err)
	}
	key, ok := leaf.PublicKey.(*ecdsa.PublicKey)
	if !ok || !key.Equal(old.Leaf.PublicKey) || id != i.id {
		return fmt.Errorf("%w: it has another key or name", ErrNotRenewal)
	}
	if isStepBack(old.Leaf, leaf, time.Now()) {
		return fmt.Errorf("%w: it expires sooner; check the date on both machines", ErrNotRenewal)
	}
	if err := save(certPEM); err != nil {
		return err
	}
	i.pair.Store(&tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: old.PrivateKey, Leaf: leaf})
	return nil
}

// isStepBack reports whether next expires sooner than old for no good reason.
// The one good reason is that old was made on a fast clock, and next is valid now.
func isStepBack(old, next *x509.Certificate, now time.Time) bool {
	madeInTheFuture := old.NotBefore.Add(backdate).After(now)
	validNow := !now.Before(next.NotBefore) && now.Before(next.NotAfter)
	mends := madeInTheFuture && validNow
	return next.NotAfter.Before(old.NotAfter) && !mends
}

func parseCertificate(certPEM []byte) (*x509.Certificate, error) {
	block, _ := pem.Decode(certPEM)
	if block == nil {
		return nil, errors.New("the certificate is not PEM")
	}
	return x509.ParseCertificate(block.Bytes)
}
