// Package proofs keeps openings' proofs beside the log, which holds only their digests.
//
// A proof is saved on a majority of the roster before its opening is proposed,
// and one of those others checks the opening and signs for it.
// A keeper that may have lost its copies fetches every proof that it lacks. Once
// an epoch is settled, every keeper does that, and moves the proofs to its archive.
// journal/proof-placement.md has the reasons.
//
// Only Run leaves goroutines running and nothing reads a clock, so the simulation can
// drive a Store in virtual time.
package proofs

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Digest is the SHA-256 of a proof.
type Digest = [sha256.Size]byte

// Config is what a Store needs.
type Config struct {
	ID uint64
	// Signer signs for other keepers' openings, once VerifyOpenings has passed their signatures and proofs.
	Signer         protocol.Signer
	VerifyOpenings func([]*pb.Opening) error
	// Dir holds the proofs that are not in the archive yet.
	Dir     disk.FS
	Archive *archive.Archive
	// Send passes a message to another keeper's Deliver. It never blocks, and returns false if it dropped the message.
	// Messages that are not urgent should arrive in order.
	Send func(to uint64, message []byte, urgent bool) bool
	// Wake is called when Step has something new to do. It must not block.
	Wake func()
	// FirstNonce must be drawn at random at every start, so that an old answer is not taken for a new one.
	FirstNonce uint64
}

// Keepers says where proofs go, and where they may be.
type Keepers struct {
	// Roster holds the keepers of which a majority must have each new proof.
	Roster []uint64
	// Leaving holds those that are out of the roster, but can still be asked for proofs.
	Leaving []uint64
	// Listings has the keys of those in Roster.
	Listings []*pb.Keeper
}

// Store is one keeper's end. Step, Write, Read and Archive each belong to one
// goroutine. All else is safe for concurrent use.
type Store struct {
	config Config
	files  *files

	answers queue[answer]
	writes  queue[delivery]
	reads   queue[func() error]

	window  window
	links   links
	saver   saver
	fetcher fetcher
	stalled atomic.Bool
	// archived belongs to Read.
	archived archivedProofs
}

// Open takes over a folder. It returns at once: the first Read finds the proofs that are in it.
func Open(config Config) (*Store, error) {
	names, err := config.Dir.List()
	if err != nil {
		return nil, fmt.Errorf("open the proofs: %w", err)
	}
	s := &Store{
		config: config, files: newFiles(config.Dir, config.FirstNonce),
		writes:   queue[delivery]{ready: make(chan struct{}, 1)},
		reads:    queue[func() error]{ready: make(chan struct{}, 1)},
		archived: archivedProofs{archive: config.Archive},
	}
	s.window.stored = map[uint64]map[uint64]int64{}
	s.links = links{self: config.ID, send: s.send, nonce: config.FirstNonce, byKeeper: map[uint64]*link{}}
	s.saver.self, s.saver.network, s.saver.links = config.ID, config.Signer.Network, &s.links
	s.fetcher.self, s.fetcher.links, s.fetcher.files = config.ID, &s.links, s.files
	s.reads.push(func() error { return s.files.load(names) }, 0)
	return s, nil
}

// Close releases the files. No other call may be under way.
func (s *Store) Close() {
	s.archived.close()
	s.files.close()
}

// Step sends what is due, and calls back for proofs that are saved. Call it
// after Wake, and at the latest when pause has passed. Now is monotonic time.
// A round of several proofs is followed by roundGap, in which the next ones gather.
func (s *Store) Step(now time.Duration, keepers Keepers, roundGap time.Duration) (pause time.Duration) {
	for _, a := range s.answers.take() {
		switch a.kind {
		case kindFound:
			s.fetcher.answered(a.from, a.nonce)
		case kindBusy:
			s.links.heardBusy(a.from, now)
			s.saver.heardBusy(a.from, now)
		default:
			s.links.answered(a.from, a.nonce, now)
			s.saver.answered(a, keepers.Listings)
		}
	}
	if s.Room(now).Ample {
		s.links.forgetThin() // a message was slow for another reason, such as a lost packet
	}
	s.links.watch(now, keepers)
	s.links.probeIdle(now, keepers.Roster)
	s.stalled.Store(s.links.answering(now, keepers.Roster) < copiesNeeded(keepers.Roster))
	s.fetcher.step(now, keepers)
	return s.saver.step(now, keepers.Roster, roundGap)
}

// Run calls Write and Read whenever they have work, until ctx ends. After an error the keeper must halt.
func (s *Store) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return repeat(ctx, s.writes.ready, s.Write) })
	group.Go(func() error { return repeat(ctx, s.reads.ready, s.Read) })
	return group.Wait()
}

func repeat(ctx context.Context, ready <-chan struct{}, work func() error) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ready:
		}
		if err := work(); err != nil {
			return err
		}
	}
}
