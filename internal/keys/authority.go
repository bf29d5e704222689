package keys

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"time"
)

const (
	certificateLife = 10 * 365 * 24 * time.Hour
	// backdate lets a machine whose clock is behind accept a new certificate.
	backdate = 7 * 24 * time.Hour
	// namePattern is a keeper's name in its certificate.
	namePattern = "keeper-%d"
)

// Authority signs the TLS certificates of one network's keepers.
type Authority struct {
	Certificate *x509.Certificate
	Key         crypto.Signer
}

// NewTLSKey makes a key on P-256, since browsers refuse Ed25519 certificates.
func NewTLSKey() (crypto.Signer, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

// NewAuthority makes a self-signed authority.
func NewAuthority() (*Authority, error) {
	key, err := NewTLSKey()
	if err != nil {
		return nil, err
	}
	self := template("Assay keeper authority")
	self.IsCA, self.MaxPathLenZero, self.KeyUsage = true, true, x509.KeyUsageCertSign
	der, err := x509.CreateCertificate(rand.Reader, self, self, key.Public(), key)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(der)
	return &Authority{Certificate: certificate, Key: key}, err
}

// LoadAuthority reads an authority's certificate and key files.
func LoadAuthority(certificatePath, keyPath string) (*Authority, error) {
	pair, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		return nil, fmt.Errorf("%s and %s: %w", certificatePath, keyPath, err)
	}
	return &Authority{Certificate: pair.Leaf, Key: pair.PrivateKey.(crypto.Signer)}, nil
}

// Save writes the authority's certificate and key to new files.
func (a *Authority) Save(certificatePath, keyPath string) error {
	return errors.Join(writeBlock(certificatePath, blockCertificate, a.Certificate.Raw), Save(keyPath, a.Key))
}

// PEM returns the authority's certificate as the network file holds it.
func (a *Authority) PEM() string { return string(encodeBlock(blockCertificate, a.Certificate.Raw)) }

// Issue returns, as DER, a certificate for the name keeper-ID and for the host
// of each HOST:PORT address. A loopback address also gets the name localhost.
func (a *Authority) Issue(id uint64, public crypto.PublicKey, addresses ...string) ([]byte, error) {
	name := fmt.Sprintf(namePattern, id)
	leaf := template(name)
	leaf.DNSNames = []string{name}
	leaf.KeyUsage = x509.KeyUsageDigitalSignature
	leaf.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	for _, address := range addresses {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return nil, fmt.Errorf("keeper %d: %w", id, err)
		}
		ip := net.ParseIP(host)
		if ip == nil {
			leaf.DNSNames = append(leaf.DNSNames, host)
			continue
		}
		leaf.IPAddresses = append(leaf.IPAddresses, ip)
		if ip.IsLoopback() {
			leaf.DNSNames = append(leaf.DNSNames, "localhost")
		}
	}
	return x509.CreateCertificate(rand.Reader, leaf, a.Certificate, public, a.Key)
}

// Pool returns the roots that verify keepers, given the network file's ca_pem.
func Pool(authorityPEM string) (*x509.CertPool, error) {
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM([]byte(authorityPEM)) {
		return nil, errors.New("the network file's ca_pem holds no certificate")
	}
	return pool, nil
}

func template(name string) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		NotBefore:             now.Add(-backdate),
		NotAfter:              now.Add(certificateLife),
		BasicConstraintsValid: true,
	}
}
