// Package bulletins gathers keepers' signatures on what each entry of the log did, and checks them. A keeper
// or a relay has a [Board], and a client only the checks. journal/bulletins.md has the reasons.
package bulletins

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/support/bounded"
	"kestrelgrid.example/assay/internal/support/merkle"
	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// NonceSize is that of the random number in ReadClocks.
const NonceSize = 16

// Checker checks what servers pass on, by the newest roster that it knows.
type Checker struct {
	// Network is the network's ID.
	Network []byte
	Roster  *pb.Roster
}

func (c Checker) isSigned(keeper uint64, hash, signature []byte) bool {
	return envelope.IsSigned(protocol.FindKeeper(c.Roster.GetKeepers(), keeper).GetKey(), hash, signature)
}

// Bulletin fails unless enough keepers of the roster have signed a bulletin.
func (c Checker) Bulletin(b *pb.Bulletin) error {
	// Keepers that a later roster has dropped may have given their keys away.
	if b.GetGeneration() > c.Roster.GetGeneration() {
		return fmt.Errorf("its bulletin is of roster %d, which it has not shown", b.GetGeneration())
	}
	needed := protocol.KeepersForABulletin(len(c.Roster.GetKeepers()))
	hash := protocol.BulletinHash(c.Network, b)
	var signers []uint64
	for _, s := range b.GetSignatures()[:min(len(b.GetSignatures()), protocol.MaxKeepers)] {
		if len(signers) < needed && !slices.Contains(signers, s.GetKeeper()) && c.isSigned(s.GetKeeper(), hash, s.GetSignature()) {
			signers = append(signers, s.GetKeeper())
		}
	}
	if len(signers) < needed {
		return fmt.Errorf("%d keepers have signed its bulletin, and %d must", len(signers), needed)
	}
	return nil
}

// Acknowledgement fails unless it shows that the log accepted a post. Only a ballot has a receipt.
func (c Checker) Acknowledgement(post *pb.Command, receipt *pb.Receipt, a *pb.Acknowledgement) error {
	root, err := merkle.Climb(merkle.Hash(protocol.AcceptedHash(c.Network, post, receipt)), a.GetPosition(), a.GetPath())
	if err != nil {
		return err
	}
	if !bytes.Equal(root[:], a.GetBulletin().GetPostsRoot()) {
		return errors.New("its bulletin does not have the post")
	}
	return c.Bulletin(a.GetBulletin())
}

// ReadNews decodes a bulletin's news, and fails if they are another's.
func ReadNews(b *pb.Bulletin, encoded []byte) (*pb.News, error) {
	if hash := sha256.Sum256(encoded); !bytes.Equal(hash[:], b.GetNewsHash()) {
		return nil, errors.New("its news are not those of its bulletin")
	}
	news := new(pb.News)
	return news, bounded.Small.Unmarshal(encoded, news)
}

// Present is what a majority of keepers has shown to be so, after a caller drew its random number.
type Present struct {
	// Now is record time when the answer came. A server can make it wrong by no more than the call took.
	Now int64
	// Revision is one that a sound keeper had. News of an earlier one are stale.
	Revision uint64
}

// Clocks returns what the readings in an answer show, if a majority of the roster has signed them for a nonce.
func (c Checker) Clocks(nonce []byte, answer *pb.ReadClocksResponse, took time.Duration) (Present, error) {
	root, err := merkle.Climb(merkle.Hash(protocol.NonceHash(nonce)), answer.GetPosition(), answer.GetPath())
	if err != nil {
		return Present{}, err
	}
	var signers, revisions []uint64
	var times []int64
	for _, r := range answer.GetReadings()[:min(len(answer.GetReadings()), protocol.MaxKeepers)] {
		if c.isCurrent(root, r) && !slices.Contains(signers, r.GetKeeper()) {
			signers, revisions = append(signers, r.GetKeeper()), append(revisions, r.GetRevision())
			times = append(times, r.GetNow()+min(int64(r.GetAgeMs()), took.Milliseconds()))
		}
	}
	keepers := len(c.Roster.GetKeepers())
	if len(signers) < KeepersForTheTime(keepers) {
		return Present{}, fmt.Errorf("%d of %d keepers have signed the time", len(signers), keepers)
	}
	slices.Sort(times)
	slices.Sort(revisions)
	// One keeper may lie either way, so the time is the middle one, and the revision the highest but one.
	return Present{Now: times[len(times)/2], Revision: revisions[max(len(revisions)-2, 0)]}, nil
}

// isCurrent reports whether a reading is signed for a root, by a keeper of the roster that knows no later one.
func (c Checker) isCurrent(root merkle.Hash, r *pb.ClockReading) bool {
	return r.GetGeneration() <= c.Roster.GetGeneration() && c.isSigned(r.GetKeeper(), protocol.ClockHash(c.Network, root[:], r), r.GetSignature())
}

// KeepersForTheTime returns how many of a roster's keepers must sign the time: a majority, but one of two, as for a bulletin.
func KeepersForTheTime(keepers int) int {
	if protocol.KeepersForABulletin(keepers) == 1 {
		return 1
	}
	return protocol.Majority(keepers)
}
