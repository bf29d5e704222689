package ledgertest

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// keeperSigners holds a protocol.Signer with no network for each ID, since a key takes as long to make as to use.
var keeperSigners sync.Map

// Keeper returns the signer of one of the keepers that Roster lists.
func Keeper(network []byte, id uint64) protocol.Signer {
	held, found := keeperSigners.Load(id)
	if !found {
		held, _ = keeperSigners.LoadOrStore(id, protocol.Signer{Key: Key(fmt.Sprint("keeper-", id))})
	}
	signer := held.(protocol.Signer)
	signer.Network = network
	return signer
}

// SignBatch has another keeper sign for a batch's openings, with no look at them, and then the batch's own keeper sign it.
func SignBatch(network []byte, roster *pb.Roster, batch *pb.Batch) error {
	var openings []*pb.Opening
	for _, cmd := range batch.GetCommands() {
		if o := cmd.GetOpening(); o != nil {
			openings = append(openings, o)
		}
	}
	batch.Witnesses = nil
	others := protocol.KeepersNotIn(roster.GetKeepers(), []*pb.Keeper{{Id: batch.GetKeeper()}})
	if len(openings) > 0 && len(others) > 0 {
		witness := others[0].GetId()
		batch.Witnesses = []*pb.Witness{Keeper(network, witness).Witness(witness, openings)}
	}
	return Keeper(network, batch.GetKeeper()).SignBatch(batch)
}

// Log applies one entry that holds the commands, with no check of openings' proofs. Its proposer is
// the first keeper that a command names, or else the roster's first. Any other keeper's commands follow in an entry of its own.
func (n *Net) Log(commands ...*pb.Command) []ledger.Result {
	n.tb.Helper()
	var proposers []uint64
	for _, cmd := range commands {
		if keeper, names := ledger.Speaker(cmd); names && !slices.Contains(proposers, keeper) {
			proposers = append(proposers, keeper)
		}
	}
	if len(proposers) == 0 {
		return n.LogAs(n.Open().Roster().GetKeepers()[0].GetId(), commands...)
	}
	results := make([]ledger.Result, len(commands))
	for _, proposer := range proposers {
		var own []*pb.Command
		var places []int
		for i, cmd := range commands {
			if keeper, names := ledger.Speaker(cmd); names && keeper == proposer || !names && proposer == proposers[0] {
				own, places = append(own, cmd), append(places, i)
			}
		}
		for i, result := range n.LogAs(proposer, own...) {
			results[places[i]] = result
		}
	}
	return results
}

// LogAs applies one entry that a keeper has signed, or more if its openings do not fit one. It checks no proofs.
func (n *Net) LogAs(keeper uint64, commands ...*pb.Command) []ledger.Result {
	n.tb.Helper()
	if fit := fitInBatch(commands); fit < len(commands) {
		first := n.LogAs(keeper, commands[:fit]...)
		return append(first, n.LogAs(keeper, commands[fit:]...)...)
	}
	batch := &pb.Batch{Version: n.Open().Rules(), Keeper: keeper, Commands: commands}
	if !n.Unsigned {
		n.must(SignBatch(n.Operator.Network, n.Open().Roster(), batch))
	}
	return n.LogBatch(batch).Results
}

// fitInBatch returns how many of the first commands one sound batch can hold.
func fitInBatch(commands []*pb.Command) int {
	openings := 0
	for i, cmd := range commands {
		if cmd.GetOpening() != nil {
			openings++
		}
		if openings > protocol.MaxBatchOpenings {
			return i
		}
	}
	return len(commands)
}

// ReadBy has a View read one of the network's entries.
func (n *Net) ReadBy(view *ledger.View, entry *pb.Entry) *ledger.Reading {
	if n.Unsigned {
		return view.ReadUnchecked(entry)
	}
	return view.Read(entry)
}

// LogBatch applies a batch as it is.
func (n *Net) LogBatch(batch *pb.Batch) ledger.Applied {
	n.tb.Helper()
	entry := &pb.Entry{Index: n.Open().Index() + 1, Stamp: n.Now, Batch: batch}
	if n.OnEntry != nil {
		n.OnEntry(entry)
	}
	was := n.Open()
	applied, err := n.ApplyRead(n.ReadBy(was, entry))
	n.must(err)
	n.checkRevision(was)
	if applied.Settled != nil {
		n.Settled = applied.Settled
	}
	_, isBenchmark := n.tb.(*testing.B)
	if settled, ok := applied.Settled.(*ledger.View); ok && !isBenchmark {
		n.must(CheckLines(settled))
	}
	return applied
}

// checkRevision fails if the last entry has made an earlier summary look false to a host. A real log has no command in entry 1.
func (n *Net) checkRevision(earlier *ledger.View) {
	was, is := earlier.Summary(), n.Open().Summary()
	if earlier.Index() > 0 && !earlier.Upgrading() && was.GetRevision() == is.GetRevision() && !protocol.FitOneRevision(was, is) {
		n.tb.Fatalf("{%v} became {%v} with no new revision", was, is)
	}
}
