package operator

import (
	"context"
	"slices"

	"kestrelgrid.example/assay/internal/operator/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A History has a network's settled epochs, as a backup does.
type History interface {
	// Ending returns the checkpoint that an epoch ended with.
	Ending(epoch uint64) (*pb.Checkpoint, error)
	// Lines returns every line of an epoch, each account's oldest first.
	Lines(epoch uint64) ([]*pb.Line, error)
}

// Recall does for a network that succeeds another what Operator.Recall would have done for that one. The new network
// has no old epochs, so it cannot be done later. last is the checkpoint that it starts from. An error leaves it as it was.
func (s *Start) Recall(ctx context.Context, h History, last *pb.Checkpoint) error {
	open, kept := last.GetEpoch(), map[string]*pb.PastOrder{}
	for _, o := range last.GetOrders() {
		kept[o.GetId()] = o
	}
	_, ended, err := endOfRecall(func(id string) (*pb.PastOrder, error) { return kept[id], nil })
	if open == 1 || ended {
		return err
	}
	if due, err := (archiveIn{h}).forgets(ctx, 1); !due {
		return err
	}
	orders := slices.Clone(s.orders)
	for some, err := range forgottenOrders(ctx, archiveIn{h}, open) {
		if err != nil {
			return err
		}
		for _, o := range some {
			if kept[o.GetId()] == nil {
				kept[o.GetId()], orders = o, append(orders, inherited(o))
			}
		}
	}
	sums, owners := earned{}, ownersOf(last.GetAccounts())
	for epoch := uint64(1); epoch < open; epoch++ {
		lines, err := h.Lines(epoch)
		if err != nil {
			return err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		sums.add(lines, owners)
	}
	groups := map[protocol.Key][]*pb.Account{}
	for _, a := range last.GetAccounts() {
		payee := protocol.Key(protocol.SigningKey(a.GetKey(), a.GetOwner()))
		groups[payee] = append(groups[payee], a)
	}
	if last.GetVersion() < protocol.Version3 {
		s.listFees(last.GetAccounts(), sums)
	}
	for _, paid := range s.BackPay {
		sums.add([]*pb.Line{{Host: paid.Key, Kind: pb.LineKind_LINE_KIND_BACK_PAY, Amount: int64(paid.Amount)}}, owners)
	}
	for _, a := range s.Accounts {
		a.Earnings += sums.beyond(groups[protocol.Key(a.GetKey())])
	}
	s.orders = orders
	return nil
}

// listFees notes what a make-good needs to take each uncovered fee from the back pay just once. sums lack the back pay.
func (s *Start) listFees(accounts []*pb.Account, sums earned) {
	for _, a := range accounts {
		own := sums[protocol.Key(a.GetKey())]
		if own.uncovered > 0 {
			s.UncoveredFees = append(s.UncoveredFees, weights.Amount{Key: a.GetKey(), Amount: uint64(own.uncovered)})
		}
		if taken := min(uint64(own.uncovered), uint64(own.sum), a.GetUnpaid()); taken > 0 {
			s.BackPayFees = append(s.BackPayFees, weights.Amount{Key: a.GetKey(), Amount: taken})
		}
	}
}

type archiveIn struct{ History }

func (a archiveIn) forgets(_ context.Context, epoch uint64) (bool, error) {
	end, err := a.Ending(epoch)
	return err == nil && end.GetVersion() < protocol.Version4, err
}

func (a archiveIn) ending(_ context.Context, epoch uint64) (*pb.Checkpoint, error) {
	return a.Ending(epoch)
}
