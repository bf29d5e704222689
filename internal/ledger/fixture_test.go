package ledger_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

const (
	score  = 256
	first  = protocol.FirstRound
	second = protocol.SecondRound

	none      = pb.Outcome_OUTCOME_UNSPECIFIED
	accepted  = pb.Outcome_OUTCOME_ACCEPTED
	passed    = pb.Outcome_OUTCOME_PASSED
	failed    = pb.Outcome_OUTCOME_FAILED
	undecided = pb.Outcome_OUTCOME_UNDECIDED
	upheld    = pb.Outcome_OUTCOME_UPHELD
	rejected  = pb.Outcome_OUTCOME_REJECTED
	abandoned = pb.Outcome_OUTCOME_ABANDONED

	counted   = pb.Fate_FATE_COUNTED
	noOffence = pb.Offence_OFFENCE_UNSPECIFIED
)

// trial is a network with one claimant and 128 validators of equal weight, so
// that each holds exactly one slot of the first committee and four of the second.
type trial struct {
	*ledgertest.Net
	t          *testing.T
	number     uint64
	claimant   *ledgertest.Host
	validators []*ledgertest.Host
}

func newTrial(t *testing.T, c ledgertest.Config) *trial {
	t.Helper()
	c.Weights = append(slices.Repeat([]uint64{1000}, committee.Slots), 0)
	n := ledgertest.New(t, c)
	return &trial{Net: n, t: t, number: 1, claimant: n.Hosts[committee.Slots], validators: n.Hosts[:committee.Slots]}
}

// sealedTrial returns a trial whose claim, with `done` of its units real, is sealed but unopened.
func sealedTrial(t *testing.T, done uint64) *trial {
	t.Helper()
	return newTrial(t, ledgertest.Config{}).seal(done)
}

// seal has the claim made and sealed. It orders the validators by position, so validators[p] checks samples p to p+8.
func (tr *trial) seal(done uint64) *trial {
	tr.t.Helper()
	accept(tr.t, tr.claimant.Claim(score, done))
	tr.Seal()
	ordered := make([]*ledgertest.Host, committee.Slots)
	for _, v := range tr.validators {
		ordered[tr.Round(first).Position(v.Places(first)[0].Slot)] = v
	}
	tr.validators = ordered
	return tr
}

// openWith logs an opening in which just the given samples are wrong. Apply checks no proof, so the test can choose them.
func (tr *trial) openWith(wrong ...int) *trial {
	cmd := tr.claimant.OpeningCommand()
	for _, sample := range wrong {
		cmd.GetOpening().Outputs[sample*puzzle.ShortSize]++
	}
	accept(tr.t, tr.Log(cmd)[0])
	return tr
}

// paddedTrial returns a trial whose claim is opened and spot-checked, and has one wrong sample.
func paddedTrial(t *testing.T, wrong int) *trial {
	t.Helper()
	tr := sealedTrial(t, score).openWith(wrong)
	tr.RuleOn(vote.Spot())
	return tr
}

// openTrial returns a trial whose claim is opened and spot-checked.
func openTrial(t *testing.T, done uint64) *trial {
	t.Helper()
	tr := sealedTrial(t, done)
	accept(t, tr.claimant.Open())
	tr.RuleOn(vote.Spot())
	return tr
}

// epoch returns the epoch of the trial, as it is now.
func (tr *trial) epoch() ledger.Record { return recordOf(tr.Net, tr.number) }

// recordOf returns the open epoch or the one before it.
func recordOf(n *ledgertest.Net, number uint64) ledger.Record {
	if n.Open().Number() == number {
		return n.Open()
	}
	return n.Settled
}

// ballot returns a host's ballot on all its slots that check a sample, whether or not a keeper would give it the brief.
func (tr *trial) ballot(h *ledgertest.Host, round uint32, outputs *vote.Outputs) *pb.Ballot {
	var votes []vote.Vote
	for _, p := range h.Places(round) {
		if !tr.Round(round).Checks(p.Slot, tr.Open().Brief(0, round).Listed).Empty() {
			votes = append(votes, h.VoteOn(round, p, outputs))
		}
	}
	return h.BallotOf(round, votes...)
}

// cast has each host cast that ballot, and wants its votes to count.
func (tr *trial) cast(hosts []*ledgertest.Host, round uint32, outputs *vote.Outputs) {
	tr.t.Helper()
	for _, h := range hosts {
		if b := tr.ballot(h, round, outputs); len(b.GetVotes()) > 0 {
			wantFates(tr.t, h.Cast(b), slices.Repeat([]pb.Fate{counted}, len(b.GetVotes())/vote.Size)...)
		}
	}
}

// right, opened and guessed are the outputs behind an honest, a colluding and a lazy validator's votes.
func (tr *trial) right() *vote.Outputs { return tr.Right(0) }

func (tr *trial) opened() *vote.Outputs {
	_, outputs := tr.Open().Opened(0)
	return outputs
}

var guessed = &vote.Outputs{1}

// rule logs what a keeper says of some samples, whatever the truth, and reports whether that counted.
func (tr *trial) rule(keeper uint64, clean vote.Samples, wrong ...uint32) bool {
	tr.t.Helper()
	r := &pb.Ruling{Epoch: tr.number, Keeper: keeper, Clean: clean.Append(nil)}
	for _, sample := range wrong {
		r.Wrong, r.Sample = true, sample
	}
	result := tr.Log(&pb.Command{Kind: &pb.Command_Ruling{Ruling: r}})[0]
	accept(tr.t, result)
	return result.Changes
}

