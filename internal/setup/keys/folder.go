package keys

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/consensus/pki"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Folder is the path of one keeper's key folder. It lies apart from the data
// folder, so that wiping or rolling back the data loses no secret.
type Folder string

// The files of a key folder, besides the seed share and the handover of the roster.
const (
	SigningFile     = "signing.key"
	TLSKeyFile      = "tls.key"
	CertificateFile = "tls.crt"
)

// Identity is who a keeper is.
type Identity struct {
	*pki.Identity
	// Signing signs receipts.
	Signing ed25519.PrivateKey
}

// Path returns the path of a file in the folder.
func (f Folder) Path(name string) string { return filepath.Join(string(f), name) }

// Generate makes the folder's signing key and TLS key, unless it has them. It
// returns their public halves: the keeper's entry in a roster, without ID or
// addresses, and the key for pki.Authority.Sign.
func (f Folder) Generate() (entry *pb.Keeper, tlsPEM []byte, err error) {
	tlsSecret, _, err := pki.NewKey()
	if err != nil {
		return nil, nil, err
	}
	_, signingErr := generate(f.Path(SigningFile), false, WriteNew)
	for _, err := range []error{signingErr, WriteNew(f.Path(TLSKeyFile), tlsSecret)} {
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, nil, err
		}
	}
	signing, err := Load(f.Path(SigningFile))
	if err != nil {
		return nil, nil, err
	}
	tlsPEM, err = load(f.Path(TLSKeyFile), pki.PublicKey)
	return &pb.Keeper{Key: Public(signing), Identity: CeremonyIdentity(signing).Public()}, tlsPEM, err
}

// SaveCertificate stores the keeper's TLS certificate, in place of any other.
func (f Folder) SaveCertificate(certificate []byte) error {
	return Replace(f.Path(CertificateFile), certificate)
}

// CertifyItself replaces a lost certificate with a provisional one, and a lost TLS key with a new one.
func (f Folder) CertifyItself(id uint64) error {
	// No crash may leave the old certificate beside a new key.
	if err := os.Remove(f.Path(CertificateFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if _, _, err := f.Generate(); err != nil {
		return err
	}
	certificate, err := load(f.Path(TLSKeyFile), func(key []byte) ([]byte, error) { return pki.Provisional(key, id) })
	if err != nil {
		return err
	}
	return f.SaveCertificate(certificate)
}

// Identity reads the keeper's keys. Its ID is the one in the certificate.
func (f Folder) Identity() (*Identity, error) {
	signing, err := Load(f.Path(SigningFile))
	if err != nil {
		return nil, err
	}
	tlsKey, err := os.ReadFile(f.Path(TLSKeyFile))
	if err != nil {
		return nil, err
	}
	identity, err := load(f.Path(CertificateFile), func(certificate []byte) (*pki.Identity, error) {
		return pki.LoadIdentity(certificate, tlsKey, signing)
	})
	if err != nil {
		return nil, err
	}
	return &Identity{Identity: identity, Signing: signing}, nil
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

func (f Folder) sharePath(generation uint64) string { return f.Path(shareName(generation)) }

func shareName(generation uint64) string { return fmt.Sprintf("share-%d.key", generation) }

func parseShare(text []byte) (share beacon.Share, err error) {
	data, err := decodeBlock(text, blockShare)
	if err == nil {
		err = share.UnmarshalBinary(data)
	}
	return share, err
}
