package client

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// While the record is busy, no two keepers need ever read the same state. So each says after which entry it has read,
// and the earlier one is asked again as of the other's. No keeper is taken back, so a faulty one cannot make an answer stale.

// latestEntry asks for all that was committed before the call.
const latestEntry = 0

type entryKey struct{}

// dated returns a request for the entry that its context names, if any. The caller's own choice comes first.
func dated[Q proto.Message](ctx context.Context, request Q) Q {
	index, isNamed := ctx.Value(entryKey{}).(uint64)
	if own, canBe := any(request).(pb.Dated); !isNamed || !canBe || own.GetAsOf().GetIndex() != latestEntry {
		return request
	}
	request = proto.CloneOf(request)
	pb.SetAsOf(any(request).(pb.Dated), &pb.AsOf{Index: index})
	return request
}

func asOf(ctx context.Context, index uint64) context.Context {
	return context.WithValue(ctx, entryKey{}, index)
}

// undated parts an answer from its date, which is nil if it has none. An observer may hold the answer, so that stays as it is.
func undated[T any](answer T) (T, *pb.AsOf) {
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

// pair is a keeper that is asked again, and the one as of whose entry.
type pair struct{ earlier, later uint64 }

// align has a keeper that has just read the latest entry, and each other that has done so, read the same one.
// That makes only two agree, so it is of no use where more must.
func (t *tally[T]) align(ctx context.Context, o opinion[T]) {
	for keeper, opinions := range t.heard {
		at := slices.IndexFunc(opinions, opinion[T].isDated)
		if t.keepers != nil || !o.isDated() || o.keeper == 0 || keeper == o.keeper || at < 0 {
			continue
		}
		earlier, later := opinions[at], o
		if later.date.GetIndex() < earlier.date.GetIndex() {
			earlier, later = later, earlier
		}
		p := pair{earlier.keeper, later.keeper}
		if t.aligning[p] || earlier.date.GetIndex() == later.date.GetIndex() {
			continue
		}
		t.aligning[p] = true
		t.askers.Go(func() {
			way := earlier.way
			if !way.namesKeeper() {
				way = t.client.Via(earlier.keeper)
			}
			again := t.hear(asOf(ctx, later.date.GetIndex()), way)
			select {
			case t.alignments <- alignment[T]{p, later, again.isLike(later) && again.hasNumbersOf(later)}:
			case <-ctx.Done():
			}
		})
	}
}

// alignment is the outcome of asking a keeper as of another's answer.
type alignment[T any] struct {
	pair
	opinion opinion[T]
	isSame  bool
}

func (t *tally[T]) noteAlignment(a alignment[T]) {
	delete(t.aligning, a.pair)
	if a.isSame {
		t.aligned = append(t.aligned, a)
	}
}

func (o opinion[T]) isDated() bool { return o.date != nil }

// canAlign reports whether two sound keepers that gave these answers could read the same entry. Those of version 5 cannot, and stop under later rules.
func canAlign[T any](a, b opinion[T]) bool {
	return a.isDated() && b.isDated() || max(a.date.GetRules(), b.date.GetRules()) >= protocol.Version6
}
