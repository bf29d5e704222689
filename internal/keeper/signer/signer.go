// Package signer signs a bulletin for each entry that its keeper applies, and gives those to relays and
// the other keepers. With their signatures it proves to a host that the log has accepted a post.
package signer

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/support/merkle"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/bulletins"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// The answer to a post waits for another keeper's signature until none has come nearer to it for
// proofPatience, and at most longestProofWait. It then goes without, and its host asks a second keeper.
const proofPatience, longestProofWait = 500 * time.Millisecond, 10 * time.Second

// Config is what a Signer needs.
type Config struct {
	ID uint64
	// Key is the one that the roster lists for this keeper.
	Key   protocol.Signer
	Board *bulletins.Board
	// View returns the ledger after the last entry, and ViewInService fails unless the keeper serves.
	View          func() *ledger.View
	ViewInService func() (*ledger.View, error)
	// Now returns record time.
	Now func() int64
}

// Signer is one keeper's.
type Signer struct {
	Config
	queue chan applied
	// onSigned fires after each bulletin, and onAwaited after one that some followers wait for.
	onSigned  wake.Signal
	onAwaited [1 + protocol.MaxKeepers]wake.Signal

	mu sync.Mutex
	// recent has the last bulletins, oldest first, and places the posts of those whose batches are this keeper's.
	recent []*entry
	places map[merkle.Hash]place
	// news are those of the last.
	news     []byte
	revision uint64
}

// applied is an entry that waits to be signed for.
type applied struct {
	entry   *pb.Entry
	results []ledger.Result
	after   *ledger.View
}

// entry is what is kept of one that has been signed for. It has a tree only if this keeper took its posts.
type entry struct {
	bulletin *pb.Bulletin
	tree     merkle.Tree
}

type place struct {
	*entry
	position int
}

// New returns a signer, which signs while Run runs.
func New(config Config) *Signer {
	return &Signer{Config: config, queue: make(chan applied, bulletins.Kept), places: map[merkle.Hash]place{}}
}

// Applied takes an entry that the rules have not skipped, and never blocks. A keeper that replays its log may get ahead of its
// signer, and then leaves some entries out. Under earlier rules it signs none, as keepers of version 6 would add no second signature.
func (s *Signer) Applied(e *pb.Entry, results []ledger.Result, after *ledger.View) {
	if after.Rules() < protocol.Version7 {
		return
	}
	select {
	case s.queue <- applied{e, results, after}:
	default:
	}
}

