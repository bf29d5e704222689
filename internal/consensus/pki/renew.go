package pki

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"time"
)

// ErrNotRenewal means that a certificate cannot take the place of a server's own.
var ErrNotRenewal = errors.New("not a renewal of this server's certificate")

// Renew returns a fresh certificate for the key in an old one, which the keeper or relay of that name has presented.
// It is for the given hosts. Only if this authority signed the old one does it keep those that that one names.
func (a *Authority) Renew(certPEM []byte, name string, hosts []string) ([]byte, error) {
	old, err := parseCertificate(certPEM)
	if err != nil {
		return nil, err
	}
	if old.Subject.CommonName != name {
		return nil, fmt.Errorf("the certificate is not that of %s", name)
	}
	if old.CheckSignatureFrom(a.pair.Leaf) == nil {
		hosts = slices.DeleteFunc(old.DNSNames, func(host string) bool { return host == name })
		for _, ip := range old.IPAddresses {
			hosts = append(hosts, ip.String())
		}
	}
	return a.certify(encodePEM(publicBlock, old.RawSubjectPublicKeyInfo), name, hosts)
}

// Provisional returns a certificate that a keeper's TLS key signs itself. Assay's own programs take it.
// It has expired, so that any renewal replaces it, and the alert asks for one.
func Provisional(keyPEM []byte, id uint64) (certPEM []byte, err error) {
	key, err := parseKey(keyPEM)
	if err != nil {
		return nil, err
	}
	template := newTemplate(KeeperName(id), 0)
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return encodePEM(certBlock, der), err
}

// CertPEM returns the certificate in use.
func (i *Identity) CertPEM() []byte { return encodePEM(certBlock, i.pair.Load().Leaf.Raw) }

// Renew checks a certificate, has it saved, and then uses it for new
// connections. It must be for the same name and key, and be no step back. Any authority will do.
func (i *Identity) Renew(certPEM []byte, save func(certPEM []byte) error) error {
	i.renewing.Lock()
	defer i.renewing.Unlock()
	old := i.pair.Load()
	leaf, err := parseCertificate(certPEM)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotRenewal, err)
	}
	if !bytes.Equal(keyHash(leaf), keyHash(old.Leaf)) || leaf.Subject.CommonName != old.Leaf.Subject.CommonName {
		return fmt.Errorf("%w: it has another key or name", ErrNotRenewal)
	}
	if isStepBack(old.Leaf, leaf, time.Now()) {
		return fmt.Errorf("%w: it expires sooner; check the date on both machines", ErrNotRenewal)
	}
	if err := save(certPEM); err != nil {
		return err
	}
	chain := slices.Concat([][]byte{leaf.Raw}, old.Certificate[1:])
	i.pair.Store(&tls.Certificate{Certificate: chain, PrivateKey: old.PrivateKey, Leaf: leaf})
	return nil
}

// isStepBack reports whether next expires sooner than old for no good reason.
// The one good reason is that old lasts longer than any that is made now, as a fast clock
// or a thief with the operator's key would have it, and next is valid now.
func isStepBack(old, next *x509.Certificate, now time.Time) bool {
	lastsTooLong := old.NotAfter.After(now.Add(keeperLife - backdate))
	validNow := !now.Before(next.NotBefore) && now.Before(next.NotAfter)
	mends := lastsTooLong && validNow
	return next.NotAfter.Before(old.NotAfter) && !mends
}

func parseCertificate(certPEM []byte) (*x509.Certificate, error) {
	block, _ := pem.Decode(certPEM)
	if block == nil {
		return nil, errors.New("the certificate is not PEM")
	}
	return x509.ParseCertificate(block.Bytes)
}
