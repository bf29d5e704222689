package bulletins

import (
	"bytes"
	"cmp"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Contradiction is a keeper's own bulletin, and another for the same entry that two keepers have signed.
// One of those is sound, so the keepers no longer have one record.
type Contradiction struct{ Own, Others *pb.Bulletin }

// lookForContradictions compares some bulletins that have just come with those of the same entries. The caller holds the lock.
func (b *Board) lookForContradictions(arrived []*pb.Bulletin) {
	if b.OnContradiction == nil {
		return
	}
	for _, bulletin := range arrived {
		own := b.signedBy(b.Own, bulletin.GetIndex())
		for keeper := range b.signed {
			other := b.signedBy(keeper, bulletin.GetIndex())
			if own == nil || other == nil || areAlike(own, other) {
				continue
			}
			if confirmed := b.confirm(other); len(confirmed.GetSignatures()) > 1 {
				b.OnContradiction(Contradiction{own, confirmed})
				return
			}
		}
	}
}

// signedBy returns a keeper's bulletin for an entry, or nil. The caller holds the lock.
func (b *Board) signedBy(keeper, index uint64) *pb.Bulletin {
	own := b.signed[keeper]
	at, found := slices.BinarySearchFunc(own, index, func(s *signed, index uint64) int { return cmp.Compare(s.GetIndex(), index) })
	if !found {
		return nil
	}
	return own[at].Bulletin
}

// areAlike compares all that is signed of two bulletins for one entry.
func areAlike(x, y *pb.Bulletin) bool {
	return x.GetStamp() == y.GetStamp() && x.GetGeneration() == y.GetGeneration() &&
		bytes.Equal(x.GetNewsHash(), y.GetNewsHash()) && bytes.Equal(x.GetPostsRoot(), y.GetPostsRoot())
}
