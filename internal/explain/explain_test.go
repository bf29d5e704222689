package explain_test

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/explain"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const score = 256

func hostsOf(e *ledger.Epoch) explain.Claimants {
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
func story(t *testing.T, e *ledger.Epoch, h *ledgertest.Host) string {
	t.Helper()
	summary, record := e.Summary(), h.In(e)
	var slots []*pb.Slot
	if c := record.GetClaim(); len(c.GetFirstVotes()) > 0 {
		for i, row := range protocol.NewDraw(summary.GetSeal(), summary.GetParams(), protocol.FirstRound).Committee(e.Table(), int(c.GetIndex())) {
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

func wantSaid(t *testing.T, e *ledger.Epoch, h *ledgertest.Host, phrases ...string) {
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
	honest, backer, accuser, tardy, faker, slow, absent := n.Hosts[0], n.Hosts[1], n.Hosts[2], n.Hosts[3], n.Hosts[4], n.Hosts[5], n.Hosts[6]
	for _, h := range []*ledgertest.Host{honest, backer, tardy, slow, absent} {
		h.Claim(score, score)
	}
	faker.Claim(score, 0)
	n.Seal()
	wantSaid(t, n.Open(), honest, "has not opened its samples yet", "no verdict yet", "not settled yet")
	for _, h := range []*ledgertest.Host{honest, backer, tardy, faker} {
		h.Open()
	}
	n.Vote([]*ledgertest.Host{backer}, protocol.FirstRound, ledgertest.Always(protocol.ChoiceValid))
	n.Vote([]*ledgertest.Host{accuser}, protocol.FirstRound, ledgertest.Always(protocol.Accuse(77)))
	n.Vote([]*ledgertest.Host{honest}, protocol.FirstRound, n.Honest)
	late := tardy.Draft(protocol.FirstRound, n.Honest)
	n.RunTo(n.Open().Summary().GetMidpoint() + 1)
	slow.Open()
	n.Rule()
	n.Vote([]*ledgertest.Host{honest}, protocol.SecondRound, n.Honest)
	n.RunTo(n.Open().Summary().GetDeadline() + 1)
	tardy.Cast(late)
	e := n.Settle()

	fake := faker.In(e).GetClaim()
	wrong := fake.GetRulings()[0]
	wantSaid(t, e, faker, `1 validator voted valid: "host-1"`, `1 validator voted invalid, naming sample 0: "host-0"`, `1 validator did not vote: "host-3"`,
		fmt.Sprintf("opened %x, and the right output is %x", wrong.GetOpenedOutput(), wrong.GetRightOutput()),
		"failed.", "sits on no committee", fmt.Sprintf("bond of %d was burnt", fake.GetBond()), "weight in epoch 2 is 0")
	wantSaid(t, e, honest, "spot-checked", "passed.", "sat on 5 committees, and its vote counted on 5",
		"score earned 2560", "was paid 2560", "weight in epoch 2 is 256; in this one it was 8000")
	wantSaid(t, e, backer, "this vote is an offence", fmt.Sprintf("voted valid on claim %d, which keepers ruled false", fake.GetIndex()))
	wantSaid(t, e, accuser, "has no claim", "naming sample 77", "which keepers ruled right")
	// Only its first accusation is ruled on, as that voids the rest.
	accused := slices.IndexFunc(n.Hosts, func(h *ledgertest.Host) bool {
		return h != accuser && h.In(e).GetClaim().GetIndex() == accuser.In(e).GetPayout().GetOffenceClaim()
	})
	wantSaid(t, e, n.Hosts[accused], "disputed sample 77 and found it right")
	wantSaid(t, e, tardy, "counted on 0", "after the deadline", "Silence on a second committee costs nothing", "score earned 2560", "was paid 0")
	wantSaid(t, e, slow, "past the midpoint", "undecided. It was not opened by the midpoint", "second committee has 512 slots, of which 342", "upheld by the second committee")
	wantSaid(t, e, absent, "did not open", "abandoned.", "no offence", "lost no bond")

	// The slots found from the seat alone are those that the settlement charged.
	var slots uint64
	for line := range strings.Lines(story(t, e, tardy)) {
		var held uint64
		if _, rest, found := strings.Cut(line, ", first committee, "); found {
			_, _ = fmt.Sscan(rest, &held)
		}
		slots += held
	}
	if owed := tardy.In(e).GetPayout().GetSlotsOwed(); slots != owed || owed == 0 {
		t.Errorf("its duties add up to %d slots, and it owed %d", slots, owed)
	}
}

func TestSilenceIsToldAsARerunByKeepers(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, score}})
	n.Hosts[0].Claim(score, score)
	n.Hosts[1].Claim(score, 0)
	n.Seal()
	n.Hosts[0].Open()
	n.Hosts[1].Open()
	e := n.Settle()
	wantSaid(t, e, n.Hosts[0], "128 did not vote", "deadline passed without a decision", "No second committee sat", "re-ran all 128 samples", "upheld. A keeper re-ran")
	wantSaid(t, e, n.Hosts[1], "So the claim is false", "rejected. Keepers confirmed a wrong sample")
}

func TestABlendAGoodbyeAndUnpaidRewardAreTold(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, score, score, 0}})
	play := func(hosts ...*ledgertest.Host) *ledger.Epoch {
		for _, h := range hosts {
			h.Claim(score, score)
		}
		n.Seal()
		for _, h := range hosts {
			h.Open()
		}
		return n.Settle()
	}
	play(n.Hosts[:3]...)
	absent, leaver, newcomer := n.Hosts[1], n.Hosts[2], n.Hosts[3]
	leaver.Leave()
	e := play(n.Hosts[0], newcomer)
	wantSaid(t, e, absent, "weight in epoch 3 is 204", "backed only 256 of a weight of 512")
	wantSaid(t, e, leaver, "said goodbye")
	wantSaid(t, e, newcomer, "score earned 2560", "was paid 0", "Another 2560 is unpaid")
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
		if _, err := explain.Duties(epoch, &pb.HostRecord{Seat: seat}, hostsOf(new(ledger.Epoch))); err == nil {
			t.Errorf("%s is accepted", name)
		}
	}
}
