package pki

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"fmt"
)

// A keeper's key does not say which network it serves: a new one may have been founded on the same keys and
// addresses. So its endorsement has the network's ID, in hex, as the serial number of its subject.

// NameNetwork makes a keeper's endorsement say which network it serves. It must be called before the identity is used.
func (i *Identity) NameNetwork(id []byte) error {
	pair := *i.pair.Load()
	old, err := x509.ParseCertificate(pair.Certificate[1])
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: old.Subject.CommonName, SerialNumber: hex.EncodeToString(id)},
		NotBefore: old.NotBefore, NotAfter: old.NotAfter, SubjectKeyId: old.SubjectKeyId,
	}
	named, err := x509.CreateCertificate(rand.Reader, template, template, pair.Leaf.PublicKey, pair.PrivateKey)
	if err != nil {
		return err
	}
	pair.Certificate = [][]byte{pair.Leaf.Raw, named}
	i.pair.Store(&pair)
	return nil
}

// RequireNetwork makes a client's settings refuse a keeper that names another network. Earlier releases name none.
func RequireNetwork(config *tls.Config, id []byte) {
	verifyKey := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verifyKey(state); err != nil || len(state.PeerCertificates) < 2 {
			return err
		}
		named := state.PeerCertificates[1].Subject.SerialNumber
		if named != "" && named != hex.EncodeToString(id) {
			return fmt.Errorf("it serves network %.64q, and the network file is of another: %x", named, id)
		}
		return nil
	}
}
