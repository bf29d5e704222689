package operator

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// A network that succeeds one of rules 2 starts with the back pay of the backup's last epoch. Any later epoch's reward, and
// the back pay of a later upgrade, have the same funds. So that back pay must be taken back before anything is made good.

// TakeBackID is the ID of the debit that takes it back. The record knows by it that this is done, so it must never change.
const TakeBackID = "undo-back-pay"

// backPayMark stands among a new network's orders if it started with back pay. It matches no order that can be given.
func backPayMark() *pb.PastOrder {
	return &pb.PastOrder{Id: "assay init gave back pay", ContentHash: make([]byte, sha256.Size)}
}

// refuseBeforeTakeBack keeps the make-good, which comes before epoch 1, from adding to the back pay or taking from it.
func (o Operator) refuseBeforeTakeBack(ctx context.Context, order *pb.Order, now *pb.GetSettingsResponse) error {
	plainCredit := !order.GetEarnings() && slices.ContainsFunc(order.GetTransfers(), func(t *pb.Transfer) bool { return t.GetCredit() > 0 })
	if firstNotBegun(now.GetEpoch()) > 1 || plainCredit || IsPartOf(order.GetId(), TakeBackID) {
		return nil
	}
	find := func(id string) (*pb.PastOrder, error) {
		answer, err := o.Client.GetSettings(ctx, &pb.GetSettingsRequest{OrderId: id})
		return answer.GetOrder(), err
	}
	if mark, err := find(backPayMark().GetId()); mark == nil {
		return err
	}
	if taken, err := find(TakeBackID); taken != nil || err != nil {
		return err
	}
	return fmt.Errorf("this network was founded with back pay, which lost rewards include, so it could be paid twice. To make good what the backup lacks, "+
		"first run `assay debit --id %s --csv %s` on the file that `assay init` wrote. If nothing is lost, run `assay release` first", TakeBackID, setup.Layout("").BackPay())
}
