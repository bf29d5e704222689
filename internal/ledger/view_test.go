package ledger_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/court"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// answers returns all that a View tells anyone about the open epoch.
func answers(v *ledger.View, hosts []*ledgertest.Host) (all []proto.Message) {
	all = append(all, v.Summary(), v.Before(), v.Roster(), v.NextParams())
	for _, f := range v.Facts() {
		all = append(all, f)
	}
	for position := range v.Hosts() {
		all = append(all, v.Host(position))
	}
	claims := make([]uint32, v.Summary().GetSeal().GetClaims())
	for i := range claims {
		claims[i] = uint32(i)
	}
	for _, h := range hosts {
		all = append(all, v.Account(h.Name), v.Standing(h.Public()))
		for _, round := range []uint32{first, second} {
			briefs, _ := v.Briefs(&pb.GetBriefsRequest{Round: round, Validator: h.Public(), Claims: claims})
			all = append(all, briefs)
		}
	}
	progress, _ := v.Progress()
	return append(all, progress)
}

func TestNoAnswerHoldsAnOutputButAFalseClaimsWrongSample(t *testing.T) {
	const wrong = 60
	tr := sealedTrial(t, score).openWith(wrong, wrong+1)
	wantShown := func(want vote.Samples) {
		t.Helper()
		var text []byte
		for _, m := range answers(tr.Open(), []*ledgertest.Host{tr.claimant, tr.validators[0]}) {
			text, _ = proto.MarshalOptions{}.MarshalAppend(text, m)
		}
		var shown vote.Samples
		for sample := range puzzle.Samples {
			if bytes.Contains(text, tr.opened().At(sample)) || bytes.Contains(text, tr.right().At(sample)) {
				shown = shown.Union(vote.Only(sample))
			}
		}
		equal(t, "samples whose outputs are shown", shown, want)
	}
	tr.cast(tr.validators[100:], first, tr.right())
	tr.Call(0)
	tr.Log(tr.Ruling(0, 1, vote.All()))
	wantShown(vote.Samples{})
	tr.Rule()
	wantShown(vote.Only(wrong))
}

func TestAReceiptDoesNotSayWhetherAVoteIsValid(t *testing.T) {
	tr := openTrial(t, score)
	honest, lazy := tr.validators[0], tr.validators[1]
	results := tr.Log(honest.BallotCommand(tr.ballot(honest, first, tr.right())), lazy.BallotCommand(tr.ballot(lazy, first, guessed)))
	results[1].Receipt.BallotHash = results[0].Receipt.GetBallotHash()
	if !proto.Equal(results[0].Receipt, results[1].Receipt) {
		t.Errorf("got %+v", results)
	}
}

// The race detector does most of this test's work.
func TestViewsCanBeReadBesideApply(t *testing.T) {
	testmode.Full(t)
	for _, seed := range []uint64{1, 2, 9} {
		c := newChaos(t, protocol.Version, seed)
		for range 3 {
			c.playEpoch()
		}
		l, err := ledger.New(c.Network, c.Genesis, ledgertest.Combine)
		accept(t, ledger.Result{Err: err})
		var readers sync.WaitGroup
		views := make(chan *ledger.View)
		for range 2 {
			readers.Go(func() {
				for v := range views {
					readView(t, c, v)
				}
			})
		}
		for i, entry := range c.entries {
			if i%8 == 0 {
				views <- l.View()
			}
			if _, err := l.ApplyRead(c.ReadBy(l.View(), entry)); err != nil {
				t.Error(err)
				break
			}
		}
		close(views)
		readers.Wait()
	}
}

// readView asks a View everything, and wants each fact that it shows to be one of its own, with the votes that it rests on.
func readView(t *testing.T, c *chaos, v *ledger.View) {
	summary := proto.CloneOf(v.Summary())
	answers(v, c.Hosts[:4])
	for _, entry := range c.entries[v.Index():min(int(v.Index())+8, len(c.entries))] {
		for _, cmd := range entry.GetBatch().GetCommands() {
			v.Preview(cmd)
		}
	}
	for claim := range summary.GetSeal().GetClaims() {
		if v.Cover(claim, 1).OpenedAt != 0 {
			_, outputs := v.Opened(claim)
			vote.Differ(outputs, guessed, vote.All())
		}
		position, _ := v.Claimant(claim)
		record := v.Host(position).GetClaim()
		valid, _ := protocol.CountSlots(record.GetFirstVotes())
		for _, f := range []*pb.Fact{record.GetAcceptance(), record.GetVerdict()} {
			if f != nil && (!slices.Contains(v.Facts(), f) || valid < int(f.GetValidSlots())) {
				t.Errorf("the View of entry %d shows {%v}", v.Index(), record)
			}
		}
	}
	if !proto.Equal(summary, v.Summary()) {
		t.Errorf("the summary of entry %d has changed", v.Index())
	}
}

