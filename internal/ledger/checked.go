package ledger

import (
	"crypto/ed25519"
	"crypto/sha256"
	"sync"

	"kestrelgrid.example/assay/protocol"
)

const (
	// mostChecked is more posts than wait for the log while a leader is replaced.
	mostChecked = 1 << 17
	// mostCheckedNotes is two for each of 131,000 hosts. With more, some are checked again.
	mostCheckedNotes = 1 << 18
	// checkedShards keep the cores that check signatures from waiting for each other.
	checkedShards = 64
)

// checkedSignatures holds valid signatures from their check as posts until they come back in the log.
// It goes by all that the check depends on, so forgetting one only costs a second check.
type checkedSignatures struct {
	most   int
	shards [checkedShards]checkedShard
}

type checkedShard struct {
	mu   sync.Mutex
	held map[wholeSignature]struct{}
}

type wholeSignature struct {
	key       [ed25519.PublicKeySize]byte
	hash      [sha256.Size]byte
	signature [ed25519.SignatureSize]byte
}

// lock returns a signature's shard, locked. The signature is zeros, which are never valid, if a part has the wrong length.
func (c *checkedSignatures) lock(s protocol.Signed) (shard *checkedShard, whole wholeSignature) {
	if len(s.Key) == len(whole.key) && len(s.Hash) == len(whole.hash) && len(s.Signature) == len(whole.signature) {
		copy(whole.key[:], s.Key)
		copy(whole.hash[:], s.Hash)
		copy(whole.signature[:], s.Signature)
	}
	shard = &c.shards[whole.hash[0]%checkedShards]
	shard.mu.Lock()
	return shard, whole
}

func (c *checkedSignatures) add(valid protocol.Signed) {
	shard, whole := c.lock(valid)
	defer shard.mu.Unlock()
	// Posts that were never logged pile up.
	if shard.held == nil || len(shard.held) >= c.most/checkedShards {
		shard.held = map[wholeSignature]struct{}{}
	}
	shard.held[whole] = struct{}{}
}

// take reports whether a signature is known to be valid, and forgets it.
func (c *checkedSignatures) take(s protocol.Signed) bool {
	shard, whole := c.lock(s)
	defer shard.mu.Unlock()
	_, found := shard.held[whole]
	delete(shard.held, whole)
	return found
}

// has reports whether a signature is known to be valid.
func (c *checkedSignatures) has(s protocol.Signed) bool {
	shard, whole := c.lock(s)
	defer shard.mu.Unlock()
	_, found := shard.held[whole]
	return found
}

func (c *checkedSignatures) forget() {
	for i := range c.shards {
		shard := &c.shards[i]
		shard.mu.Lock()
		shard.held = nil
		shard.mu.Unlock()
	}
}
