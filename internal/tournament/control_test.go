package tournament_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/odds"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

const fakesAnEpoch = 10_000

// lottery is a network in which a cartel posts fakes, and opens those whose committee it holds.
//
// Each slot of a committee is drawn from its own 128th of the weight line, so a
// cartel that fills some of those stretches and misses others wins less often
// than the binomial odds say. Here it has its exact share of every stretch,
// which is the best that it can do, and for which those odds are exact.
type lottery struct {
	*ledgertest.Net
	t *testing.T
	// cartel has the validators in even rows of the table.
	cartel, fakes []*ledgertest.Host
	tree          *puzzle.Tree
}

func newLottery(t *testing.T, share float64) *lottery {
	const validators = 2 * committee.Slots
	weights := append(slices.Repeat([]uint64{1}, validators), make([]uint64, fakesAnEpoch)...)
	l := &lottery{t: t, tree: puzzle.NewTree(make([]byte, ledgertest.Params().GetMinScore()*puzzle.OutputSize))}
	l.Net = ledgertest.New(t, ledgertest.Config{Weights: weights})
	rows := slices.SortedFunc(slices.Values(l.Hosts[:validators]), func(a, b *ledgertest.Host) int {
		return bytes.Compare(a.Public(), b.Public())
	})
	for pair := range slices.Chunk(rows, 2) {
		l.cartel = append(l.cartel, pair[0])
	}
	l.fakes = l.Hosts[validators:]

	own := uint64(share*1000 + 0.5)
	next := own
	for _, a := range l.Genesis.GetAccounts() {
		if a.GetWeight() > 0 {
			a.Weight, next = next, 1000-next
		}
	}
	return l
}

// play runs the first epoch of a network, and returns how many fakes the cartel opened and how many were paid.
func (l *lottery) play(name string) (opened, paid int) {
	l.Start(name)
	e := l.Open()
	// Signing millions of claims would take most of the time, and the rules never read a signature.
	claims, challenge, root := make([]*pb.Command, len(l.fakes)), e.Summary().GetChallenge(), l.tree.Root()
	for i, h := range l.fakes {
		claim := &pb.Claim{Epoch: 1, Challenge: challenge, Host: h.Public(), Score: l.tree.Score(), Root: root}
		claims[i] = &pb.Command{Kind: &pb.Command_Claim{Claim: claim}}
	}
	l.Log(claims...)
	l.Seal()

	lucky := l.lucky()
	for _, h := range lucky {
		h.Tree = l.tree
		if r := h.Open(); r.Err != nil {
			l.t.Fatal(r.Err)
		}
	}
	if len(lucky) > 0 {
		l.Vote(l.cartel, protocol.FirstRound, ledgertest.Always(protocol.ChoiceValid))
	}
	l.Settle()
	for _, h := range lucky {
		record := h.In(e)
		passed := record.GetClaim().GetVerdict().GetOutcome() == pb.Outcome_OUTCOME_PASSED
		if passed || record.GetPayout().GetEarned() > 0 {
			paid++
		}
	}
	return len(lucky), paid
}

// lucky returns the fakes on whose committees the cartel holds a quorum.
func (l *lottery) lucky() (hosts []*ledgertest.Host) {
	held := make([]int, len(l.fakes))
	for _, h := range l.cartel {
		for _, duty := range h.Duties(protocol.FirstRound) {
			held[duty.Claim] += int(duty.Slots)
		}
	}
	for claim, slots := range held {
		if slots >= committee.Quorum(committee.Slots) {
			position, _ := l.Open().Claimant(uint32(claim))
			name := l.Open().Host(position).GetName()
			fake := slices.IndexFunc(l.fakes, func(h *ledgertest.Host) bool { return h.Name == name })
			hosts = append(hosts, l.fakes[fake])
		}
	}
	return hosts
}

// removeVeto makes a keeper's ruling clean, whatever it found.
func removeVeto(r *pb.Ruling) { r.Wrong, r.RightOutput, r.OpenedOutput = false, nil, nil }

func TestWithoutTheVetoFakesWinAtTheBinomialOddsAndWithItNever(t *testing.T) {
	// The quick run needs a majority of the weight to see enough wins in a few epochs.
	tried, epochs := sized([]float64{0.499, 0.56}, shares), sized(4, 1000)
	rows := table(t, "| share | fakes | binomial odds give | won without the veto | won with it |", len(tried))
	for i, share := range tried {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			t.Parallel()
			l := newLottery(t, share)
			var without, with int
			for epoch := range epochs {
				l.OnRuling = removeVeto
				opened, paid := l.play(fmt.Sprint(epoch))
				if without += paid; opened == 0 {
					continue
				}
				l.OnRuling = nil
				again, paid := l.play(fmt.Sprint(epoch))
				if with += paid; again != opened {
					t.Fatalf("the same seed gave the cartel %d committees, then %d", opened, again)
				}
			}
			expected := odds.Capture(committee.Slots, share) * float64(epochs*fakesAnEpoch)
			wantCount(t, "fakes that won without the veto", without, expected)
			if with > 0 {
				t.Errorf("%d fakes won with the veto", with)
			}
			rows[i] = fmt.Sprintf("| %v | %d | %.3g | %d | %d |", share, epochs*fakesAnEpoch, expected, without, with)
		})
	}
}
