package proof

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Source is one keeper's ProofService, such as client.Client.At gives.
type Source interface {
	GetHead(context.Context, *pb.GetHeadRequest) (*pb.GetHeadResponse, error)
	GetPrefix(context.Context, *pb.GetPrefixRequest) (*pb.GetPrefixResponse, error)
}

// ErrUnproven means that a keeper gave a head or a proof that does not verify.
// That is a fault of the keeper's, but no evidence that others could check.
var ErrUnproven = errors.New("its answer does not verify")

// Watcher checks that every head that keepers show it is of one history. It is
// not safe for concurrent use.
type Watcher struct {
	network *pb.Network
	// heads holds the largest head that each keeper has shown. Under ID 0 is the one given to Remember.
	heads map[uint64]Head
	// behind holds a keeper's last head while that is smaller than its largest,
	// as it is after a restart or a refill.
	behind map[uint64]Head
	// loose holds, for each keeper, the first head that it signed and that no head in the other two is known to start with.
	loose map[uint64]Head
	// joined is set while all these are proven to be prefixes of the largest.
	joined bool
}

// NewWatcher returns a watcher that has seen nothing.
func NewWatcher(network *pb.Network) *Watcher {
	return &Watcher{network: network, heads: map[uint64]Head{}, behind: map[uint64]Head{}, loose: map[uint64]Head{}}
}

// Remember holds keepers to a head from elsewhere, such as an earlier run or a proof.
func (w *Watcher) Remember(head Head) { w.heads[0], w.joined = head, false }

// OneHistory reports whether every head seen is proven to be a prefix of the largest.
// That takes a keeper that has the largest tree, and is checked after the others have shown theirs.
func (w *Watcher) OneHistory() bool { return w.joined }

// Largest returns the largest head seen.
func (w *Watcher) Largest() (largest Head) {
	for _, head := range w.heads {
		if head.N > largest.N {
			largest = head
		}
	}
	return largest
}

// Check fetches a keeper's head, and has that keeper prove it against every
// head seen that is no larger. The error is a *Fork if it contradicts one.
// A larger head is compared with it when its own keeper is next checked.
func (w *Watcher) Check(ctx context.Context, keeper *pb.Keeper, source Source) (Head, error) {
	answer, err := source.GetHead(ctx, new(pb.GetHeadRequest))
	if err != nil {
		return Head{}, fmt.Errorf("the head of keeper %d: %w", keeper.GetId(), err)
	}
	head, err := OpenHead(w.network, []*pb.Keeper{keeper}, answer.GetHead())
	if err != nil {
		return Head{}, fmt.Errorf("keeper %d: %w: %w", keeper.GetId(), ErrUnproven, err)
	}
	id, known, largest := keeper.GetId(), head.N == 0, true
	for _, seen := range w.seen(id) {
		known, largest = known || seen.Tree == head.Tree, largest && seen.N <= head.N
	}
	w.joined = w.joined && known
	for _, seen := range w.seen(id) {
		if seen.N == 0 || seen.N > head.N {
			continue
		}
		if err := extends(ctx, source, seen, head); err != nil {
			if !known {
				w.holdLoose(id, head)
			}
			return Head{}, fmt.Errorf("keeper %d: %w", id, err)
		}
	}
	maps.DeleteFunc(w.loose, func(_ uint64, loose Head) bool { return loose.N <= head.N })
	w.joined = w.joined || largest
	if earlier := w.behind[id]; earlier.N > head.N {
		w.holdLoose(id, earlier)
	}
	if head.N < w.heads[id].N {
		w.behind[id] = head
	} else {
		w.heads[id] = head
		delete(w.behind, id)
	}
	return head, nil
}

// holdLoose keeps a head for other keepers to prove. Or a keeper could hide a second history by refusing to prove it.
func (w *Watcher) holdLoose(keeper uint64, head Head) {
	if _, held := w.loose[keeper]; !held {
		w.loose[keeper] = head
	}
}

// seen lists the distinct heads held. A keeper's own come first, as a fork from those names the culprit.
func (w *Watcher) seen(keeper uint64) (heads []Head) {
	for _, id := range slices.Concat([]uint64{keeper}, slices.Sorted(maps.Keys(w.heads)), slices.Sorted(maps.Keys(w.loose))) {
		for _, head := range []Head{w.heads[id], w.behind[id], w.loose[id]} {
			if !slices.ContainsFunc(heads, func(h Head) bool { return h.Tree == head.Tree }) {
				heads = append(heads, head)
			}
		}
	}
	return heads
}

func extends(ctx context.Context, source Source, smaller, larger Head) error {
	var prefix *pb.Prefix
	if smaller.N < larger.N {
		answer, err := source.GetPrefix(ctx, &pb.GetPrefixRequest{Size: uint64(smaller.N), TreeSize: uint64(larger.N)})
		if pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND {
			return fmt.Errorf("%w: it denies the tree that it signed: %w", ErrUnproven, err)
		} else if err != nil {
			return err
		}
		prefix = answer.GetPrefix()
	}
	fork, err := compare(smaller, larger, prefix)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnproven, err)
	}
	if fork != nil {
		return fork
	}
	return nil
}
