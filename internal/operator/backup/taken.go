package backup

import (
	"context"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A debit goes past an ID that a granted key took for an order with no debit. Rules 5 did not note such orders, so commands
// find them in the log of their epoch. A refounded network has no such log, and needs the note in its genesis.

// markTakenIDs sets could_not_debit on those orders of rules 5 in some books. It passes over an epoch that is lost or damaged.
func (b *Backup) markTakenIDs(ctx context.Context, books *pb.Checkpoint) error {
	if books.GetVersion() < protocol.Version6 || b.Genesis.GetVersion() > protocol.Version5 {
		return nil
	}
	operators := func(signer []byte) bool {
		first := b.Network.GetOperatorKey()
		return protocol.HasBeenOperators(protocol.SigningKey(first, signer), first, books.GetRoster().GetSuccessions())
	}
	var read uint64
	var taken map[string]bool
	for i, past := range books.GetOrders() {
		if epoch := past.GetEpoch(); epoch > read {
			rules, ids, err := b.takenIn(epoch, operators)
			if isFailedRead(err) {
				return err
			}
			if rules > protocol.Version5 || epoch > b.Epoch || ctx.Err() != nil {
				break
			}
			read, taken = epoch, ids
		}
		if taken[past.GetId()] {
			books.Orders[i] = proto.CloneOf(past)
			books.Orders[i].CouldNotDebit = true
		}
	}
	return ctx.Err()
}

// takenIn returns an epoch's rules. If those are 5, it also returns the IDs of granted keys' orders that had no debit.
func (b *Backup) takenIn(number uint64, isOperators func(signer []byte) bool) (rules uint32, ids map[string]bool, _ error) {
	store := b.storeOf(b.archive)
	epoch, err := store.Epoch(number)
	if err != nil {
		return 0, nil, err
	}
	if rules = protocol.RulesOf(epoch.Summary()); rules != protocol.Version5 {
		return rules, nil, nil
	}
	orders, err := store.Digests().Orders(number, 0, math.MaxInt32)
	if err != nil {
		return rules, nil, err
	}
	ids, leavesOut := map[string]bool{}, false
	for _, o := range orders {
		if !isOperators(o.GetOrder().GetSigner()) && o.GetDebited()|o.GetDebitedHigh() == 0 {
			ids[o.GetOrder().GetId()] = true
			leavesOut = leavesOut || o.GetLeftOut() > 0
		}
	}
	if !leavesOut {
		return rules, ids, nil
	}
	// Only the log shows whether a row that was left out is a debit.
	logged, err := store.Transfers(number)
	if err != nil {
		return rules, nil, err
	}
	for _, o := range logged {
		if slices.ContainsFunc(o.GetTransfers(), func(t *pb.Transfer) bool { return t.GetDebit() > 0 }) {
			delete(ids, o.GetId())
		}
	}
	return rules, ids, nil
}
