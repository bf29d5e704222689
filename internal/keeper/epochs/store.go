package epochs

import (
	"sync"
	"sync/atomic"

	"kestrelgrid.example/assay/internal/legacy/rules4"
	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Store holds settled epochs in an archive. It is safe for concurrent use.
// A file that is damaged, or is missing though its epoch was stored, is a
// *disk.CorruptError. So is a ForeignError. One in a later layout is a *disk.VersionError.
type Store struct {
	// NewLedger returns the ledger at a checkpoint. Without it, a line of rules 1 or 2 may have the time of its order's refused try.
	NewLedger func(*pb.Checkpoint) (*rules4.Ledger, error)
	// Moved reports whether an epoch is in a bucket, and so may be slow to read.
	Moved func(number uint64) bool
	// Untraced reports whether an epoch, or one between it and the log, is yet to be copied.
	Untraced func(number uint64) bool

	archive *archive.Archive
	network []byte
	lineage *lineage

	startWhole atomic.Bool

	seatsOnDisk, seatsInBucket lastSeats

	// firstFacts keeps 8 bytes for each epoch, so that the search for a fact's
	// epoch opens no file twice. It holds each seq plus 1, or 0 until it is read.
	firstFactsLock sync.Mutex
	firstFacts     []uint64

	// sizes holds what CheckpointRows has counted. Holding the lock while counting bounds the memory that this uses.
	sizesLock sync.Mutex
	sizes     map[uint64]uint64

	// oldFigures holds, by epoch, the figures that have been worked out for lack of a digest.
	oldFigures sync.Map
}

// lastSeats keeps the table read last, since look-ups of committees come in runs.
// Holding the lock while reading another bounds the memory that they use.
type lastSeats struct {
	sync.Mutex
	epoch uint64
	seats *Seats
}

// NewStore returns a store that reads and writes a, for the network with the given ID.
func NewStore(a *archive.Archive, network []byte) *Store {
	never := func(uint64) bool { return false }
	return &Store{Moved: never, Untraced: never, archive: a, network: network, sizes: map[uint64]uint64{}}
}

// Epoch reads an epoch that has been stored.
func (s *Store) Epoch(number uint64) (Epoch, error) {
	e, err := s.summarized(number)
	if err != nil {
		return nil, err
	}
	return e, e.checkLineage()
}

// OfAnotherNetwork returns the ForeignError of an epoch whose index is another network's, or else nil.
func (s *Store) OfAnotherNetwork(number uint64) error {
	if _, err := s.summarized(number); IsForeign(err) {
		return err
	}
	return nil
}

// summarized reads an epoch of this network, whatever its history.
func (s *Store) summarized(number uint64) (stored, error) {
	e := stored{store: s, number: number, summary: new(pb.Epoch)}
	return e, e.read(func(i index) error {
		_, err := i.readSummary()
		return err
	})
}

// FirstFact returns the seq of the first fact of an epoch that has been stored.
func (s *Store) FirstFact(number uint64) (uint64, error) {
	s.firstFactsLock.Lock()
	defer s.firstFactsLock.Unlock()
	if number >= uint64(len(s.firstFacts)) || s.firstFacts[number] == 0 {
		epoch, err := s.Epoch(number)
		if err != nil {
			return 0, err
		}
		s.firstFacts = append(s.firstFacts, make([]uint64, max(int(number)+1-len(s.firstFacts), 0))...)
		s.firstFacts[number] = epoch.Summary().GetFirstFact() + 1
	}
	return s.firstFacts[number] - 1, nil
}
