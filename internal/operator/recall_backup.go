package operator

import (
	"context"

	"kestrelgrid.example/assay/internal/ledger/recall"
	"kestrelgrid.example/assay/internal/ledger/rules4"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Recall gives a network that succeeds one of earlier rules the earnings and orders' IDs that an upgrade would have put back.
// last is the checkpoint that it starts from. An error leaves it as it was.
func (s *Start) Recall(ctx context.Context, h recall.History, last *pb.Checkpoint) error {
	if last.GetVersion() > protocol.Version4 {
		return nil
	}
	open := &rules4.Stop{Books: last}
	for _, a := range last.GetAccounts() {
		if a.GetUnpaid() > 0 {
			open.Lines = append(open.Lines, &pb.Line{Host: a.GetKey(), Kind: pb.LineKind_LINE_KIND_BACK_PAY, Amount: int64(a.GetUnpaid())})
		}
	}
	forgotten, err := recall.Forgotten(ctx, h, open)
	if err != nil {
		return err
	}
	amounts := map[string]uint64{}
	for _, row := range forgotten.GetEarnings() {
		amounts[string(row.GetHost())] = row.GetAmount()
	}
	for _, a := range s.Accounts {
		a.Earnings += amounts[string(a.GetKey())]
	}
	for _, o := range forgotten.GetOrders() {
		s.orders = append(s.orders, inherited(o))
	}
	return nil
}
