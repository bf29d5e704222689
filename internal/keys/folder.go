package keys

import (
	"crypto"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"path/filepath"

	"kestrelgrid.example/assay/beacon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Folder is the path of one keeper's key folder. It lies apart from the data
// folder, so that wiping or rolling back the data loses no secret.
type Folder string

// The files of a key folder, besides one seed share for each roster generation.
const (
	SigningFile     = "signing.key"
	TLSKeyFile      = "tls.key"
	CertificateFile = "tls.crt"
)

// Identity is who a keeper is.
type Identity struct {
	ID uint64
	// Signing signs receipts.
	Signing ed25519.PrivateKey
	TLS     tls.Certificate
}

// Path returns the path of a file in the folder.
func (f Folder) Path(name string) string { return filepath.Join(string(f), name) }

// Generate makes the folder's signing key and TLS key, and returns their public halves.
func (f Folder) Generate() (signing []byte, tlsKey crypto.PublicKey, err error) {
	signingSecret, err := Generate(f.Path(SigningFile))
	if err != nil {
		return nil, nil, err
	}
	tlsSecret, err := NewTLSKey()
	if err != nil {
		return nil, nil, err
	}
	return Public(signingSecret), tlsSecret.Public(), Save(f.Path(TLSKeyFile), tlsSecret)
}

// SaveCertificate stores what Authority.Issue returned.
func (f Folder) SaveCertificate(der []byte) error {
	return writeBlock(f.Path(CertificateFile), blockCertificate, der)
}

// Identity reads the keeper's keys. Its ID is the one in its certificate.
func (f Folder) Identity() (*Identity, error) {
	signing, err := Load(f.Path(SigningFile))
	if err != nil {
		return nil, err
	}
	pair, err := tls.LoadX509KeyPair(f.Path(CertificateFile), f.Path(TLSKeyFile))
	if err != nil {
		return nil, fmt.Errorf("%s and its key: %w", f.Path(CertificateFile), err)
	}
	identity := &Identity{Signing: signing, TLS: pair}
	name := pair.Leaf.Subject.CommonName
	if _, err := fmt.Sscanf(name, namePattern, &identity.ID); err != nil || identity.ID == 0 {
		return nil, fmt.Errorf("%s is for %q, which is not a keeper", f.Path(CertificateFile), name)
	}
	return identity, nil
}

// SaveShare stores the keeper's seed share for one generation of the roster.
func (f Folder) SaveShare(generation uint64, share beacon.Share) error {
	data, err := share.MarshalBinary()
	if err != nil {
		return err
	}
	return writeBlock(f.sharePath(generation), blockShare, data)
}

// Share reads the keeper's seed share for a roster, and checks that it belongs to it.
func (f Folder) Share(roster *pb.Roster) (beacon.Share, error) {
	path := f.sharePath(roster.GetGeneration())
	share, err := load(path, parseShare)
	if err == nil && !(beacon.Group{Commits: roster.GetCommits()}).Holds(share) {
		err = fmt.Errorf("%s is not a seed share of this network's roster", path)
	}
	return share, err
}

func (f Folder) sharePath(generation uint64) string {
	return f.Path(fmt.Sprintf("share-%d.key", generation))
}

func parseShare(text []byte) (share beacon.Share, err error) {
	data, err := decodeBlock(text, blockShare)
	if err == nil {
		err = share.UnmarshalBinary(data)
	}
	return share, err
}
