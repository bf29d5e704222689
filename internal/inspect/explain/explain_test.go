package explain_test

import (
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/inspect/explain"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

const score = 256

func hostsOf(e ledger.Record) explain.Claimants {
	return func(claims []uint32) iter.Seq2[*pb.HostRecord, error] {
		return func(yield func(*pb.HostRecord, error) bool) {
			for _, claim := range claims {
				if position, _ := e.Claimant(claim); !yield(e.Host(position), nil) {
					return
				}
			}
		}
	}
}

// story returns all that is said of a host, with its first committee's names.
func story(t *testing.T, e ledger.Record, h *ledgertest.Host) string {
	t.Helper()
	summary, record := e.Summary(), h.In(e)
	var slots []*pb.Slot
	if c := record.GetClaim(); explain.Sat(c) {
		for i, row := range protocol.NewDraw(summary, protocol.FirstRound).Committee(e.Table(), int(c.GetIndex())) {
			key := e.Table().Row(int(row)).ID
			slots = append(slots, &pb.Slot{Key: key, Name: e.Name(key), Vote: uint32(c.GetFirstVotes()[i])})
		}
	}
	duties, err := explain.Duties(summary, record, hostsOf(e))
	if err != nil {
		t.Fatal(err)
	}
	return strings.Join(slices.Concat(explain.Claim(summary, record, slots, nil), duties, explain.Settlement(summary, record)), "\n")
}

func wantSaid(t *testing.T, e ledger.Record, h *ledgertest.Host, phrases ...string) {
	t.Helper()
	said := story(t, e, h)
	for _, phrase := range phrases {
		if !strings.Contains(said, phrase) {
			t.Errorf("of %s, %q is not said in:\n%s", h.Name, phrase, said)
		}
	}
}

func TestEachRoleIsToldWhatHappenedAndWhy(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{8000, 500, 500, 500, 0, 0, 0}})
	honest, backer, guesser, tardy, faker, slow, absent := n.Hosts[0], n.Hosts[1], n.Hosts[2], n.Hosts[3], n.Hosts[4], n.Hosts[5], n.Hosts[6]
	for _, h := range []*ledgertest.Host{honest, guesser, tardy, slow} {
		h.Claim(score, score)
	}
	absent.Claim(100*score, 0)
	faker.Claim(score, 16)
	n.Seal()
	n.Vote([]*ledgertest.Host{guesser}, protocol.FirstRound, ledgertest.Guessing)
	wantSaid(t, n.Open(), honest, "has not opened its samples yet", "voted before any opening", "no verdict yet", "not settled yet")
	for _, h := range []*ledgertest.Host{honest, guesser, tardy, faker} {
		h.Open()
	}
	wantSaid(t, n.Open(), honest, "keepers ran 0, and the first committee's votes cover 0 more", "until there is cover for samples 0 to 127")
	n.Rule()
	wantSaid(t, n.Open(), honest, "keepers ran 128", "Acceptance, 0s after the seed: accepted.", "no verdict yet")
	fake := faker.In(n.Open()).GetClaim().GetIndex()
	n.Vote([]*ledgertest.Host{backer}, protocol.FirstRound, n.Colluding)
	n.Vote([]*ledgertest.Host{honest}, protocol.FirstRound, n.Honest)
	late := tardy.Draft(protocol.FirstRound, n.Honest)
	n.RunTo(n.Open().Summary().GetMidpoint() + 1)
	slow.Open()
	n.RuleOn(vote.Spot())
	n.Call(slow.In(n.Open()).GetClaim().GetIndex())
	n.Vote([]*ledgertest.Host{honest, backer}, protocol.SecondRound, n.Honest)
	n.RunTo(n.Open().Summary().GetDeadline() + 1)
	tardy.Cast(late)
	e := n.Settle()

	wantSaid(t, e, faker, `1 validator voted valid: "host-1"`, `1 validator voted invalid: "host-0"`, "found sample 0 wrong",
		fmt.Sprintf("the host opened %x", faker.In(e).GetClaim().GetFinding().GetOpenedOutput()),
		"failed.", "sits on no committee", fmt.Sprintf("bond of %d was burnt", faker.In(e).GetClaim().GetBond()), "weight in epoch 2 is 0")
	wantSaid(t, e, honest, "passed.", "sat on 5 committees, and its vote counted on 5", "neither owed nor paid",
		"pace of 256 earns 2560 in full", "/ 5 = 2560", "in this one it was 8000")
	wantSaid(t, e, guesser, "no offence, but its slot is not paid", "It lost no bond", "It did 0 of the", "that it did not do cost it", "/ 5 = 2048")
	wantSaid(t, e, tardy, "counted on 0", "after the deadline", "late votes are among those done", "slots that were not done cost nothing")
	wantSaid(t, e, slow, "past the midpoint", "undecided. It was not opened by the midpoint", "for samples 2 to 127",
		"second committee's votes cover samples 2 to 127", "upheld by the second committee", "weight of 0 is still catching up with its pace, which cost it 512")
	wantSaid(t, e, absent, "did not open", "abandoned.", "fee of 25600", "a tenth of what its score would earn", "no offence", "lost no bond")
	if backer.In(e).GetPayout().GetOffence() != pb.Offence_OFFENCE_UNSPECIFIED {
		wantSaid(t, e, backer, fmt.Sprintf("valid over the wrong sample of claim %d", fake))
	}

	// The slots found from the seat alone are those that the settlement charged.
	said := regexp.MustCompile(`(?m)^.*(false claim|cost nothing).*$`).ReplaceAllString(story(t, e, tardy), "")
	if slots, owed := sum(said, `committee, (\d+) slot`), tardy.In(e).GetPayout().GetSlotsOwed(); slots != owed || owed == 0 {
		t.Errorf("its duties add up to %d slots, and it owed %d", slots, owed)
	}
	for _, h := range n.Hosts {
		if p := h.In(e).GetPayout(); p.GetReward()+sum(story(t, e, h), `cost it (\d+)`) != p.GetEarned() {
			t.Errorf("the shortfalls of %v do not add up: %s", p, story(t, e, h))
		}
	}
}

