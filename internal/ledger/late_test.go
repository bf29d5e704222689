package ledger_test

import (
	"runtime"
	"slices"
	"testing"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// sealedQueue returns a network of equal hosts whose claims are sealed, and their openings.
func sealedQueue(t *testing.T, hosts int) (*ledgertest.Net, []*pb.Command) {
	t.Helper()
	n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{score}, hosts)})
	for _, h := range n.Hosts {
		accept(t, h.Claim(score, score))
	}
	n.Seal()
	var queue []*pb.Command
	for _, h := range n.Hosts {
		queue = append(queue, h.OpeningCommand())
	}
	return n, queue
}

// votingNet returns a network of equal hosts whose claims keepers have accepted, and on which nobody has voted.
func votingNet(t *testing.T, hosts int) *ledgertest.Net {
	t.Helper()
	n, queue := sealedQueue(t, hosts)
	n.Log(queue...)
	n.RuleOn(vote.All())
	return n
}

func ballotOf(h *ledgertest.Host, voter ledgertest.Voter) *pb.Command {
	return h.BallotCommand(h.Draft(first, voter))
}

func wantPaidInFull(t *testing.T, e ledger.Record, want bool, hosts ...*ledgertest.Host) {
	t.Helper()
	for _, h := range hosts {
		equal(t, h.Name+" is paid in full", h.In(e).GetPayout().GetReward() == full, want)
	}
}

func TestALateVoteNeverCountsAndIsPaidIfItIsValid(t *testing.T) {
	n := votingNet(t, 16)
	delayed, lazy, silent, timely := n.Hosts[0], n.Hosts[1], n.Hosts[2], n.Hosts[3:]
	n.Vote(timely, first, n.Honest)
	voted := n.Open().Summary().GetCounts().GetSlotsVoted()
	n.RunTo(n.Open().Summary().GetDeadline() + window/2 - 1000)
	// One ballot for each vote fills the validator's record of refusals.
	for _, v := range delayed.Votes(first, n.Honest) {
		wantFates(t, delayed.Cast(delayed.BallotOf(first, v)), pb.Fate_FATE_LATE)
	}
	equal(t, "votes that it is still asked for", len(delayed.Votes(first, n.Honest)), 0)
	accept(t, n.Post(ballotOf(lazy, ledgertest.Guessing)))

	e := n.Settle()
	equal(t, "slots voted", e.Summary().GetCounts().GetSlotsVoted(), voted)
	equal(t, "the wait for the missing votes", e.Summary().GetSettledAt(), e.Summary().GetSecondDeadline()+1)
	wantPaidInFull(t, e, true, append(timely, delayed)...)
	for _, h := range []*ledgertest.Host{lazy, silent} {
		equal(t, h.Name+"'s reward", h.In(e).GetPayout().GetReward(), full*4/5)
	}
}

func TestAnEpochSettlesAsSoonAsItsLastLateVoteIsIn(t *testing.T) {
	n := votingNet(t, 8)
	n.Vote(n.Hosts[1:], first, n.Honest)
	n.RunTo(n.Open().Summary().GetDeadline() + 5000)
	equal(t, "the open epoch", n.Open().Number(), 1)
	accept(t, n.Post(ballotOf(n.Hosts[0], n.Honest)))
	equal(t, "the open epoch", n.Open().Number(), 2)
	wantPaidInFull(t, n.Settled, true, n.Hosts...)
}

func TestLatenessThatLeavesAClaimUndecidedIsPaidOnlyIfAKeeperHeldTheVote(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	const prompt, behind = 1, 5
	for keeper, paid := range map[uint64]bool{prompt: false, behind: true} {
		n := votingNet(t, 2)
		n.Vote(n.Hosts[1:], first, n.Honest)
		n.RunTo(n.Open().Summary().GetMidpoint() + 1)
		n.Now = n.Open().Summary().GetDeadline()
		beat(n, 0, 1, 2, 3, 4)
		n.Now++
		accept(t, n.LogAs(keeper, ballotOf(n.Hosts[0], n.Honest))[0])
		if !paid {
			n.Settle()
		}
		equal(t, "undecided claims", n.Settled.Summary().GetCounts().GetUndecided(), 2)
		wantPaidInFull(t, n.Settled, paid, n.Hosts[0])
	}
}

