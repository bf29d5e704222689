package pki

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"time"

	"kestrelgrid.example/assay/internal/support/canon"
)

const sharedName = "invitation"

// SharedConfig is for both ends of a connection between holders of one random
// secret, before there is an authority. Each derives the same certificate from
// the secret, presents it, and trusts no other.
func SharedConfig(secret string) (*tls.Config, error) {
	key := ed25519.NewKeyFromSeed(canon.New("invitation").Text(secret).Sum())
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), DNSNames: []string{sharedName},
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC),
	}
	der, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	leaf, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	only := x509.NewCertPool()
	only.AddCert(leaf)
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}},
		ServerName: sharedName, RootCAs: only, ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: only,
	}, nil
}