// cover has two keepers find some samples right, whatever the truth.
func (tr *trial) cover(samples vote.Samples) {
	tr.t.Helper()
	tr.rule(1, samples)
	tr.rule(2, samples)
}

func (tr *trial) uncovered() vote.Samples { return tr.Open().Cover(0, 1).Uncovered }

// span returns the samples from one to another, both included.
func span(from, to int) (samples vote.Samples) {
	for sample := from; sample <= to; sample++ {
		samples = samples.Union(vote.Only(sample))
	}
	return samples
}

// wantFacts wants the outcomes of all the claim's facts so far.
func (tr *trial) wantFacts(want ...pb.Outcome) {
	tr.t.Helper()
	var got []pb.Outcome
	for _, f := range tr.epoch().Facts() {
		if f.GetOutcome() != pb.Outcome_OUTCOME_SETTLED {
			got = append(got, f.GetOutcome())
		}
	}
	if !slices.Equal(got, want) {
		tr.t.Fatalf("facts %v, want %v", got, want)
	}
}

// wantSlots wants each of some hosts to have owed and done so many slots.
func (tr *trial) wantSlots(owed, done uint64, hosts ...*ledgertest.Host) {
	tr.t.Helper()
	for _, h := range hosts {
		p := h.In(tr.epoch()).GetPayout()
		equal(tr.t, h.Name+"'s slots owed and done", [2]uint64{p.GetSlotsOwed(), p.GetSlotsDone()}, [2]uint64{owed, done})
	}
}

func (tr *trial) claim() *pb.ClaimRecord { return tr.claimant.In(tr.epoch()).GetClaim() }

func (tr *trial) want(verdict, resolution pb.Outcome) {
	tr.t.Helper()
	if c := tr.claim(); c.GetVerdict().GetOutcome() != verdict || c.GetResolution().GetOutcome() != resolution {
		tr.t.Fatalf("verdict {%v} and resolution {%v}, want %v and %v", c.GetVerdict(), c.GetResolution(), verdict, resolution)
	}
}

func (tr *trial) wantOffence(offence pb.Offence, hosts ...*ledgertest.Host) {
	tr.t.Helper()
	for _, h := range hosts {
		p := h.In(tr.epoch()).GetPayout()
		punished := offence != noOffence
		if p.GetOffence() != offence || (p.GetBurnt() > 0) != punished || punished && p.GetReward() > 0 {
			tr.t.Fatalf("%s has payout {%v}, want %v", h.Name, p, offence)
		}
	}
}

func (tr *trial) pastMidpoint() { tr.RunTo(tr.epoch().Summary().GetMidpoint() + 1) }

func (tr *trial) pastDeadline() { tr.RunTo(tr.epoch().Summary().GetDeadline() + 1) }

// playHonestly has hosts claim the usual score and open their claims, and keepers run the first samples.
func playHonestly(t *testing.T, n *ledgertest.Net, hosts []*ledgertest.Host) {
	t.Helper()
	for _, h := range hosts {
		accept(t, h.Claim(score, score))
	}
	n.Seal()
	for _, h := range hosts {
		accept(t, h.Open())
	}
	n.RuleOn(vote.Spot())
}

// changeRoster leaves those of keepers 1 to 5 that stay. They join one at a time, and then the others leave.
func changeRoster(n *ledgertest.Net, stays func(*pb.Keeper) bool) (ordered ledger.Result) {
	all := ledgertest.Roster(1, 5)
	wanted := slices.DeleteFunc(all.GetKeepers(), func(k *pb.Keeper) bool { return !stays(k) })
	for done := false; !done && ordered.Err == nil; {
		keepers, generation := slices.Clone(n.Open().Roster().GetKeepers()), n.Open().Roster().GetGeneration()+1
		joining, leaving := protocol.KeepersNotIn(wanted, keepers), protocol.KeepersNotIn(keepers, wanted)
		if len(joining) > 0 {
			keepers = append(keepers, joining[0])
			slices.SortFunc(keepers, func(a, b *pb.Keeper) int { return cmp.Compare(a.GetId(), b.GetId()) })
		} else if len(leaving) > 0 {
			keepers = protocol.KeepersNotIn(keepers, leaving[:1])
		}
		r := &pb.Roster{Generation: generation, Keepers: keepers, Commits: all.GetCommits()[:protocol.Majority(len(keepers))]}
		ordered = n.Order(&pb.Order{Id: fmt.Sprint("roster-", generation), Roster: r})
		if len(joining) > 0 {
			join(n, joining[0].GetId(), generation)
		}
		done = len(joining)+len(leaving) <= 1
	}
	return ordered
}

func accept(t testing.TB, r ledger.Result) {
	t.Helper()
	if r.Err != nil {
		t.Fatalf("refused: %v", r.Err)
	}
}

func wantRefusal(t *testing.T, r ledger.Result, reason pb.Reason) {
	t.Helper()
	if pb.ReasonOf(r.Err) != reason || r.Changes {
		t.Fatalf("got %v (%v), want %v", pb.ReasonOf(r.Err), r.Err, reason)
	}
}

func wantFates(t *testing.T, r ledger.Result, fates ...pb.Fate) {
	t.Helper()
	accept(t, r)
	if !slices.Equal(r.Receipt.GetFates(), fates) {
		t.Fatalf("fates %v, want %v", r.Receipt.GetFates(), fates)
	}
}

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}
