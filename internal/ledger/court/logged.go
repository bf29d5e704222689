package court

import (
	"bytes"
	"hash/maphash"
	"iter"
	"slices"
	"sync/atomic"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vote"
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
	// arriving holds the ballots of an entry from before their votes are counted until they have been added.
	arriving atomic.Pointer[[]*Ballot]
}

func newLoggedBallots(hosts int) loggedBallots {
	return loggedBallots{seed: maphash.MakeSeed(), chains: makeWritten[atomic.Pointer[loggedBallot]](max(chainsAHost*hosts, leastChains))}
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

func (l *loggedBallots) isArriving(hash *[32]byte) bool {
	arriving := l.arriving.Load()
	return arriving != nil && slices.ContainsFunc(*arriving, func(b *Ballot) bool { return b.hash == *hash })
}

// LoggedBallot is a receipt with only its index and stamp, and with its fates unless every vote counted.
type LoggedBallot = *pb.Receipt

func (b *loggedBallot) message() LoggedBallot {
	return &pb.Receipt{Index: b.index, Stamp: b.stamp, Fates: slices.Clone(b.fates)}
}

// ReceiptOf returns the receipt, unsigned, of a ballot that is in the log and has the given hash.
func ReceiptOf(b *pb.Ballot, hash []byte, logged LoggedBallot) *pb.Receipt {
	receipt := &pb.Receipt{Epoch: b.GetEpoch(), BallotHash: hash, Index: logged.GetIndex(), Stamp: logged.GetStamp(), Fates: logged.GetFates()}
	if len(receipt.GetFates()) == 0 {
		receipt.Fates = slices.Repeat([]pb.Fate{pb.Fate_FATE_COUNTED}, len(b.GetVotes())/vote.Size)
	}
	return receipt
}

// LoggedBallot returns what the epoch knows of the ballot with a hash, or nil if it has none.
func (s *View) LoggedBallot(hash [32]byte) LoggedBallot {
	if b := s.ballots.find(&hash); b != nil {
		return b.message()
	}
	return nil
}

// LoggedBallots yields a settled epoch's ballots in order of hash.
func (s *View) LoggedBallots() iter.Seq2[[]byte, LoggedBallot] {
	return func(yield func([]byte, LoggedBallot) bool) {
		var all []*loggedBallot
		for i := range s.ballots.chains {
			for b := s.ballots.chains[i].Load(); b != nil; b = b.next {
				all = append(all, b)
			}
		}
		slices.SortFunc(all, func(a, b *loggedBallot) int { return bytes.Compare(a.hash[:], b.hash[:]) })
		// A ballot is added once: a later copy gets the first receipt.
		for _, b := range all {
			if !yield(b.hash[:], b.message()) {
				return
			}
		}
	}
}
