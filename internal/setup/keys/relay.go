package keys

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"os"

	"kestrelgrid.example/assay/internal/consensus/pki"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// tokenFile holds the secret by which keepers know a relay.
const tokenFile = "token"

// Relay is who a relay is. Nothing in it can sign for the record.
type Relay struct {
	*pki.Identity
	Token []byte
}

// GenerateRelay fills a new relay's key folder, and returns its entry in the list of relays, without the address.
func (f Folder) GenerateRelay(authority *pki.Authority, id uint64, hosts []string) (*pb.Relay, error) {
	certificate, key, err := authority.IssueRelay(id, hosts)
	if err != nil {
		return nil, err
	}
	if err := WriteNew(f.Path(TLSKeyFile), key); err != nil {
		return nil, err
	}
	if err := errors.Join(WriteNew(f.Path(tokenFile), []byte(rand.Text())), f.SaveCertificate(certificate)); err != nil {
		return nil, err
	}
	relay, err := f.Relay()
	if err != nil {
		return nil, err
	}
	tokenHash := sha256.Sum256(relay.Token)
	return &pb.Relay{Id: id, TokenHash: tokenHash[:], TlsKeyHash: relay.KeyHash()}, nil
}

// Relay reads a relay's keys.
func (f Folder) Relay() (*Relay, error) {
	certificate, certificateErr := os.ReadFile(f.Path(CertificateFile))
	key, keyErr := os.ReadFile(f.Path(TLSKeyFile))
	token, tokenErr := os.ReadFile(f.Path(tokenFile))
	if err := errors.Join(certificateErr, keyErr, tokenErr); err != nil {
		return nil, err
	}
	identity, err := pki.LoadRelay(certificate, key)
	if err != nil {
		return nil, err
	}
	return &Relay{Identity: identity, Token: token}, nil
}