// sum adds up the numbers that a pattern captures.
func sum(text, pattern string) (total uint64) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		n, _ := strconv.ParseUint(match[1], 10, 64)
		total += n
	}
	return total
}

func TestBackingAFalseClaimIsTold(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, 0}})
	n.Hosts[1].Claim(score, 16)
	n.Seal()
	n.Hosts[1].Open()
	n.Rule()
	n.Vote(n.Hosts, protocol.FirstRound, n.Colluding)
	wantSaid(t, n.Settle(), n.Hosts[0], "valid over the wrong sample of claim 0")
}

func TestCoverIsTheLedgersAtEveryStep(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{score}, 20)})
	claimant := n.Hosts[0]
	claimant.Claim(score, score)
	n.Seal()
	claimant.Open()
	check := func() {
		t.Helper()
		got, want := explain.CoverOf(n.Open().Summary(), claimant.In(n.Open()).GetClaim()), n.Open().Cover(0, 1)
		if got.Open.Union(got.Wrong) != want.Uncovered || got.Wrong != want.Disputed {
			t.Fatalf("the cover is told as %+v, and is %+v", got, want)
		}
	}
	for i := range 15 {
		n.Vote(n.Hosts[i:i+1], protocol.FirstRound, n.Honest)
		check()
	}
	n.Log(n.Ruling(0, 1, vote.Only(7)))
	n.Log(&pb.Command{Kind: &pb.Command_Ruling{Ruling: &pb.Ruling{Epoch: 1, Keeper: 2, Clean: vote.Samples{}.Append(nil), Wrong: true, Sample: 7}}})
	for keeper := range uint64(3) {
		check()
		n.Log(n.Ruling(0, 3+keeper, vote.Only(7)))
	}
	n.Call(0)
	for i := range n.Hosts {
		n.Vote(n.Hosts[i:i+1], protocol.SecondRound, n.Honest)
		check()
	}
}

func TestSilenceIsToldAsARunByKeepers(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, score}})
	n.Hosts[0].Claim(score, score)
	n.Hosts[1].Claim(score, 0)
	n.Seal()
	n.Hosts[0].Open()
	n.Hosts[1].Open()
	e := n.Settle()
	wantSaid(t, e, n.Hosts[0], "128 did not vote", "keepers ran 128", "deadline passed without a decision", "upheld. Keepers re-ran")
	wantSaid(t, e, n.Hosts[1], "So the claim is false", "rejected. Keepers confirmed a wrong sample")
}

