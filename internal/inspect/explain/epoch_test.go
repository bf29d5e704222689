package explain_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/inspect/explain"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func wantSaidOfEpoch(t *testing.T, e ledger.Record, phrases ...string) string {
	t.Helper()
	x, err := explain.Epoch(e.Summary(), func(yield func(*pb.HostRecord, error) bool) {
		for position := range e.Hosts() {
			if !yield(e.Host(position), nil) {
				return
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	said := strings.Join(slices.Concat(x.Waits, x.Losses), "\n")
	for _, phrase := range phrases {
		if !strings.Contains(said, phrase) {
			t.Errorf("%q is not said in:\n%s", phrase, said)
		}
	}
	return said
}

func TestAnEpochTellsWhatItWaitedForAndWhoLostPay(t *testing.T) {
	const weight = 4 * score
	n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{weight}, 16)})
	absent, unopened, silent, short := n.Hosts[0], n.Hosts[1], n.Hosts[2], n.Hosts[3]
	for _, h := range n.Hosts[1:] {
		units := uint64(weight)
		if h == short {
			units /= 2
		}
		h.Claim(units, units)
	}
	wantSaidOfEpoch(t, n.Open(), "waits for its seal", "not settled yet")
	n.Seal()
	for _, h := range n.Hosts[2:] {
		h.Open()
	}
	n.Rule()
	n.Vote(n.Hosts[3:], protocol.FirstRound, n.Honest)
	e := n.Settle()
	// A host that does all earns 10,240, a fifth of it for votes. The short claim scales each weight to 987 units.
	wantSaid(t, e, absent, "would have earned 9870 more")
	wantSaid(t, e, short, "would have earned 4750 more")
	lost := func(h *ledgertest.Host, amount int, cause string) string {
		return fmt.Sprintf("1 host %s, and lost %d. The most was %d, by %q.", cause, amount, amount, h.Name)
	}
	said := wantSaidOfEpoch(t, e, "lacks the openings of 1 of 15 claims", "lacks timely votes for", "It settled",
		lost(absent, 9870, "had no claim in the snapshot"), lost(unopened, 9870, "left a claim unopened"),
		lost(silent, 2048, "left votes undone"), lost(short, 4750, "had less pace than weight"), "12 hosts had less weight than pace", "and lost 888. The most was 74")
	wantSaid(t, e, n.Hosts[4], "catching up with its pace, which cost it 74")
	if strings.Count(said, "and lost") != 5 {
		t.Errorf("others lost pay too:\n%s", said)
	}
}

func TestAnEpochCountsWhatAFadedWeightCosts(t *testing.T) {
	const weight = 4 * score
	n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{weight}, 16)})
	back := n.Hosts[0]
	var e ledger.Record
	for _, running := range [][]*ledgertest.Host{n.Hosts, n.Hosts[1:], n.Hosts[1:], n.Hosts} {
		for _, h := range running {
			h.Claim(weight, weight)
		}
		n.Seal()
		for _, h := range running {
			h.Open()
		}
		n.Rule()
		n.Vote(running, protocol.FirstRound, n.Honest)
		e = n.Settle()
	}
	// Two epochs leave it 655 of its 1,024 units of weight, and a fifth of the pay goes by those.
	wantSaid(t, e, back, "catching up with its pace, which cost it 738")
	wantSaidOfEpoch(t, e, "1 host had less weight than pace, as after joining or an absence, and lost 738.")
}
