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
}

// NewWatcher returns a watcher that has seen nothing.
func NewWatcher(network *pb.Network) *Watcher {
	return &Watcher{network: network, heads: map[uint64]Head{}, behind: map[uint64]Head{}}
}

// Remember holds keepers to a head from elsewhere, such as an earlier run or a proof.
func (w *Watcher) Remember(head Head) { w.heads[0] = head }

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
// A larger head is compared with it when its own keeper is next checked, so
// two passes over the keepers compare every pair.
func (w *Watcher) Check(ctx context.Context, keeper *pb.Keeper, source Source) (Head, error) {
	answer, err := source.GetHead(ctx, new(pb.GetHeadRequest))
	if err != nil {
		return Head{}, err
	}
	head, err := OpenHead(w.network, []*pb.Keeper{keeper}, answer.GetHead())
	if err != nil {
		return Head{}, fmt.Errorf("keeper %d: %w: %w", keeper.GetId(), ErrUnproven, err)
	}
	for _, seen := range w.seen(keeper.GetId()) {
		if seen.N == 0 || seen.N > head.N {
			continue
		}
		if err := extends(ctx, source, seen, head); err != nil {
			return Head{}, fmt.Errorf("keeper %d: %w", keeper.GetId(), err)
		}
	}
	if id := keeper.GetId(); head.N < w.heads[id].N {
		w.behind[id] = head
	} else {
		w.heads[id] = head
		delete(w.behind, id)
	}
	return head, nil
}

// seen lists the distinct heads held. A keeper's own come first, as a fork from those names the culprit.
func (w *Watcher) seen(keeper uint64) (heads []Head) {
	for _, id := range append([]uint64{keeper}, slices.Sorted(maps.Keys(w.heads))...) {
		for _, head := range []Head{w.heads[id], w.behind[id]} {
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
