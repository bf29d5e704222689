package virtual_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/testnet/stage"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestARefusedDebitStaysRefusedWhenAKeeperThatWasCutOffLogsIt(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const cutAfter, cutFor = 10 * time.Second, 8 * time.Second
	s := withFault(t, 0, time.Millisecond, fmt.Sprintf(`{epoch = 1, action = "partition", target = "leader", at = "work+%v", for = "%v"}`, cutAfter, cutFor))
	s.SteadyWork = false
	play(t, s, func(ctx context.Context, st *stage.Stage, c *client.Client) error {
		signer, err := setup.LoadOperator(st.Layout.OperatorKey(), st.Network)
		if err != nil {
			return err
		}
		time.Sleep(cutAfter / 2)
		status, err := c.GetStatus(ctx, new(pb.GetStatusRequest))
		if err != nil {
			return err
		}
		cutAt, cutOff := time.UnixMilli(status.GetEpoch().GetWorkAt()).Add(cutAfter), status.GetLeader()
		other, payee := c.PatientlyAt(cutOff%uint64(s.Keepers)+1), protocol.Signer{Key: ledgertest.Key("payee")}.Public()
		post := func(to *client.Client, id string, credit, debit uint64) error {
			order := &pb.Order{Id: id, Epoch: 1, SeenIndex: status.GetApplied(), Transfers: []*pb.Transfer{{Host: payee, Credit: credit, Debit: debit}}}
			_, err := to.PostOrder(ctx, &pb.PostOrderRequest{Order: signer.Order(order)})
			return err
		}
		if err := post(other, "funds", 1000, 0); err != nil {
			return err
		}
		time.Sleep(time.Until(cutAt) + 200*time.Millisecond)
		if err := post(c.At(cutOff), "invoice", 0, 500); err == nil || !client.Retryable(err) {
			t.Errorf("at the keeper that is cut off, the debit gets %v", err)
		}
		away, retry, back := post(other, "away", 0, 900), post(other, "invoice", 0, 500), post(other, "back", 900, 0)
		if retry == nil || client.Retryable(retry) || time.Since(cutAt) >= cutFor {
			t.Errorf("%v into the cut, the retry got %v", time.Since(cutAt), retry)
		}
		time.Sleep(2 * s.Timing.Work.Duration)
		last, err := lastToLog(ctx, other, "invoice")
		if last != cutOff {
			t.Errorf("keeper %d was cut off, and keeper %d was the last to log the debit", cutOff, last)
		}
		// The funds are there only if the debit has not taken them.
		return errors.Join(away, back, err, post(other, "all", 0, 1000))
	})
}

// lastToLog returns the keeper whose batch has epoch 1's last copy of an order.
func lastToLog(ctx context.Context, c *client.Client, id string) (keeper uint64, _ error) {
	for item, err := range c.ExportWithoutOpenings(ctx, 1) {
		if err != nil {
			return 0, err
		}
		batch := item.GetEntry().GetBatch()
		for _, command := range batch.GetCommands() {
			if command.GetOrder().GetId() == id {
				keeper = batch.GetKeeper()
			}
		}
	}
	return keeper, nil
}
