package ledger

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"sync"

	"kestrelgrid.example/assay/protocol"
)

const (
	// mostChecked is more posts than wait for the log while a leader is replaced.
	mostChecked = 1 << 17
	// mostCheckedNotes is two for each of 131,000 hosts. With more, some are checked again.
	mostCheckedNotes = 1 << 18
)

// checkedSignatures holds valid signatures from their check as posts until they come back in the log.
// It goes by all that the check depends on, so forgetting one only costs a second check.
type checkedSignatures struct {
	most int
	mu   sync.Mutex
	held map[wholeSignature]struct{}
}

// wholeSignature is a key, a hash and a signature.
type wholeSignature [ed25519.PublicKeySize + sha256.Size + ed25519.SignatureSize]byte

// wholeOf returns zeros, which are never valid, if a part has the wrong length.
func wholeOf(s protocol.Signed) wholeSignature {
	if len(s.Key) != ed25519.PublicKeySize || len(s.Hash) != sha256.Size || len(s.Signature) != ed25519.SignatureSize {
		return wholeSignature{}
	}
	return wholeSignature(slices.Concat(s.Key, s.Hash, s.Signature))
}

func (c *checkedSignatures) add(valid protocol.Signed) {
	whole := wholeOf(valid)
	c.mu.Lock()
	defer c.mu.Unlock()
	// Posts that were never logged pile up.
	if c.held == nil || len(c.held) >= c.most {
		c.held = map[wholeSignature]struct{}{}
	}
	c.held[whole] = struct{}{}
}

// take reports whether a signature is known to be valid, and forgets it.
func (c *checkedSignatures) take(s protocol.Signed) bool {
	whole := wholeOf(s)
	c.mu.Lock()
	defer c.mu.Unlock()
	_, found := c.held[whole]
	delete(c.held, whole)
	return found
}

// has reports whether a signature is known to be valid.
func (c *checkedSignatures) has(s protocol.Signed) bool {
	whole := wholeOf(s)
	c.mu.Lock()
	defer c.mu.Unlock()
	_, found := c.held[whole]
	return found
}

func (c *checkedSignatures) forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = nil
}