// Run signs until ctx ends.
func (s *Signer) Run(ctx context.Context) error {
	for {
		select {
		case next := <-s.queue:
			if err := s.sign(next); err != nil {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
}

func (s *Signer) sign(a applied) error {
	news, err := proto.MarshalOptions{Deterministic: true}.Marshal(a.after.News())
	if err != nil {
		return err
	}
	newsHash := sha256.Sum256(news)
	signed := &entry{bulletin: &pb.Bulletin{
		Index: a.entry.GetIndex(), Stamp: a.entry.GetStamp(), Generation: a.after.Roster().GetGeneration(), NewsHash: newsHash[:],
	}}
	if leaves := s.accepted(a); len(leaves) > 0 {
		tree := merkle.New(leaves)
		root := tree.Root()
		signed.bulletin.PostsRoot = root[:]
		if a.entry.GetBatch().GetKeeper() == s.ID {
			signed.tree = tree
		}
	}
	signature := s.Key.Sign(protocol.BulletinHash(s.Key.Network, signed.bulletin))
	signed.bulletin.Signatures = []*pb.KeeperSignature{{Keeper: s.ID, Signature: signature}}
	s.Board.Add(s.ID, []*pb.Bulletin{signed.bulletin}, news)
	revised := s.keep(signed, news, a.after.Summary().GetRevision())
	if revised {
		s.Board.Announce(a.after.News(), news)
	}
	s.onSigned.Fire()
	if signed.bulletin.GetPostsRoot() != nil {
		s.awaitedBy(a.entry.GetBatch().GetKeeper()).Fire()
	}
	for i := 0; revised && i < len(s.onAwaited); i++ {
		s.onAwaited[i].Fire()
	}
	return nil
}

// awaitedBy returns the signal of a keeper, or for 0 that of all relays. All wait for a new revision, and a keeper also for
// the entries that have its posts. Keepers may share a signal, which only sends them more messages.
func (s *Signer) awaitedBy(keeper uint64) *wake.Signal {
	if keeper == 0 {
		return &s.onAwaited[0]
	}
	return &s.onAwaited[1+keeper%protocol.MaxKeepers]
}

func (s *Signer) accepted(a applied) (leaves []merkle.Hash) {
	for i, command := range a.entry.GetBatch().GetCommands() {
		if leaf, has := s.leafOf(command, a.results[i]); has {
			leaves = append(leaves, leaf)
		}
	}
	return leaves
}

func (s *Signer) leafOf(command *pb.Command, result ledger.Result) (_ merkle.Hash, has bool) {
	if result.Err != nil {
		return merkle.Hash{}, false
	}
	if command.GetBallot() != nil && len(result.Receipt.GetBallotHash()) > 0 {
		return merkle.Hash(protocol.AcceptedBallotHash(result.Receipt)), true
	}
	leaf := protocol.AcceptedHash(s.Key.Network, command, result.Receipt)
	if leaf == nil {
		return merkle.Hash{}, false
	}
	return merkle.Hash(leaf), true
}

// keep adds an entry to the recent ones, and reports whether its revision is new.
func (s *Signer) keep(signed *entry, news []byte, revision uint64) (revised bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.recent) == bulletins.Kept {
		for _, leaf := range s.recent[0].leaves() {
			delete(s.places, leaf)
		}
		s.recent = slices.Delete(s.recent, 0, 1)
	}
	for position, leaf := range signed.leaves() {
		s.places[leaf] = place{signed, position}
	}
	revised = revision != s.revision
	s.recent, s.news, s.revision = append(s.recent, signed), news, revision
	return revised
}

func (e *entry) leaves() []merkle.Hash {
	if e.tree == nil {
		return nil
	}
	return e.tree[0]
}

// Prove returns what shows that the log has accepted each of some posts, which have just got their results. An item is nil
// for a refusal, for a repeat of a post that this keeper has not lately logged, and if no other keeper signs in time.
func (s *Signer) Prove(ctx context.Context, posts []*pb.Command, results []ledger.Result) []*pb.Acknowledgement {
	acknowledgements, view := make([]*pb.Acknowledgement, len(posts)), s.View()
	if view.Rules() < protocol.Version7 {
		return acknowledgements
	}
	ctx, cancel := context.WithTimeout(ctx, longestProofWait)
	defer cancel()
	confirmed := map[*entry]*pb.Bulletin{}
	for i, post := range posts {
		leaf, has := s.leafOf(post, results[i])
		if !has {
			continue
		}
		at, found := s.find(ctx, leaf, view.Index(), results[i].Changes)
		if !found {
			continue
		}
		if _, asked := confirmed[at.entry]; !asked {
			confirmed[at.entry] = s.Board.Await(ctx, at.bulletin, proofPatience)
		}
		if bulletin := confirmed[at.entry]; bulletin != nil {
			acknowledgements[i] = &pb.Acknowledgement{Bulletin: bulletin, Position: uint32(at.position), Path: at.tree.Path(at.position)}
		}
	}
	return acknowledgements
}

// find returns a post's place. For a new one it waits until the entries up to an index have been signed for.
func (s *Signer) find(ctx context.Context, leaf merkle.Hash, upTo uint64, isNew bool) (_ place, found bool) {
	for {
		signed := s.onSigned.Wait()
		s.mu.Lock()
		at, found := s.places[leaf]
		isPast := len(s.recent) > 0 && s.recent[len(s.recent)-1].bulletin.GetIndex() >= upTo
		s.mu.Unlock()
		if found || isPast || !isNew {
			return at, found
		}
		select {
		case <-signed:
		case <-ctx.Done():
			return place{}, false
		}
	}
}
