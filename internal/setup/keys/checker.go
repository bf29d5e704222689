package keys

import (
	"crypto/ed25519"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"strings"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// A checker speaks for its keeper, so only whoever holds that keeper's key folder can list one. The folder has a file for each.

const (
	blockChecker                 = "ASSAY CHECKER KEY"
	checkerPrefix, checkerSuffix = "checker-", ".pub"
)

var checkerName = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,39}$`)

// ErrUnlisted means that a keeper's folder does not have a checker's key.
var ErrUnlisted = errors.New("the keeper does not list this key; `assay checkers add` on its machine makes a new one")

func (f Folder) checkerPath(name string) (string, error) {
	if !checkerName.MatchString(name) {
		return "", fmt.Errorf("a checker's name has up to 40 of a-z, 0-9, '.', '_' and '-', and begins with a letter or digit; not %.64q", name)
	}
	return f.Path(checkerPrefix + name + checkerSuffix), nil
}

// checkerListing covers the keeper's key too, so that a copy in another keeper's folder admits nobody.
func checkerListing(keepersKey, checkersKey []byte) string {
	return hex.EncodeToString(canon.New("checker").Bytes(keepersKey).Bytes(checkersKey).Sum())
}

// AddChecker lists a new key for the keeper of this folder, and writes it to a file. It is safe to repeat.
func (f Folder) AddChecker(name string, keeper *pb.Keeper, keyFile string) error {
	path, err := f.checkerPath(name)
	if err != nil {
		return err
	}
	_, err = os.Stat(path)
	nameIsTaken := err == nil
	key, err := LoadChecker(keyFile)
	switch {
	case err == nil && f.AdmitChecker(keeper.GetKey(), name, CheckerPublic(key)) == nil:
		return nil
	case nameIsTaken:
		return fmt.Errorf("keeper %d lists another key as %q; remove that first, or choose another name", keeper.GetId(), name)
	case !errors.Is(err, fs.ErrNotExist):
		// To list it would bring back a key that was removed, or give one to two keepers.
		return fmt.Errorf("%s exists, and is not the key that keeper %d lists as %q; delete it, or choose another file", keyFile, keeper.GetId(), name)
	}
	public, secret, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	data, err := proto.Marshal(&pb.CheckerKey{
		Name: name, Seed: secret.Seed(), Keeper: &pb.Keeper{Id: keeper.GetId(), Key: keeper.GetKey(), PeerAddress: keeper.GetPeerAddress()},
	})
	if err != nil {
		return err
	}
	if err := WriteSecret(keyFile, pem.EncodeToMemory(&pem.Block{Type: blockChecker, Bytes: data})); err != nil {
		return err
	}
	if err := WriteNew(path, []byte(checkerListing(keeper.GetKey(), public)+"\n")); err != nil {
		return errors.Join(err, os.Remove(keyFile))
	}
	return nil
}

// RemoveChecker durably takes a key off the list. For a name that is not on it, the error matches fs.ErrNotExist.
func (f Folder) RemoveChecker(name string) error {
	path, err := f.checkerPath(name)
	if err != nil {
		return err
	}
	if err := os.Remove(path); err != nil {
		return err
	}
	dir, err := disk.OS(string(f))
	if err != nil {
		return err
	}
	return dir.Sync()
}

// Checkers returns the names on the list, in order.
func (f Folder) Checkers() (names []string, _ error) {
	entries, err := os.ReadDir(string(f))
	for _, entry := range entries {
		rest, hasPrefix := strings.CutPrefix(entry.Name(), checkerPrefix)
		name, hasSuffix := strings.CutSuffix(rest, checkerSuffix)
		if hasPrefix && hasSuffix {
			names = append(names, name)
		}
	}
	return names, err
}

// AdmitChecker returns nil if the folder, whose keeper has the first key, lists the second under a name.
func (f Folder) AdmitChecker(keepersKey []byte, name string, key ed25519.PublicKey) error {
	path, err := f.checkerPath(name)
	if err != nil {
		return ErrUnlisted
	}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && strings.TrimSpace(string(text)) != checkerListing(keepersKey, key) {
		return ErrUnlisted
	}
	return err
}

// LoadChecker reads a checker's key. Like LoadPrivate, it refuses a file that any user can reach.
func LoadChecker(path string) (*pb.CheckerKey, error) {
	key, err := load(path, parseChecker)
	if err != nil {
		return nil, err
	}
	return key, checkPrivate(path)
}

func parseChecker(text []byte) (*pb.CheckerKey, error) {
	data, err := decodeBlock(text, blockChecker)
	if err != nil {
		return nil, err
	}
	key := new(pb.CheckerKey)
	if proto.Unmarshal(data, key) != nil || len(key.GetSeed()) != ed25519.SeedSize || len(key.GetKeeper().GetKey()) != ed25519.PublicKeySize {
		return nil, errors.New("it is damaged: copy it again, or make another with `assay checkers add`")
	}
	return key, nil
}

// CheckerPublic returns the public half of a checker's key.
func CheckerPublic(key *pb.CheckerKey) ed25519.PublicKey {
	return Public(ed25519.NewKeyFromSeed(key.GetSeed()))
}
