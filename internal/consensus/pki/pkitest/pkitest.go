// Package pkitest makes keepers' identities for tests and benchmarks that have no roster.
package pkitest

import (
	"crypto/ed25519"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/support/canon"
)

// SigningKey returns the same key for a keeper in every process.
func SigningKey(id uint64) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(canon.New("test-keeper").Uint(id).Sum())
}

// KeyOf returns the public half of SigningKey.
func KeyOf(id uint64) ed25519.PublicKey { return SigningKey(id).Public().(ed25519.PublicKey) }

// Identity returns a new certificate for a keeper at the given hosts, endorsed by a key.
func Identity(authority *pki.Authority, id uint64, signing ed25519.PrivateKey, hosts ...string) *pki.Identity {
	certificate, key, err := authority.Issue(id, hosts)
	if err != nil {
		panic(err)
	}
	identity, err := pki.LoadIdentity(certificate, key, signing)
	if err != nil {
		panic(err)
	}
	return identity
}
