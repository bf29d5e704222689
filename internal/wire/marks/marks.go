// Package marks holds what relays must know of each sealed claim, in five bits, and sends only what has changed.
package marks

import (
	"bytes"
	"errors"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Mark is one thing that may hold for a claim.
type Mark int

// The first three marks are those of GetProgress. The others are about the first round.
const (
	Opened Mark = iota
	Decided
	Called
	// Briefed is for a claim that can be checked now, and is not false.
	Briefed
	// Waiting is for a claim that cannot be checked yet, but may be later.
	Waiting
	count
)

// Marks is a bitmap of claims for each mark, end to end.
type Marks []byte

// New returns the marks of so many claims, with none set.
func New(claims uint32) Marks { return make(Marks, int(count)*len(protocol.NewBitmap(int(claims)))) }

// Of returns the claims that have a mark. It shares their memory.
func (m Marks) Of(mark Mark) protocol.Bitmap {
	size := len(m) / int(count)
	return protocol.Bitmap(m[int(mark)*size:][:size:size])
}

// Since returns the changes from earlier marks of the same claims.
func (m Marks) Since(earlier Marks) *pb.MarkChanges {
	changes, next := new(pb.MarkChanges), 0
	// A keeper makes new marks far less often than it sends them, and the same memory compares at once.
	if bytes.Equal(m, earlier) {
		return changes
	}
	for at, value := range m {
		if value != earlier[at] {
			changes.Gaps, changes.Values = append(changes.Gaps, uint32(at-next)), append(changes.Values, value)
			next = at + 1
		}
	}
	return changes
}

var errDamaged = errors.New("the changes do not fit the marks")

// With returns the marks after some changes, and leaves these as they are.
func (m Marks) With(changes *pb.MarkChanges) (Marks, error) {
	if len(changes.GetGaps()) != len(changes.GetValues()) {
		return nil, errDamaged
	}
	if len(changes.GetGaps()) == 0 {
		return m, nil
	}
	changed, at := slices.Clone(m), -1
	for i, gap := range changes.GetGaps() {
		at += 1 + int(gap)
		if at >= len(changed) {
			return nil, errDamaged
		}
		changed[at] = changes.GetValues()[i]
	}
	return changed, nil
}
