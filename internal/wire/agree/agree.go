// Package agree compares what keepers have said. It has no clock, goroutine or I/O.
// Only it can make a [Confirmed], and it compares every field of one. journal/one-confirm.md has the reasons.
package agree

import (
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/bulletins"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Confirmed is an answer or a refusal that enough keepers have given alike, or have signed. The zero value has neither.
type Confirmed[T proto.Message] struct {
	keeper  uint64
	answer  T
	refusal error
}

// Answer returns the answer, which is nil for a refusal.
func (c Confirmed[T]) Answer() T { return c.answer }

// Refusal returns the refusal. Its reason has been compared, and its text is that of one keeper.
func (c Confirmed[T]) Refusal() error { return c.refusal }

// Keeper returns one that has given it, or 0 for what was signed.
func (c Confirmed[T]) Keeper() uint64 { return c.keeper }

// Word is one keeper's answer, or its refusal of the request itself.
type Word[T proto.Message] struct {
	keeper  uint64
	answer  T
	refusal error
	date    *pb.AsOf
	// split returns a hash of all that must be the same, and the numbers that need not be.
	split func() (steady string, moving []uint64)
}

// Said returns a keeper's word.
func Said[T proto.Message](keeper uint64, answer T, refusal error) *Word[T] {
	w := &Word[T]{keeper: keeper, refusal: refusal}
	if refusal == nil {
		w.answer, w.date = Undated(answer)
	}
	w.split = sync.OnceValues(func() (string, []uint64) {
		if refusal != nil {
			return pb.ReasonOf(refusal).String(), nil
		}
		return splitMoving(w.answer)
	})
	return w
}

// Digest is the same for words that are alike, apart from their moving numbers.
func (w *Word[T]) Digest() string {
	steady, _ := w.split()
	return steady
}

func (w *Word[T]) moving() []uint64 {
	_, numbers := w.split()
	return numbers
}

// bearsOut reports whether a word says all that another keeper's does.
func (w *Word[T]) bearsOut(other *Word[T]) bool {
	if w.keeper == other.keeper || (w.refusal == nil) != (other.refusal == nil) {
		return false
	}
	if w.Digest() != other.Digest() {
		return w.refusal == nil && isStartOf(other.answer, w.answer)
	}
	return slices.Equal(w.moving(), other.moving()) || !canAlign(w.date, other.date)
}

// Among returns the first of some words that enough keepers share: two for a refusal, and needed for an answer.
// Words of other keepers than the roster's count for nothing. The result is firm unless its moving numbers lag behind all of the others'.
func Among[T proto.Message](words []*Word[T], roster []*pb.Keeper, needed int) (agreed Confirmed[T], found, firm bool) {
	words = slices.DeleteFunc(slices.Clone(words), func(w *Word[T]) bool { return protocol.FindKeeper(roster, w.keeper) == nil })
	var least float64
	for _, w := range words {
		wanted := needed
		if w.refusal != nil {
			wanted = 2
		}
		lag, shared := w.weigh(words, min(wanted, len(roster)))
		if shared && (!found || lag < least) {
			agreed, found, least = Confirmed[T]{w.keeper, w.answer, w.refusal}, true, lag
		}
		if found && least == 0 {
			return agreed, true, true
		}
	}
	return agreed, found, false
}

// weigh reports whether enough keepers share a word, and how far its moving numbers lag behind all of theirs.
func (w *Word[T]) weigh(words []*Word[T], needed int) (lag float64, shared bool) {
	var theirs [][]uint64
	sharers := map[uint64]bool{w.keeper: true}
	for _, other := range words {
		if !other.bearsOut(w) {
			continue
		}
		sharers[other.keeper] = true
		if other.Digest() == w.Digest() {
			theirs = append(theirs, other.moving())
		} else {
			theirs = append(theirs, w.moving()) // it is the start of the other's page, numbers and all
		}
	}
	switch {
	case len(sharers) < needed:
		return 0, false
	case len(theirs) == 0:
		return 0, true
	}
	return lagBehind(w.moving(), theirs)
}

// Signed returns the news of a bulletin that enough keepers have signed.
func Signed(checker bulletins.Checker, b *pb.Bulletin, encoded []byte) (Confirmed[*pb.News], error) {
	news, err := bulletins.ReadNews(b, encoded)
	if err == nil {
		err = checker.Bulletin(b)
	}
	if err != nil {
		return Confirmed[*pb.News]{}, err
	}
	return Confirmed[*pb.News]{answer: news}, nil
}

// NewsIn returns the part of an answer to Watch that is the same for all hosts.
func NewsIn(watched Confirmed[*pb.WatchResponse]) Confirmed[*pb.News] {
	return Confirmed[*pb.News]{keeper: watched.keeper, answer: &pb.News{Epoch: watched.answer.GetEpoch(), Hosts: watched.answer.GetHosts()}}
}

// Undated parts an answer from its date, which is nil if it has none. An observer may hold the answer, so that stays as it is.
func Undated[T proto.Message](answer T) (T, *pb.AsOf) {
	whole, canBe := any(answer).(pb.Dated)
	if !canBe || whole.GetAsOf() == nil {
		return answer, nil
	}
	rest := whole.ProtoReflect().New()
	for field, value := range whole.ProtoReflect().Range {
		rest.Set(field, value)
	}
	rest.SetUnknown(whole.ProtoReflect().GetUnknown())
	pb.SetAsOf(rest.Interface().(pb.Dated), nil)
	return rest.Interface().(T), whole.GetAsOf()
}

// canAlign reports whether two sound keepers that gave these dates could read the same entry. Those of version 5 cannot, and stop under later rules.
func canAlign(a, b *pb.AsOf) bool {
	return a != nil && b != nil || max(a.GetRules(), b.GetRules()) >= protocol.Version6
}
