package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/legacy/rules2"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// replay is the audit of one epoch.
type replay struct {
	Options
	export  export
	id      []byte
	tally   Epoch
	ledger  *ledger.Ledger
	settled ledger.Record
	// linesOf returns a key's lines in the settled epoch.
	linesOf func(protocol.Key) []*pb.Line

	combine  ledger.Combine
	verifier ledger.Verifier
	// proofs counts the opening proofs that were checked. pruned is set once one is found missing.
	proofs atomic.Int64
	pruned atomic.Bool

	// challenges holds each challenge of the epoch: an outage makes a new one.
	challenges map[string]bool
	// unsigned is why the last shares did not combine, until some do.
	unsigned error
	// keepers lists all that may have signed a receipt.
	keepers []*pb.Keeper
	// logged has a key for the ballot of each of the auditor's receipts, and the receipt that the log gives it.
	logged map[string]*pb.Receipt
	// openings, by host, are those that counted, and rulings all of the epoch's.
	openings map[string]*opened
	rulings  []ruling
	briefs   briefs
	// standIns is nil unless the openings lack their outputs, as pruned ones of rules 1 and 2 do.
	standIns rules2.StandIns
}

func auditEpoch(ctx context.Context, x export, options Options, combine ledger.Combine, previous *Epoch) (_ *Epoch, err error) {
	in, before, err := x.start()
	if err != nil {
		return nil, err
	}
	defer in.Close()
	if err := checkStart(options.Network, x, before, previous); err != nil {
		return nil, err
	}
	r := &replay{
		Options: options, combine: combine, export: x, id: protocol.NetworkID(options.Network), tally: Epoch{Number: x.epoch, File: x.name},
		challenges: map[string]bool{}, logged: map[string]*pb.Receipt{}, openings: map[string]*opened{},
		briefs:  briefs{calledIn: map[uint32]uint64{}},
		keepers: slices.Concat(options.Network.GetKeepers(), before.GetRoster().GetKeepers(), before.GetNextRoster().GetKeepers()),
	}
	for _, receipt := range options.Receipts {
		r.logged[string(receipt.GetBallotHash())] = nil
	}
	if r.ledger, err = ledger.New(options.Network, before, r.combineShares); err != nil {
		return nil, discrepancy("the rules cannot run from its first checkpoint: %v", err)
	}
	r.verifier = r.ledger.View().Verifier()
	if earlier := r.ledger.Earlier(); earlier != nil && options.WithoutOpenings && x.network.GetVersion() < protocol.Version3 {
		if r.standIns, err = findStandIns(x); err != nil {
			return nil, err
		}
		earlier.AssumeBriefs(r.standIns)
	}
	defer func() {
		if d, found := errors.AsType[*Discrepancy](err); found && r.tally.Stray != "" {
			d.Detail += "; and before that, " + r.tally.Stray
		}
	}()
	next, err := r.runLog(ctx, in)
	if err != nil {
		return nil, err
	}
	if err := r.checkRulings(ctx); err != nil {
		return nil, err
	}
	if err := cmp.Or(r.checkReceipts(), r.checkResults(next, in), r.checkProofs(), r.checkProvenLines(), checkEnd(options.Network, r.settled.After())); err != nil {
		return nil, err
	}
	if err := r.checkWeights(previous); err != nil {
		return nil, err
	}
	r.tally.Rules = protocol.FormatOf(r.settled.Summary())
	r.tally.Upgraded = r.tally.Rules > before.GetVersion()
	if version := x.network.GetVersion(); version != r.tally.Rules {
		return nil, discrepancy("the export has version %d, but the log settles under rules %d", version, r.tally.Rules)
	}
	r.tally.Before, r.tally.After = fmt.Sprintf("%x", protocol.CheckpointHash(before)), fmt.Sprintf("%x", protocol.CheckpointHash(r.settled.After()))
	r.tally.Counts, r.tally.Facts, r.tally.Payouts = r.settled.Summary().GetCounts(), len(r.settled.Facts()), r.settled.Hosts()
	r.tally.Openings = int(r.proofs.Load())
	for _, logged := range r.rulings {
		if logged.counted {
			r.tally.Rulings++
		}
	}
	r.tally.Pruned, r.tally.withoutOutputs = r.pruned.Load(), r.standIns != nil
	return &r.tally, nil
}

// combineShares makes the challenge or the seed. Combining verifies it under the group key.
func (r *replay) combineShares(roster *pb.Roster, message []byte, partials map[uint64][]byte) (signature []byte, _ error) {
	signature, r.unsigned = r.combine(roster, message, partials)
	return signature, r.unsigned
}

// runLog applies the entries in order, while all cores check those ahead. It returns the item after them.
func (r *replay) runLog(ctx context.Context, in *reader) (*pb.ExportResponse, error) {
	in.readAhead(func(run []item) {
		r.verify(run)
		r.read(run)
	})
	for {
		next := in.nextItem()
		switch {
		case next.err != nil || ctx.Err() != nil:
			return nil, cmp.Or(ctx.Err(), next.err)
		case next.GetEntry() == nil && r.settled == nil:
			return nil, discrepancy("the log ends at entry %d, before the epoch is settled%s", r.ledger.View().Index(), r.whyUnsigned())
		case next.GetEntry() == nil:
			return next.ExportResponse, nil
		}
		if err := r.apply(next.reading); err != nil {
			return nil, err
		}
	}
}

func (r *replay) whyUnsigned() string {
	if r.unsigned == nil {
		return ""
	}
	return fmt.Sprintf(" (the keepers' shares make no valid challenge or seed: %v)", r.unsigned)
}
