package recall

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/legacy/rules4"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

var payee = protocol.Key{1}

// madeUp is a history of one account under rules 3, and from the epoch upgradedIn on under rules 4.
type madeUp struct {
	upgradedIn uint64
	// founded is the earnings of the genesis, and lost the last epoch that cannot be read.
	founded, lost uint64
	lines         map[uint64][]*pb.Line
	transfers     []*pb.Order
	orders        []*pb.PastOrder
}

func (h madeUp) Ending(epoch uint64) (*pb.Checkpoint, error) {
	c := &pb.Checkpoint{Version: protocol.Version3, Epoch: epoch + 1, Accounts: []*pb.Account{{Key: payee[:]}}}
	if epoch == 0 {
		c.Accounts[0].Earnings = h.founded
	}
	if epoch >= h.upgradedIn {
		c.Version = protocol.Version4
	}
	for _, o := range h.orders {
		if o.GetEpoch() <= epoch && min(epoch+1, h.upgradedIn) <= o.GetEpoch()+rules4.OrderEpochs {
			c.Orders = append(c.Orders, o)
		}
	}
	return c, nil
}

func (h madeUp) Lines(epoch uint64) ([]*pb.Line, error) {
	if epoch <= h.lost {
		return nil, os.ErrNotExist
	}
	return h.lines[epoch], nil
}

func (h madeUp) Transfers(uint64) ([]*pb.Order, error) { return h.transfers, nil }

func (h madeUp) stoppedAfter(epoch uint64) *rules4.Stop {
	last, _ := h.Ending(epoch)
	return &rules4.Stop{Before: last, Books: last}
}

func lineOf(kind pb.LineKind, amount int64, order string) []*pb.Line {
	return []*pb.Line{{Host: payee[:], Kind: kind, Amount: amount, Order: order}}
}

func wantAmount(t *testing.T, want uint64) func(*pb.Recall, error) {
	return func(got *pb.Recall, err error) {
		t.Helper()
		if err != nil || len(got.GetEarnings()) != 1 || got.GetEarnings()[0].GetAmount() != want {
			t.Errorf("it recalls {%v}, not %d: %v", got, want, err)
		}
	}
}

func TestTheEarningsThatANetworkWasFoundedWithAreRecalled(t *testing.T) {
	h := madeUp{upgradedIn: 9, founded: 700, lines: map[uint64][]*pb.Line{
		1: lineOf(pb.LineKind_LINE_KIND_REWARD, 100, ""), 2: lineOf(pb.LineKind_LINE_KIND_DEBIT, -300, "payout"),
	}}
	wantAmount(t, 500)(Forgotten(t.Context(), h, h.stoppedAfter(2)))
}

func TestOrdersOfRules4CountAsWhatTheySay(t *testing.T) {
	h := madeUp{upgradedIn: 2, transfers: []*pb.Order{{Id: "refund", Deposit: true}, {Id: "bounced", Earnings: true}}, lines: map[uint64][]*pb.Line{
		1: lineOf(pb.LineKind_LINE_KIND_REWARD, 1000, ""), 2: lineOf(pb.LineKind_LINE_KIND_DEBIT, -300, "refund"),
		3: lineOf(pb.LineKind_LINE_KIND_CREDIT, 20, "bounced"), 4: lineOf(pb.LineKind_LINE_KIND_CREDIT, 5, "invoice"),
	}}
	wantAmount(t, 1020)(Forgotten(t.Context(), h, h.stoppedAfter(4)))
}

func TestACreditThatEqualsLaterFeesHidesNeither(t *testing.T) {
	h := madeUp{upgradedIn: 2, lines: map[uint64][]*pb.Line{1: lineOf(pb.LineKind_LINE_KIND_REWARD, 1000, "")}}
	open := h.stoppedAfter(1)
	open.Books = &pb.Checkpoint{Epoch: 2, Accounts: []*pb.Account{{Key: payee[:], Earnings: 300}}}
	open.Lines = slices.Concat(lineOf(pb.LineKind_LINE_KIND_CREDIT, 100, "invoice"), lineOf(pb.LineKind_LINE_KIND_FEE, -100, ""))
	wantAmount(t, 600)(Forgotten(t.Context(), h, open))
}

func TestALostEpochIsPassedOverOnlyIfTheOperatorSaysSo(t *testing.T) {
	reward := lineOf(pb.LineKind_LINE_KIND_REWARD, 100, "")
	h := madeUp{upgradedIn: 9, lost: 2, lines: map[uint64][]*pb.Line{1: reward, 2: reward, 3: reward}}
	if _, err := Forgotten(t.Context(), h, h.stoppedAfter(3)); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("it gives %v", err)
	}
	wantAmount(t, 100)(Options{After: 2}.Forgotten(t.Context(), h, h.stoppedAfter(3)))
	if _, err := (Options{After: 4}).Forgotten(t.Context(), h, h.stoppedAfter(3)); err == nil {
		t.Error("it begins after the open epoch")
	}
}

func TestEveryOrderThatExpiredIsRecalledOnce(t *testing.T) {
	h := madeUp{upgradedIn: 3*rules4.OrderEpochs + 3}
	for epoch := uint64(1); epoch <= h.upgradedIn; epoch++ {
		h.orders = append(h.orders, &pb.PastOrder{Id: fmt.Sprint("gift ", epoch), Epoch: epoch})
	}
	open := h.stoppedAfter(h.upgradedIn + 7)
	forgotten, err := Forgotten(t.Context(), h, open)
	all, parts := open.Books.GetOrders(), Parts(forgotten)
	for _, part := range parts {
		all = append(all, part.GetOrders()...)
	}
	if err != nil || len(parts) < 2 || len(all) != len(h.orders) || len(byID(all)) != len(h.orders) {
		t.Errorf("%d parts lead to %d orders of %d: %v", len(parts), len(all), len(h.orders), err)
	}
}
