package recall

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"kestrelgrid.example/assay/internal/legacy/rules4"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func backPay(last *pb.Checkpoint) (lines []*pb.Line) {
	for _, a := range last.GetAccounts() {
		if a.GetUnpaid() > 0 {
			lines = append(lines, &pb.Line{Host: a.GetKey(), Kind: pb.LineKind_LINE_KIND_BACK_PAY, Amount: int64(a.GetUnpaid())})
		}
	}
	return lines
}

// Inherited returns what a genesis lacks that was made from the last checkpoint of a history. Releases before rules 4 recalled nothing then.
func Inherited(ctx context.Context, h History, last, genesis *pb.Checkpoint) (*pb.Recall, error) {
	sameFunds := func(was, is *pb.Account) bool {
		return bytes.Equal(was.GetKey(), is.GetKey()) && protocol.Total(was)+was.GetUnpaid() == protocol.Total(is)+is.GetUnpaid()
	}
	if !slices.EqualFunc(last.GetAccounts(), genesis.GetAccounts(), sameFunds) {
		return nil, errors.New("this network was not founded from the end of that backup: their accounts differ")
	}
	open := &rules4.Stop{Before: last, Books: &pb.Checkpoint{Epoch: last.GetEpoch(), Accounts: genesis.GetAccounts(), Orders: genesis.GetOrders()}}
	// A genesis of rules 2 may have left the same rewards unpaid.
	if len(backPay(genesis)) == 0 {
		open.Lines = backPay(last)
	}
	lacking, err := Forgotten(ctx, h, open)
	for i, o := range lacking.GetOrders() {
		lacking.Orders[i] = &pb.PastOrder{Id: o.GetId(), ContentHash: o.GetContentHash(), Short: o.GetShort()} // of no epoch of this network
	}
	return lacking, err
}
