package keys

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"os"

	"kestrelgrid.example/assay/internal/consensus/pki"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// tokenFile holds the secret by which keepers know a relay.
const tokenFile = "token"

// Relay is who a relay is. Nothing in it can sign for the record.
type Relay struct {
	ID    uint64
	TLS   *tls.Config
	Token []byte
}

// GenerateRelay fills a new relay's key folder, and returns the hash of its token.
func (f Folder) GenerateRelay(authority *pki.Authority, id uint64, hosts []string) (tokenHash []byte, _ error) {
	certificate, key, err := authority.IssueRelay(id, hosts)
	if err != nil {
		return nil, err
	}
	token := []byte(rand.Text())
	hash := sha256.Sum256(token)
	if err := WriteNew(f.Path(TLSKeyFile), key); err != nil {
		return nil, err
	}
	return hash[:], errors.Join(WriteNew(f.Path(tokenFile), token), f.SaveCertificate(certificate))
}

// Relay reads a relay's keys, and checks its certificate against the network's authority.
func (f Folder) Relay(network *pb.Network) (*Relay, error) {
	trust, trustErr := pki.NewTrust([]byte(network.GetCaPem()))
	certificate, certificateErr := os.ReadFile(f.Path(CertificateFile))
	key, keyErr := os.ReadFile(f.Path(TLSKeyFile))
	token, tokenErr := os.ReadFile(f.Path(tokenFile))
	if err := errors.Join(trustErr, certificateErr, keyErr, tokenErr); err != nil {
		return nil, err
	}
	id, config, err := trust.LoadRelay(certificate, key)
	if err != nil {
		return nil, err
	}
	return &Relay{ID: id, TLS: config, Token: token}, nil
}
