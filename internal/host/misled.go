package host

import (
	"context"
	"encoding/hex"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/trust"
	"kestrelgrid.example/assay/vote"
)

// A host's account names the last epoch in which it backed a wrong sample. Each process reads that epoch once, whether or not it ran then,
// and tries its engines on the samples that keepers found wrong. So a bug that the trial missed misleads the host only once.

// learnIfMisled begins that, once in a run. The caller holds the host's lock.
func (t *epochRun) learnIfMisled(v *view) {
	misledIn := v.standing.GetAccount().GetMisledEpoch()
	if t.learns || misledIn <= t.host.learntFrom.Load() || !puzzle.IsModule(t.params().GetPuzzle()) {
		return
	}
	t.learns = true
	t.host.running.Go(func() {
		var units []puzzle.Unit
		// After a final refusal there are none.
		_ = t.retryAndReport(t.ctx, "find the sample that misled this host", func() (err error) {
			units, err = t.wrongSamplesIn(t.ctx, misledIn)
			return err
		})
		if p, err := t.host.loadPuzzle(t.ctx, t.params()); err == nil {
			t.host.runner.Doubt(t.ctx, p.(trust.Module), units)
		}
		if t.ctx.Err() == nil { // or else the next run does it
			t.host.learntFrom.Store(misledIn)
		}
	})
}

// wrongSamplesIn returns the units of the host's duties in a settled epoch that keepers found wrong, if that had the run's module.
func (t *epochRun) wrongSamplesIn(ctx context.Context, number uint64) (units []puzzle.Unit, _ error) {
	config := t.host.config
	own, err := config.API.GetHost(ctx, &pb.GetHostRequest{Epoch: number, Host: hex.EncodeToString(t.host.signer.Public())})
	if err != nil {
		return nil, err
	}
	settled, err := config.API.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: number})
	if err != nil {
		return nil, err
	}
	e := protocol.InClass(settled.GetEpoch(), own.GetHost().GetClass())
	if e.GetParams().GetPuzzle() != t.params().GetPuzzle() {
		return nil, nil
	}
	if err := config.Seals.checkSettled(config.Network, settled.GetEpoch()); err != nil {
		return nil, err
	}
	for _, round := range []uint32{protocol.FirstRound, protocol.SecondRound} {
		rules := vote.NewRound(e, round)
		if rules == nil || round == protocol.SecondRound && e.GetCounts().GetCalled() == 0 {
			continue
		}
		for duties := range slices.Chunk(listDuties(rules, e, own.GetHost().GetSeat()), protocol.MaxClaimants) {
			found, err := t.wrongSamplesOf(ctx, e, rules, duties)
			if err != nil {
				return nil, err
			}
			units = append(units, found...)
		}
	}
	return units, nil
}

func (t *epochRun) wrongSamplesOf(ctx context.Context, e *pb.Epoch, rules *vote.Round, duties []openDuty) (units []puzzle.Unit, _ error) {
	request := &pb.ListHostsRequest{Epoch: e.GetNumber()}
	for _, d := range duties {
		request.Claims = append(request.Claims, d.claim())
	}
	answer, err := t.host.config.API.ListHosts(ctx, request)
	for i, record := range answer.GetHosts()[:min(len(answer.GetHosts()), len(duties))] {
		key, score, finding := record.GetKey(), record.GetClaim().GetScore(), record.GetClaim().GetFinding()
		if len(key) == len(protocol.Key{}) && isScore(score) && wellFormed(finding) && duties[i].checks(rules, vote.Only(int(finding.GetSample()))) {
			job := puzzle.NewJob(t.host.config.Network, e.GetNumber(), e.GetChallenge(), key)
			units = append(units, puzzle.Unit{Job: job, Index: puzzle.Pick(e.GetSeal().GetId(), key, score)[finding.GetSample()]})
		}
	}
	return units, err
}
