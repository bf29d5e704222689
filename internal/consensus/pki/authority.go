// Package pki makes a network's certificate authority, the certificates of its keepers
// and relays, and the TLS settings that use them. Keys are ECDSA P-256, which
// every browser accepts. Everything goes in and out as PEM; nothing here
// touches a file.
package pki

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"regexp"
	"time"
)

const (
	day = 24 * time.Hour
	// backdate lets a browser or curl with a slow clock accept a new certificate.
	backdate      = 7 * day
	authorityLife = 20 * 365 * day
	// keeperLife is within the 825 days that Apple's systems accept.
	keeperLife = 824 * day
)

var hostName = regexp.MustCompile(`^[A-Za-z0-9_-]{1,63}(\.[A-Za-z0-9_-]{1,63})*$`)

// IsHost reports whether a certificate can name a host.
func IsHost(host string) bool { return net.ParseIP(host) != nil || hostName.MatchString(host) }

// Authority signs certificates for ordinary TLS clients, such as browsers, curl and Prometheus.
// No running keeper holds its key.
type Authority struct {
	// CertPEM is public.
	CertPEM []byte
	// KeyPEM is secret.
	KeyPEM []byte

	pair tls.Certificate
}

// NewAuthority makes the authority of the named network.
func NewAuthority(network string) (*Authority, error) {
	key, keyPEM, err := newKey()
	if err != nil {
		return nil, err
	}
	template := newTemplate("Assay CA "+network, authorityLife)
	// An authority that is made on a fast clock must be valid at once.
	template.NotBefore = time.Unix(0, 0)
	template.IsCA, template.MaxPathLenZero = true, true
	template.KeyUsage = x509.KeyUsageCertSign
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	return LoadAuthority(encodePEM(certBlock, der), keyPEM)
}

// LoadAuthority restores an Authority from the first certificate and the first key in two texts.
func LoadAuthority(certPEM, keyPEM []byte) (*Authority, error) {
	pair, err := tls.X509KeyPair(certPEM, keyPEM)
	if err != nil {
		return nil, fmt.Errorf("load the certificate authority: %w", err)
	}
	if !pair.Leaf.IsCA {
		return nil, fmt.Errorf("%q is not a certificate authority", pair.Leaf.Subject.CommonName)
	}
	return &Authority{CertPEM: encodePEM(certBlock, pair.Leaf.Raw), KeyPEM: keyPEM, pair: pair}, nil
}

// Sign certifies a public key from NewKey as keeper id's.
// Hosts are the DNS names and IP addresses, without ports, at
// which clients reach the keeper.
func (a *Authority) Sign(publicPEM []byte, id uint64, hosts []string) (certPEM []byte, err error) {
	if id == 0 {
		return nil, errors.New("keeper IDs start at 1")
	}
	return a.certify(publicPEM, KeeperName(id), hosts)
}

func (a *Authority) certify(publicPEM []byte, name string, hosts []string) (certPEM []byte, err error) {
	public, err := parsePublicKey(publicPEM)
	if err != nil {
		return nil, err
	}
	template := newTemplate(name, keeperLife)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	template.DNSNames = []string{name}
	for _, host := range hosts {
		switch ip := net.ParseIP(host); {
		case ip != nil:
			template.IPAddresses = append(template.IPAddresses, ip)
		case hostName.MatchString(host):
			template.DNSNames = append(template.DNSNames, host)
		default:
			return nil, fmt.Errorf("%q is neither a DNS name nor an IP address", host)
		}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, a.pair.Leaf, public, a.pair.PrivateKey)
	if err != nil {
		return nil, err
	}
	return encodePEM(certBlock, der), nil
}

// Issue is NewKey and Sign together, for a keeper set up on this machine.
func (a *Authority) Issue(id uint64, hosts []string) (certPEM, keyPEM []byte, err error) {
	keyPEM, publicPEM, err := NewKey()
	if err != nil {
		return nil, nil, err
	}
	certPEM, err = a.Sign(publicPEM, id, hosts)
	return certPEM, keyPEM, err
}

func newTemplate(name string, life time.Duration) *x509.Certificate {
	start := time.Now().Add(-backdate)
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		NotBefore:             start,
		NotAfter:              start.Add(life),
		BasicConstraintsValid: true,
	}
}
