package sim

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/promise"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

var behaviours = map[manner]scenario.Behaviour{tardy: scenario.Slow, rogue: scenario.Rogue, silent: scenario.Silent, fake: scenario.Fake, mover: scenario.Move}

func (w *world) trueTime() time.Time { return time.UnixMilli(startMs).Add(w.now) }

func (w *world) record(events ...*history.Event) { w.recorded = append(w.recorded, events...) }

// history returns all that has been recorded, behind what the checkers must know of the run.
func (w *world) history() history.File {
	events := []*history.Event{
		{Kind: &history.Event_Start{Start: &history.Start{
			Process: "sim", Network: w.network, Epochs: max(w.operator.goal, 1), Hosts: uint32(len(w.hosts)),
			Terms: &history.Terms{PostsMissing: true, Simulated: true},
		}}},
		{AtUs: time.UnixMilli(startMs).UnixMicro(), Kind: &history.Event_Fault{Fault: &history.Fault{What: "only keepers fail", KeepsPlaces: true}}},
	}
	for i, h := range w.hosts {
		role := &history.Role{Key: h.public(), Name: h.name, Behaviour: string(behaviours[h.manner])}
		if len(h.rested) > 0 {
			role.Behaviour, role.Epochs = string(scenario.Offline), h.rested
		}
		events = append(events, &history.Event{Host: uint32(i), Kind: &history.Event_Role{Role: role}})
	}
	return history.File{Name: "sim", Events: append(events, w.recorded...)}
}

// judge returns a violation for each promise that a history does not show to be kept.
func (w *world) judge(file history.File) error {
	h, err := history.Merge([]history.File{file})
	if err != nil {
		return err
	}
	var violations []error
	for _, result := range promise.Check(h) {
		w.counts["judged under "+result.Promise] += result.Checked
		if result.Violations > 0 {
			violations = append(violations, &Violation{result.Promise, w.now, result.Details[0]})
		}
	}
	return errors.Join(violations...)
}

func (w *world) recordCall(keeper uint64, request, response proto.Message) {
	call, err := history.NewCall(client.Attempt{Keeper: keeper, Request: request, Response: response, Start: w.trueTime(), End: w.trueTime()})
	if err != nil {
		panic(err) // the messages have no text that could be malformed
	}
	w.record(call)
}

func (w *world) recordFact(keeper, cursor uint64, fact *pb.Fact) {
	w.recordCall(keeper, &pb.StreamFactsRequest{Cursor: cursor}, fact)
}

// recordAnswer records a host's post, if a keeper has confirmed it.
func (w *world) recordAnswer(keeper uint64, command *pb.Command, result ledger.Result) {
	switch {
	case result.Err != nil:
	case command.GetClaim() != nil:
		w.recordCall(keeper, &pb.PostClaimRequest{Claim: command.GetClaim()}, new(pb.PostClaimResponse))
	case command.GetOpening() != nil:
		w.recordCall(keeper, &pb.PostOpeningRequest{Opening: command.GetOpening()}, new(pb.PostOpeningResponse))
	case command.GetBallot() != nil:
		w.recordCall(keeper, &pb.PostBallotRequest{Ballot: command.GetBallot()}, &pb.PostBallotResponse{Receipt: result.Receipt})
	}
	for _, fate := range result.Receipt.GetFates() {
		if fate == pb.Fate_FATE_COUNTED {
			w.counts["vote acknowledged"]++
		}
	}
}

// recordSettled records an epoch as the true log gives it, which every keeper's copy must equal, and its right outputs.
func (w *world) recordSettled(e ledger.Record) {
	hosts := make([]*pb.HostRecord, e.Hosts())
	for i := range hosts {
		hosts[i] = e.Host(i)
		claim := hosts[i].GetClaim()
		if claim == nil {
			continue
		}
		w.counts[claim.GetVerdict().GetOutcome().String()]++
		if claim.GetVerdict().GetBasis() == pb.Basis_BASIS_SMALL_CLASS {
			w.counts["claim in a small class"]++
		}
		if len(claim.GetSecondVotes()) > 0 {
			w.counts["second committee"]++
		}
		outputs := w.sealedEpoch(e).rightOutputs(vote.Brief{Claim: claim.GetIndex(), Host: protocol.Key(e.Key(i)), Score: claim.GetScore()})
		right := &history.RightOutputs{Claimant: e.Key(i), Outputs: outputs[:]}
		w.record(&history.Event{Epoch: e.Number(), Kind: &history.Event_RightOutputs{RightOutputs: right}})
	}
	w.recordReadback(0, e.Number(), w.parts.OfHosts(e.Summary(), hosts))
}

func (w *world) recordReadback(keeper, epoch uint64, readback *history.Readback) {
	w.record(&history.Event{Epoch: epoch, Keeper: keeper, Kind: &history.Event_Readback{Readback: readback}})
}
