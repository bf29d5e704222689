package promise

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// faultyKeeper returns the fault that names the run's faulty keeper, or nil.
func faultyKeeper(h *history.History) *history.Fault {
	for _, e := range h.Faults {
		if e.GetFault().GetFaultyKeeper() != 0 {
			return e.GetFault()
		}
	}
	return nil
}

// withoutWordOf returns a history that lacks what one keeper told the clients. It has no epochs, which each go through believed.
func withoutWordOf(keeper uint64, whole *history.History) *history.History {
	h := *whole
	h.Calls = slices.DeleteFunc(slices.Clone(h.Calls), func(c history.Exchange) bool { return c.GetKeeper() == keeper })
	h.Breaches = slices.DeleteFunc(slices.Clone(h.Breaches), func(e *history.Event) bool { return slices.Contains(e.GetBreach().GetOnWordOf(), keeper) })
	h.Epochs = nil
	return &h
}

// believed returns an epoch without what the faulty keeper told the clients, if there is one. Its receipts count as lost.
func (r *run) believed(e *history.Epoch) *history.Epoch {
	if r.faulty == nil {
		return e
	}
	keeper, epoch := r.faulty.GetFaultyKeeper(), *e
	epoch.Ballots, epoch.Observers = nil, nil
	epoch.Claims, epoch.Openings = unconfirmedFakes(keeper, r.History, e.Claims), unconfirmedFakes(keeper, r.History, e.Openings)
	for _, b := range e.Ballots {
		ballot := *b
		if b.Receipt.GetKeeper() == keeper {
			ballot.Receipt, ballot.Refusal = nil, pb.Reason_REASON_UNAVAILABLE
		}
		epoch.Ballots = append(epoch.Ballots, &ballot)
	}
	for _, o := range e.Observers {
		seen := *o
		// The stream stays, since it is one sequence whoever serves it.
		for _, reads := range []*[]*history.Event{&seen.VerdictReads, &seen.CommitteeReads, &seen.EpochReads, &seen.StatementReads, &seen.Readbacks} {
			*reads = slices.DeleteFunc(slices.Clone(*reads), func(read *history.Event) bool { return read.GetKeeper() == keeper })
		}
		epoch.Observers = append(epoch.Observers, &seen)
	}
	return &epoch
}

// unconfirmedFakes returns posts without one keeper's acknowledgements to fakes. Unlike hosts, those ask no second keeper.
func unconfirmedFakes(keeper uint64, h *history.History, posts []*history.Event) []*history.Event {
	posts = slices.Clone(posts)
	for i, e := range posts {
		if e.GetKeeper() == keeper && isFake(h.Roles[e.GetHost()], e.GetEpoch()) {
			posts[i] = proto.CloneOf(e)
			posts[i].Refusal = pb.Reason_REASON_UNAVAILABLE
		}
	}
	return posts
}

// oneFaultyKeeperHarmsNobody checks P11 in a run that names a faulty keeper. The other checkers leave out what that
// keeper said. This one judges what came of it: bonds, fakes, pay, the bank's payments, and who was halted or accused.
func oneFaultyKeeperHarmsNobody(r *run, result *Result) {
	if r.faulty == nil {
		return
	}
	for rec := range r.settled(result) {
		for _, key := range slices.Sorted(maps.Keys(rec.hosts)) {
			role, h := r.roles[key], rec.hosts[key]
			if role == nil {
				continue // P8 reports it
			}
			burnt, accepted := h.GetPayout().GetBurnt(), protocol.Accepted(protocol.FinalFact(h.GetClaim()).GetOutcome())
			result.expect(burnt == 0 || risksBond(role, rec.Number), "honest %s had %d burnt in epoch %d", role.GetName(), burnt, rec.Number)
			result.expect(!accepted || !isFake(role, rec.Number), "the fake claim of %s was accepted in epoch %d", role.GetName(), rec.Number)
		}
		checkPlacesAndPay(r, rec, result)
	}
	checkPayments(r, result)
	checkSoundKeepers(r, result)
}

// checkPayments requires the bank to have sent just what the sound keepers' record has debited.
func checkPayments(r *run, result *Result) {
	row := func(p *history.Paid) string {
		return fmt.Sprintf("%s under the order %q", r.label(p.GetHost()), p.GetOrder())
	}
	paid, debited := map[string]uint64{}, map[string]uint64{}
	for _, p := range r.Payments {
		paid[row(p)] += p.GetAmount()
		debited[row(p)] += 0
	}
	for _, d := range r.Debits {
		debited[row(d)] += d.GetAmount()
	}
	for _, row := range slices.Sorted(maps.Keys(debited)) {
		result.expect(paid[row] == debited[row], "the bank paid %d to %s, and the record debited %d", paid[row], row, debited[row])
	}
}

// checkSoundKeepers goes by each sound keeper's last status.
func checkSoundKeepers(r *run, result *Result) {
	last := map[uint64]history.Exchange{}
	for _, c := range r.Calls {
		if _, isStatus := c.Request.(*pb.GetStatusRequest); isStatus && c.GetAtUs() >= last[c.GetKeeper()].GetAtUs() {
			last[c.GetKeeper()] = c
		}
	}
	faulty, accusers := r.faulty.GetFaultyKeeper(), 0
	for _, keeper := range keeperIDs(r.Network.GetKeepers()) {
		if keeper == faulty {
			continue
		}
		if last[keeper].Event == nil {
			result.unproven("keeper %d was not asked for its status", keeper)
			continue
		}
		status, _ := last[keeper].Response.(*pb.GetStatusResponse)
		result.expect(status != nil, "sound keeper %d has halted", keeper)
		named := slices.Concat(status.GetSignedTwoHistories(), status.GetSignedUnsoundBatch())
		result.expect(!slices.ContainsFunc(named, func(id uint64) bool { return id != faulty }), "keeper %d accuses a sound keeper: %v", keeper, named)
		if slices.Contains(named, faulty) {
			accusers++
		}
	}
	const moreThanOneWord = 2
	result.expect(!r.faulty.GetLeavesEvidence() || accusers >= moreThanOneWord, "only %d keepers name keeper %d", accusers, faulty)
}
