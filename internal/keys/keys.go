// Package keys reads and writes the secrets of hosts, keepers and the operator.
//
// Every file is PEM that only its owner can read. A secret is written durably
// and never replaces another.
package keys

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"kestrelgrid.example/assay/internal/disk"
)

// HostFile is the name of the key in a host's folder.
const HostFile = "host.key"

const (
	blockKey      = "PRIVATE KEY"
	blockShare    = "ASSAY SEED SHARE"
	blockHandover = "ASSAY HANDOVER"
)

// Generate makes an Ed25519 key and saves it to a new file.
func Generate(path string) (ed25519.PrivateKey, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	return key, Save(path, key)
}

// Save writes a private key to a new file as PKCS #8, making its folder if need be.
func Save(path string, key ed25519.PrivateKey) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return writeBlock(path, blockKey, der)
}

// Load reads an Ed25519 key. A missing file is an error that matches fs.ErrNotExist.
func Load(path string) (ed25519.PrivateKey, error) {
	return load(path, parseKey)
}

// Public returns the public half of a key.
func Public(key ed25519.PrivateKey) []byte { return key.Public().(ed25519.PublicKey) }

func parseKey(text []byte) (ed25519.PrivateKey, error) {
	der, err := decodeBlock(text, blockKey)
	if err != nil {
		return nil, err
	}
	parsed, err := x509.ParsePKCS8PrivateKey(der)
	if err != nil {
		return nil, err
	}
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, errors.New("not an Ed25519 key")
	}
	return key, nil
}

// load parses a file, and names it in any error.
func load[T any](path string, parse func([]byte) (T, error)) (value T, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return value, err
	}
	if value, err = parse(text); err != nil {
		return value, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}

func decodeBlock(text []byte, kind string) ([]byte, error) {
	block, _ := pem.Decode(text)
	if block == nil || block.Type != kind {
		return nil, fmt.Errorf("not a PEM file that starts with BEGIN %s", kind)
	}
	return block.Bytes, nil
}

func writeBlock(path, kind string, der []byte) error {
	return WriteNew(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
}

// WriteNew durably writes a file that only its owner can read, making its
// folder if need be. If the file exists, the error matches fs.ErrExist.
func WriteNew(path string, data []byte) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s: %w, and a key is never replaced", path, fs.ErrExist)
	}
	return Replace(path, data)
}

// Replace is WriteNew for a file that holds no secret, and may exist.
func Replace(path string, data []byte) error {
	folder, err := disk.OS(filepath.Dir(path))
	if err != nil {
		return err
	}
	// Keepers on one machine share a network file, so each writer needs a draft of its own.
	draft, err := disk.NewDraft(folder, filepath.Base(path)+"."+rand.Text())
	if err != nil {
		return err
	}
	defer draft.Discard()
	if _, err := draft.Write(data); err != nil {
		return err
	}
	return draft.Commit(filepath.Base(path))
}
