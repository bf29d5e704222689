package members

import (
	"fmt"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Shares signs with this keeper's shares of the seed key.
type Shares struct {
	Keys     keys.Folder
	Identity *keys.Identity
	// Dealing returns that of a roster on the record, or nil.
	Dealing func(*pb.Roster) *pb.Dealing
	// Damaged is called for each partial signature that does not verify.
	Damaged func()

	// mu guards the key folder's shares.
	mu sync.Mutex
	// held is the share that was last read, so that signing waits for no disk.
	held atomic.Pointer[heldShare]
}

// heldShare is a seed share in memory, with the generation of its roster.
type heldShare struct {
	beacon.Share
	generation uint64
}

// For returns this keeper's seed share for a roster that has come into force.
func (s *Shares) For(roster *pb.Roster) (beacon.Share, error) {
	if held := s.held.Load(); held != nil && held.generation == roster.GetGeneration() {
		return held.Share, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	share, err := s.Keys.ShareOrRemake(s.Identity, roster, s.Dealing(roster))
	if err == nil {
		s.held.Store(&heldShare{share, roster.GetGeneration()})
	}
	return share, err
}

// Sign returns a partial signature that it has checked, since a bad one holds up the epoch.
func (s *Shares) Sign(roster *pb.Roster, message []byte) ([]byte, error) {
	share, err := s.For(roster)
	if err != nil {
		return nil, err
	}
	partial := share.Sign(message)
	if err := (beacon.Group{Commits: roster.GetCommits()}).CheckPartial(s.Identity.ID(), message, partial); err != nil {
		s.held.Store(nil)
		s.Damaged()
		return nil, fmt.Errorf("the seed share in memory is damaged, and will be read again: %w", err)
	}
	return partial, nil
}

// retire destroys the shares of rosters before the given one.
func (s *Shares) retire(roster *pb.Roster) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if held := s.held.Load(); held != nil && held.generation < roster.GetGeneration() {
		s.held.Store(nil)
	}
	return s.Keys.Retire(roster)
}
