package ledger_test

import (
	"slices"
	"testing"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	score  = 256
	first  = protocol.FirstRound
	second = protocol.SecondRound

	none      = pb.Outcome_OUTCOME_UNSPECIFIED
	passed    = pb.Outcome_OUTCOME_PASSED
	failed    = pb.Outcome_OUTCOME_FAILED
	undecided = pb.Outcome_OUTCOME_UNDECIDED
	upheld    = pb.Outcome_OUTCOME_UPHELD
	rejected  = pb.Outcome_OUTCOME_REJECTED
	abandoned = pb.Outcome_OUTCOME_ABANDONED

	counted = pb.Fate_FATE_COUNTED
)

var (
	valid   = ledgertest.Always(protocol.ChoiceValid)
	invalid = ledgertest.Always(protocol.Accuse(0))
)

// trial is a network with one claimant and 128 validators of equal weight, so
// that each holds exactly one slot of the first committee and four of the second.
type trial struct {
	*ledgertest.Net
	t          *testing.T
	epoch      *ledger.Epoch
	claimant   *ledgertest.Host
	validators []*ledgertest.Host
}

func newTrial(t *testing.T, c ledgertest.Config) *trial {
	t.Helper()
	c.Weights = append(slices.Repeat([]uint64{1000}, committee.Slots), 0)
	n := ledgertest.New(t, c)
	return &trial{Net: n, t: t, epoch: n.Open(), claimant: n.Hosts[committee.Slots], validators: n.Hosts[:committee.Slots]}
}

// sealedTrial returns a trial whose claim, with `done` of its units real, is sealed but unopened.
func sealedTrial(t *testing.T, done uint64) *trial {
	t.Helper()
	tr := newTrial(t, ledgertest.Config{})
	accept(t, tr.claimant.Claim(score, done))
	tr.Seal()
	return tr
}

// openTrial returns a trial whose claim is opened and spot-checked.
func openTrial(t *testing.T, done uint64) *trial {
	t.Helper()
	tr := sealedTrial(t, done)
	accept(t, tr.claimant.Open())
	tr.Rule()
	return tr
}

func (tr *trial) claim() *pb.ClaimRecord { return tr.claimant.In(tr.epoch).GetClaim() }

func (tr *trial) want(verdict, resolution pb.Outcome) {
	tr.t.Helper()
	if c := tr.claim(); c.GetVerdict().GetOutcome() != verdict || c.GetResolution().GetOutcome() != resolution {
		tr.t.Fatalf("verdict {%v} and resolution {%v}, want %v and %v", c.GetVerdict(), c.GetResolution(), verdict, resolution)
	}
}

func (tr *trial) wantOffence(offence pb.Offence, hosts ...*ledgertest.Host) {
	tr.t.Helper()
	for _, h := range hosts {
		p := h.In(tr.epoch).GetPayout()
		punished := offence != pb.Offence_OFFENCE_UNSPECIFIED
		if p.GetOffence() != offence || (p.GetBurnt() > 0) != punished || punished && p.GetReward() > 0 {
			tr.t.Fatalf("%s has payout {%v}, want %v", h.Name, p, offence)
		}
	}
}

func (tr *trial) pastMidpoint() { tr.RunTo(tr.epoch.Summary().GetMidpoint() + 1) }

func (tr *trial) pastDeadline() { tr.RunTo(tr.epoch.Summary().GetDeadline() + 1) }

func accept(t *testing.T, r ledger.Result) {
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