func TestAbsenceAGoodbyeAndANewcomerAreTold(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1, 1, 1, 0}})
	play := func(hosts ...*ledgertest.Host) ledger.Record {
		for _, h := range hosts {
			h.Claim(score, score)
		}
		n.Seal()
		for _, h := range hosts {
			h.Open()
		}
		return n.Settle()
	}
	wantSaid(t, play(n.Hosts[:3]...), n.Hosts[0], "its weight of 1 counts as 256")
	absent, leaver, newcomer := n.Hosts[1], n.Hosts[2], n.Hosts[3]
	leaver.Leave()
	e := play(n.Hosts[0], newcomer)
	wantSaid(t, e, absent, "paid nothing", "would have earned 2560 more", "(4 × 256 + 0) / 5 = 204", "weight in epoch 3 is 204")
	wantSaid(t, e, leaver, "said goodbye")
	wantSaid(t, e, newcomer, "10 × (4 × 256 + 0) / 5 = 2048", "(4 × 0 + 256) / 5 = 51")
}

func TestOldEpochsAndBackPayAreTold(t *testing.T) {
	passed := &pb.Fact{Outcome: pb.Outcome_OUTCOME_PASSED}
	claim := &pb.ClaimRecord{Score: score, OpenedAt: 1, FirstVotes: []byte{protocol.SlotValid, 78}, Verdict: passed, Rulings: []*pb.Ruling{
		{Keeper: 1, Scope: pb.Scope_SCOPE_SPOT}, {Keeper: 2, Scope: pb.Scope_SCOPE_SAMPLE, Sample: 77},
	}}
	for _, c := range []struct {
		rules  uint32
		payout *pb.Payout
		want   []string
	}{
		{0, &pb.Payout{Reward: 1280, SlotsOwed: 2, SlotsDone: 1}, []string{"spot-checked the first 8", "disputed sample 77", "score earned 2560", "was paid 1280"}},
		{2, &pb.Payout{Earned: 2560, Unpaid: 2560}, []string{"score earned 2560", "was paid 0", "Another 2560 was left unpaid"}},
		{2, &pb.Payout{Offence: pb.Offence_OFFENCE_FALSE_ACCUSATION, OffenceClaim: 4}, []string{"claim 4, which keepers ruled right"}},
		{3, &pb.Payout{Pace: score, Weight: score, Earned: 2560, Reward: 2560, BackPay: 99}, []string{"/ 5 = 2560", "also paid it 99"}},
	} {
		epoch := &pb.Epoch{Rules: c.rules, InheritedVotes: c.rules == protocol.Version3, Params: ledgertest.Params()}
		host := &pb.HostRecord{Claim: claim, Payout: c.payout}
		said := strings.Join(append(explain.Claim(epoch, host, nil, nil), explain.Settlement(epoch, host)...), "\n")
		for _, phrase := range c.want {
			if !strings.Contains(said, phrase) {
				t.Errorf("%q is not said in:\n%s", phrase, said)
			}
		}
	}
}

func TestNameStaysOnOneQuotedLine(t *testing.T) {
	said := explain.Claim(new(pb.Epoch), &pb.HostRecord{Name: "a\"\n\x1b[2J"}, nil, nil)[0]
	if !strings.Contains(said, `"a\"\n\x1b[2J"`) {
		t.Errorf("it says %q", said)
	}
}

func TestAnswersOutOfRangeAreAnError(t *testing.T) {
	for name, spoil := range map[string]func(*pb.Epoch, *pb.Seat){
		"no seal":           func(e *pb.Epoch, _ *pb.Seat) { e.Seal = nil },
		"too many claims":   func(e *pb.Epoch, _ *pb.Seat) { e.Seal.Claims = 1 << 31 },
		"too many slots":    func(e *pb.Epoch, _ *pb.Seat) { e.Params.EscalationSlots = 1 << 31 },
		"too much weight":   func(e *pb.Epoch, _ *pb.Seat) { e.Seal.TotalWeight = 1 << 63 },
		"seat past the end": func(_ *pb.Epoch, s *pb.Seat) { s.Offset = 1<<64 - 1 },
	} {
		epoch, seat := &pb.Epoch{Params: ledgertest.Params(), Seal: &pb.Seal{Claims: 1, TotalWeight: 10}}, &pb.Seat{Weight: 5}
		spoil(epoch, seat)
		if _, err := explain.Duties(epoch, &pb.HostRecord{Seat: seat}, hostsOf(nil)); err == nil {
			t.Errorf("%s is accepted", name)
		}
	}
}
