package ledger

import (
	"hash/maphash"
	"sync/atomic"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	// A host sends one or two ballots as a rule. More only make the chains longer.
	chainsAHost = 4
	leastChains = 1 << 12
)

// loggedBallot is the least from which a ballot's receipt can be made again.
type loggedBallot struct {
	hash  [32]byte
	index uint64
	stamp int64
	// fates is nil if every vote counted.
	fates []pb.Fate
	next  *loggedBallot
}

// loggedBallots is a hash table that any goroutine may read while one adds to it.
// It takes one miss of the cache where a sync.Map takes five.
type loggedBallots struct {
	// seed keeps hosts from choosing ballots that share a chain.
	seed   maphash.Seed
	chains []atomic.Pointer[loggedBallot]
}

func newLoggedBallots(hosts int) loggedBallots {
	return loggedBallots{maphash.MakeSeed(), makeWritten[atomic.Pointer[loggedBallot]](max(chainsAHost*hosts, leastChains))}
}

func (l *loggedBallots) chain(hash *[32]byte) *atomic.Pointer[loggedBallot] {
	return &l.chains[maphash.Bytes(l.seed, hash[:])%uint64(len(l.chains))]
}

// find returns nil if no ballot has the hash.
func (l *loggedBallots) find(hash *[32]byte) *loggedBallot {
	b := l.chain(hash).Load()
	for b != nil && b.hash != *hash {
		b = b.next
	}
	return b
}

func (l *loggedBallots) add(b *loggedBallot) {
	chain := l.chain(&b.hash)
	b.next = chain.Load()
	chain.Store(b)
}
