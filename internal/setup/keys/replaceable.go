package keys

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"kestrelgrid.example/assay/internal/storage/disk"
)

const (
	// NextSuffix names the file that holds the next key until that is in force.
	NextSuffix = ".next"
	// replacingLock is the lock of commands that replace a secret in a folder.
	replacingLock = ".replacing.lock"
)

// LockReplacing keeps other commands from replacing a secret in the folder of this one, until the result is closed.
func LockReplacing(ctx context.Context, path string) (io.Closer, error) {
	target, err := disk.Target(path)
	if err != nil {
		return nil, err
	}
	// The lock would make a missing folder, such as that of a volume that is not mounted.
	if _, err := os.Stat(filepath.Dir(target)); err != nil {
		return nil, err
	}
	lock, err := disk.LockAs(ctx, filepath.Dir(target), replacingLock)
	if err != nil {
		return nil, fmt.Errorf("keys are replaced one command at a time: %w", err)
	}
	return lock, nil
}

// Replaceable is the path of a key that can be succeeded by another. The next key
// lies beside it, and is never deleted: a refusal does not show that it is not in force.
type Replaceable string

// OpenReplaceable follows symbolic links, so that the next key is kept in the same safe place as the present one.
func OpenReplaceable(path string) (Replaceable, error) {
	target, err := disk.Target(path)
	return Replaceable(target), err
}

// NextPath returns the path of the next key.
func (r Replaceable) NextPath() string { return string(r) + NextSuffix }

// HasNext reports whether a replacement has begun and not ended.
func (r Replaceable) HasNext() bool {
	_, err := os.Stat(r.NextPath())
	return err == nil
}

// Next returns the next key, which it makes if there is none. It first writes the present key over
// itself, so that a file that Promote could not replace is refused before the next key can come into force.
func (r Replaceable) Next() (ed25519.PrivateKey, error) {
	present, err := os.ReadFile(string(r))
	if err != nil {
		return nil, err
	}
	if err := Replace(string(r), present); err != nil {
		return nil, err
	}
	return loadOrGenerate(r.NextPath(), false, func(path string, data []byte) error {
		return disk.WriteNewSecret(path, data, string(r))
	})
}

// Promote gives the next key the present one's name. The caller holds LockReplacing, and has seen that key in force.
func (r Replaceable) Promote() error {
	return disk.RenameBeside(r.NextPath(), filepath.Base(string(r)))
}

// HoldsSigningSecret reports whether a file holds an Ed25519 key or a seed share.
func HoldsSigningSecret(path string) bool {
	_, keyErr := Load(path)
	_, shareErr := load(path, parseShare)
	return keyErr == nil || shareErr == nil
}
