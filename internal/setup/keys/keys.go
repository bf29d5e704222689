// Package keys reads and writes the secrets of hosts, keepers and the operator.
//
// Every file is PEM that only its owner can read. A secret is written durably
// and never replaces another. Damage shows when it is read: an Ed25519 key is
// saved with its public half, and every other secret is held against its
// certificate or roster.
package keys

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"strings"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/protocol"
)

// HostFile is the name of the key in a host's folder.
const HostFile = "host.key"

const (
	blockKey      = "PRIVATE KEY"
	blockShare    = "ASSAY SEED SHARE"
	blockHandover = "ASSAY HANDOVER"
)

// publicLabel starts the line that serves as a key's checksum. Keys from other
// tools, and from the first release, have none.
const publicLabel = "Public key:"

var publicLine = regexp.MustCompile(`(?m)^` + publicLabel + `(.*)$`)

// Generate makes an Ed25519 key that lacks the owners' mark, and saves it to a new file.
func Generate(path string) (ed25519.PrivateKey, error) { return generate(path, false, WriteSecret) }

// writer writes a new file. It decides whose the file is if root makes it.
type writer func(path string, data []byte) error

func generate(path string, marked bool, write writer) (ed25519.PrivateKey, error) {
	secret := make([]byte, ed25519.SeedSize)
	if _, err := rand.Read(secret); err != nil {
		return nil, err
	}
	key := protocol.DeriveKey(secret, marked)
	return key, save(path, key, write)
}

// LoadOrGenerate is LoadPrivate, but makes the key if there is none.
func LoadOrGenerate(path string) (ed25519.PrivateKey, error) {
	return loadOrGenerate(path, false, WriteSecret)
}

// LoadOrGenerateNodes is LoadOrGenerate for a node's own key, which root gives to the owner of the node's folder.
func LoadOrGenerateNodes(path string) (ed25519.PrivateKey, error) {
	return loadOrGenerate(path, false, WriteNew)
}

// LoadOrGenerateOwners is LoadOrGenerate for an owner's key.
func LoadOrGenerateOwners(path string) (ed25519.PrivateKey, error) {
	return loadOrGenerate(path, true, WriteSecret)
}

func loadOrGenerate(path string, marked bool, write writer) (ed25519.PrivateKey, error) {
	if _, err := generate(path, marked, write); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return LoadPrivate(path)
}

// Save writes a private key to a new file as PKCS #8, making its folder if need be.
// A line after the PEM block, which other readers ignore, gives the public half.
func Save(path string, key ed25519.PrivateKey) error { return save(path, key, WriteSecret) }

func save(path string, key ed25519.PrivateKey, write writer) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	disk.RemoveDraftsBeside(path)
	text := pem.EncodeToMemory(&pem.Block{Type: blockKey, Bytes: der})
	return write(path, fmt.Appendf(text, "%s %x\n", publicLabel, Public(key)))
}

// Load reads an Ed25519 key. A missing file is an error that matches fs.ErrNotExist.
func Load(path string) (ed25519.PrivateKey, error) {
	return load(path, parseKey)
}

// LoadPrivate is Load, but refuses a file that any user can reach. Its group
// may, since that is how a container is given a mounted secret or volume.
func LoadPrivate(path string) (ed25519.PrivateKey, error) {
	key, err := Load(path)
	if err != nil {
		return nil, err
	}
	return key, checkPrivate(path)
}

func checkPrivate(path string) error {
	remedy, err := disk.Exposed(path)
	if remedy != "" {
		return fmt.Errorf("other users have access to %s, and whoever reads it can sign with it: run `%s`", path, remedy)
	}
	return err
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
	stated := publicLine.FindSubmatch(text)
	if stated != nil && !strings.EqualFold(strings.TrimSpace(string(stated[1])), hex.EncodeToString(Public(key))) {
		return nil, errors.New("it is damaged, as it does not match the public key below it: restore it from a copy")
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
func WriteNew(path string, data []byte) error { return explainTaken(disk.WriteNew(path, data)) }

// WriteSecret is WriteNew for a secret that is no node's. What root writes stays root's.
func WriteSecret(path string, data []byte) error {
	return explainTaken(disk.WriteNewSecret(path, data, ""))
}

func explainTaken(err error) error {
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%w, and a key is never replaced", err)
	}
	return err
}

// Replace is WriteNew for a file that holds no secret, and may exist.
func Replace(path string, data []byte) error { return disk.Replace(path, data, 0o600) }
