package keys

import (
	"bytes"
	"crypto/ed25519"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

func TestNoFlippedBitGivesAnotherKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), HostFile)
	key := get(Generate(path))
	text := get(os.ReadFile(path))
	for bit := range 8 * len(text) {
		flipped := bytes.Clone(text)
		flipped[bit/8] ^= 1 << (bit % 8)
		if read, err := parseKey(flipped); err == nil && !read.Equal(key) {
			t.Fatalf("%q gives another key", flipped)
		}
	}
}

func TestAKeyLoadsWithoutItsPublicLineAndWithOtherLineEnds(t *testing.T) {
	path := filepath.Join(t.TempDir(), HostFile)
	key := get(Generate(path))
	text := get(os.ReadFile(path))
	block, _ := pem.Decode(text)
	for _, form := range [][]byte{pem.EncodeToMemory(block), bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))} {
		if read, err := parseKey(form); err != nil || !read.Equal(key) {
			t.Errorf("%q gives %v", form, err)
		}
	}
}

func TestASecretNeverReplacesAnother(t *testing.T) {
	for range 50 {
		path := filepath.Join(t.TempDir(), HostFile)
		made, errs := make([]ed25519.PrivateKey, 2), make([]error, 2)
		var makers sync.WaitGroup
		for i := range made {
			makers.Go(func() { made[i], errs[i] = Generate(path) })
		}
		makers.Wait()
		for i, key := range made {
			if saved := get(Load(path)).Equal(key); saved != (errs[i] == nil) {
				t.Fatalf("a key's maker was told %v, and whether it is saved is %v", errs[i], saved)
			}
		}
	}
}

func TestAKeyMayBeSharedWithItsGroupButNotWithEveryone(t *testing.T) {
	path := filepath.Join(t.TempDir(), HostFile)
	get(Generate(path))
	for mode, allowed := range map[os.FileMode]bool{0o400: true, 0o440: true, 0o660: true, 0o644: false, 0o602: false} {
		get(0, os.Chmod(path, mode))
		_, err := LoadPrivate(path)
		if allowed != (err == nil) || !allowed && !strings.Contains(err.Error(), "chmod 600") {
			t.Errorf("mode %v gives %v", mode, err)
		}
	}
}
