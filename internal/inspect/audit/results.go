package audit

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/inspect/explain"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// checkResults compares the rest of the export, from item on, with the recomputed epoch.
func (r *replay) checkResults(item *pb.ExportResponse, in *reader) error {
	// The summary only counts facts, so a difference in those says more.
	summary := compare("the epoch's summary", item.GetEpoch(), r.settled.Summary())
	if item.GetEpoch() == nil {
		return summary
	}
	var readErr error
	next := func() *pb.ExportResponse {
		item, readErr = in.next()
		return item
	}
	for _, fact := range r.settled.Facts() {
		if stated := next().GetFact(); !proto.Equal(stated, fact) {
			return cmp.Or(readErr, compare(r.describeFact(fact), stated, fact))
		}
	}
	for _, host := range r.recomputedHosts() {
		stated := next().GetHost()
		if stated == nil && item.GetFact() != nil {
			return discrepancy("the export has a fact after the settlement")
		}
		if !proto.Equal(stated, host) {
			return cmp.Or(readErr, compare("the record of "+r.describeHost(host.GetKey()), stated, host))
		}
	}
	if err := cmp.Or(summary, compare("the last checkpoint", next().GetAfter(), r.settled.After())); err != nil {
		return cmp.Or(readErr, err)
	}
	if next() != nil {
		return discrepancy("the export goes on after its last checkpoint")
	}
	return readErr
}

// recomputedHosts makes every host's record on all cores.
func (r *replay) recomputedHosts() []*pb.HostRecord {
	hosts, cores := make([]*pb.HostRecord, r.settled.Hosts()), runtime.GOMAXPROCS(0)
	var makers sync.WaitGroup
	for first := range cores {
		makers.Go(func() {
			for position := first; position < len(hosts); position += cores {
				hosts[position] = r.settled.Host(position)
			}
		})
	}
	makers.Wait()
	return hosts
}

func compare(what string, stated, recomputed proto.Message) error {
	switch {
	case !stated.ProtoReflect().IsValid():
		return discrepancy("the export lacks %s", what)
	case proto.Equal(stated, recomputed):
		return nil
	}
	d := differ(stated.ProtoReflect(), recomputed.ProtoReflect())
	return discrepancy("%s: the export gives %s as %s, but the log makes it %s", what, d.field, d.first, d.second)
}

func (r *replay) describeHost(key []byte) string {
	if name := r.settled.Name(key); name != "" {
		return fmt.Sprintf("host %q", name)
	}
	return fmt.Sprintf("host %.32x", key)
}

func (r *replay) describeFact(f *pb.Fact) string {
	kind := explain.Kind(f)
	switch {
	case f.GetOutcome() == pb.Outcome_OUTCOME_SETTLED:
		return fmt.Sprintf("fact %d, the %s", f.GetSeq(), kind)
	case protocol.IsVerdict(f.GetOutcome()):
		return fmt.Sprintf("fact %d, the %s on %s", f.GetSeq(), kind, r.describeHost(f.GetHost()))
	}
	return fmt.Sprintf("fact %d, the %s for %s", f.GetSeq(), kind, r.describeHost(f.GetHost()))
}

// checkProofs holds the epoch to the facts that a majority of keepers have signed.
func (r *replay) checkProofs() error {
	facts, first := r.settled.Facts(), r.settled.Before().GetFactCount()
	for _, p := range r.Proofs {
		for _, proven := range proof.Facts(p) {
			if proven.GetEpoch() != r.export.epoch {
				continue
			}
			position := proven.GetSeq() - first
			if position >= uint64(len(facts)) {
				return discrepancy("keepers signed %s, but the log makes no fact of that number", r.describeFact(proven))
			}
			if !proto.Equal(proven, facts[position]) {
				d := differ(proven.ProtoReflect(), facts[position].ProtoReflect())
				return discrepancy("keepers signed %s, with %s as %s, but the log makes it %s", r.describeFact(proven), d.field, d.first, d.second)
			}
			r.tally.Proven++
			r.tally.settlementProven = r.tally.settlementProven || proven.GetOutcome() == pb.Outcome_OUTCOME_SETTLED
		}
	}
	return nil
}

// checkProvenLines holds the epoch to the lines that a majority of keepers have signed.
func (r *replay) checkProvenLines() error {
	for _, p := range r.Proofs {
		for _, proven := range p.GetStatement().GetLines() {
			if proven.GetEpoch() != r.export.epoch {
				continue
			}
			var key protocol.Key
			copy(key[:], proven.GetHost())
			lines, what := r.linesOf(key), fmt.Sprintf("line %d of %s", proven.GetIndex(), r.describeHost(proven.GetHost()))
			if uint64(proven.GetIndex()) >= uint64(len(lines)) {
				return discrepancy("keepers signed %s, but the log makes no such line", what)
			}
			if line := lines[proven.GetIndex()]; !proto.Equal(proven, line) {
				d := differ(proven.ProtoReflect(), line.ProtoReflect())
				return discrepancy("keepers signed %s, with %s as %s, but the log makes it %s", what, d.field, d.first, d.second)
			}
			r.tally.ProvenLines++
		}
	}
	return nil
}

// checkReceipts holds the log to what keepers told validators about their ballots.
func (r *replay) checkReceipts() error {
	for _, receipt := range r.Receipts {
		if receipt.GetEpoch() != r.export.epoch {
			continue
		}
		if !signedByAny(r.id, r.keepers, receipt) {
			r.tally.unsignedReceipts++
			continue
		}
		logged := r.logged[string(receipt.GetBallotHash())]
		signed := fmt.Sprintf("keeper %d signed a receipt for ballot %.32x at entry %d", receipt.GetKeeper(), receipt.GetBallotHash(), receipt.GetIndex())
		switch {
		case receipt.GetIndex() == 0:
			// The receipt itself says that the ballot was not logged.
			continue
		case logged == nil:
			return discrepancy("%s, but the log does not hold that ballot", signed)
		}
		logged.Keeper, logged.Signature = receipt.GetKeeper(), receipt.GetSignature()
		if !proto.Equal(receipt, logged) {
			d := differ(receipt.ProtoReflect(), logged.ProtoReflect())
			return discrepancy("%s, with %s as %s, but the log makes it %s", signed, d.field, d.first, d.second)
		}
		r.tally.Receipts++
	}
	return nil
}

// signedByAny tries the keepers one by one, since the list may have an ID with several keys.
func signedByAny(network []byte, keepers []*pb.Keeper, receipt *pb.Receipt) bool {
	return slices.ContainsFunc(keepers, func(k *pb.Keeper) bool { return protocol.CheckReceipt(network, []*pb.Keeper{k}, receipt) == nil })
}