func TestWhenEachKindOfClaimIsBriefed(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, score, 0, 0, 0}})
	n.Stalled = true
	const regular, absent, newcomer, slow, fake = 0, 1, 2, 3, 4
	for i, h := range n.Hosts {
		accept(t, h.Claim(score, uint64(min(fake-i, 1))*score))
	}
	n.Seal()
	index := func(host int) uint32 { return n.Hosts[host].In(n.Open()).GetClaim().GetIndex() }
	want := func(when string, needs ...court.Need) {
		t.Helper()
		for host, need := range needs {
			equal(t, fmt.Sprint("need of claim ", host, " ", when), n.Open().Need(index(host), first), need)
			a, err := n.Open().Briefs(&pb.GetBriefsRequest{Round: first, Claims: []uint32{index(host)}})
			accept(t, ledger.Result{Err: err})
			equal(t, "brief, unopened, finding and done", [4]bool{len(a.GetBriefs()) > 0, len(a.GetUnopened()) > 0, len(a.GetFindings()) > 0, len(a.GetDone()) > 0},
				[4]bool{need != court.NeedWait && need != court.NeedNothing, need == court.NeedEarlyVotes, need == court.NeedZeroVotes, need == court.NeedNothing})
		}
	}
	const early, wait, votes, zero, nothing = court.NeedEarlyVotes, court.NeedWait, court.NeedVotes, court.NeedZeroVotes, court.NeedNothing
	want("at the seed", early, early, wait, wait, wait)
	for _, host := range []int{regular, newcomer, slow, fake} {
		accept(t, n.Hosts[host].Open())
	}
	want("once opened", votes, early, wait, wait, wait)
	for keeper := uint64(1); keeper <= 2; keeper++ {
		n.Log(n.Ruling(index(newcomer), keeper, vote.Spot()), n.Ruling(index(fake), keeper, vote.Spot()))
	}
	want("once keepers have run its first samples", votes, early, votes, wait, zero)
	n.RunTo(n.Now + window/16)
	want("if keepers are slow", votes, early, votes, votes, zero)
	n.RunTo(n.Open().Summary().GetMidpoint() + 1)
	want("after the midpoint", votes, nothing, votes, votes, zero)
	equal(t, "need of an unopened claim's second committee", n.Open().Need(index(absent), second), wait)
	n.RunTo(n.Open().Summary().GetDeadline() + 1)
	want("after the deadline", votes, nothing, votes, votes, nothing)
	n.RunTo(n.Open().Summary().GetSecondDeadline() + 1)
	want("after the second deadline", nothing, nothing, nothing, nothing, nothing)
}

func TestAKnownHostThatMissedTheLastEpochIsNotBriefedBeforeItOpens(t *testing.T) {
	m := steadyMarket(t, 2)
	m.play(m.Hosts[:1])
	accept(t, m.Hosts[1].Claim(score, score))
	m.Seal()
	equal(t, "known claims", m.Open().Summary().GetSeal().GetKnownClaims(), 1)
	equal(t, "need", m.Open().Need(0, first), court.NeedWait)
}

func TestBriefsTellAValidatorWhatItHasVotedOn(t *testing.T) {
	tr := openTrial(t, score)
	tr.cast(tr.validators[:1], first, tr.right())
	ask := func(h *ledgertest.Host, claim uint32) (*pb.GetBriefsResponse, error) {
		return tr.Open().Briefs(&pb.GetBriefsRequest{Round: first, Validator: h.Public(), Claims: []uint32{claim}})
	}
	for i, done := range []int{1, 0} {
		a, _ := ask(tr.validators[i], 0)
		equal(t, "done and briefed", [2]int{len(a.GetDone()), len(a.GetBriefs()) / vote.BriefSize(first)}, [2]int{done, 1 - done})
	}
	for _, claim := range []uint32{1, math.MaxUint32} {
		_, err := ask(tr.validators[0], claim)
		equal(t, "refusal of an index past the end", pb.ReasonOf(err), pb.Reason_REASON_MALFORMED)
	}
}
