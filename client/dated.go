package client

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/agree"
	pb "kestrelgrid.example/assay/proto/assay/v1"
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
			case t.alignments <- alignment[T]{p, later, again}:
			case <-ctx.Done():
			}
		})
	}
}

// alignment is the outcome of asking a keeper as of another's answer.
type alignment[T proto.Message] struct {
	pair
	first, again opinion[T]
}

func (t *tally[T]) noteAlignment(a alignment[T]) {
	delete(t.aligning, a.pair)
	if a.again.err == nil {
		t.aligned = append(t.aligned, []*agree.Word[T]{a.first.word, a.again.word})
	}
}

func (o opinion[T]) isDated() bool { return o.date != nil }