func TestABallotThatALeavingKeeperHeldIsPaid(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Keepers: 3, Weights: []uint64{score}})
	playHonestly(t, n, n.Hosts)
	next := ledgertest.Roster(2, 4)
	next.Keepers, next.Commits = next.GetKeepers()[1:], next.GetCommits()[1:]
	accept(t, n.Order(&pb.Order{Id: "replace", Roster: next}))
	held := ballotOf(n.Hosts[0], n.Honest)
	join(n, 4, 2)
	n.RunTo(n.Open().Summary().GetDeadline() + 1000)
	accept(t, n.LogAs(1, held)[0])
	wantPaidInFull(t, n.Settled, true, n.Hosts[0])
}

func TestALateBallotIsLoggedOnlyForANewValidVoteOnceRefusalsHaveFilledTheRecord(t *testing.T) {
	n := votingNet(t, 3)
	h := n.Hosts[0]
	votes := h.Votes(first, n.Honest)
	n.RunTo(n.Open().Summary().GetDeadline() + 1000)
	indexOf := func(votes ...vote.Vote) uint64 {
		result := h.Cast(h.BallotOf(first, votes...))
		accept(t, result)
		return result.Receipt.GetIndex()
	}
	last := len(votes) - 1
	indexOf(votes[:last]...)
	guess := votes[last]
	guess.Tag[0]++
	before := n.Open().Index()
	indexOf(votes[1:last]...)
	indexOf(guess)
	equal(t, "the log after repeats and a guess", n.Open().Index(), before)
	equal(t, "the index of a new valid vote", indexOf(votes[last]), before+1)
	equal(t, "the index of its repeat", indexOf(votes[last]), before+1)
	wantPaidInFull(t, n.Settle(), true, h)
}

func heap() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestALateVoteTakesFewBytes(t *testing.T) {
	testmode.Full(t)
	const hosts, mostBytes = 1000, 16
	n, queue := sealedQueue(t, hosts)
	n.Stalled = true
	n.Log(queue...)
	var ballots []*pb.Command
	for _, h := range n.Hosts {
		ballots = append(ballots, ballotOf(h, n.Colluding))
	}
	n.RunTo(n.Open().Summary().GetDeadline() + 1000)
	before := heap()
	for entry := range slices.Chunk(ballots, 150) {
		n.Log(entry...)
	}
	bytes := float64(heap()-before) / (hosts * committee.Slots)
	t.Logf("a late vote holds %.1f bytes", bytes)
	equal(t, "that is within the bound", bytes <= mostBytes, true)
	runtime.KeepAlive([]any{n, ballots, queue})
}

func TestAHeldBallotIsPaidThoughItsCopyCameFirst(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	const prompt, behind = 1, 5
	n := votingNet(t, 3)
	n.Vote(n.Hosts[2:], first, n.Honest)
	n.RunTo(n.Open().Summary().GetMidpoint() + 1)
	n.Now = n.Open().Summary().GetDeadline()
	beat(n, 0, 1, 2, 3, 4)
	n.Now++
	held, late := ballotOf(n.Hosts[0], n.Honest), ballotOf(n.Hosts[1], n.Honest)
	accept(t, n.LogAs(prompt, held, late)[0])
	equal(t, "a prompt keeper logs a copy", n.Open().PreviewAt(prompt, held).Changes, false)
	equal(t, "its holder does", n.Open().PreviewAt(behind, held).Changes, true)
	accept(t, n.LogAs(behind, held)[0])
	equal(t, "it does so twice", n.Open().PreviewAt(behind, held).Changes, false)
	n.Settle()
	wantPaidInFull(t, n.Settled, true, n.Hosts[0])
	wantPaidInFull(t, n.Settled, false, n.Hosts[1])
}
