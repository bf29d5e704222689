package pki

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"math/big"
)

// CheckerConfig is for a checker, which connects only to the keeper with the given ID and key, and proves its own key to that.
func CheckerConfig(own ed25519.PrivateKey, keeper uint64, keepersKey ed25519.PublicKey) (*tls.Config, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(nil, template, template, own.Public(), own)
	config := KeeperConfig(keeper, keepersKey)
	config.Certificates = []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: own}}
	return config, err
}

// CheckerKey returns the key that the other end has proved with such settings, or nil.
func CheckerKey(state tls.ConnectionState) ed25519.PublicKey {
	if len(state.PeerCertificates) == 0 {
		return nil
	}
	key, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	return key
}
