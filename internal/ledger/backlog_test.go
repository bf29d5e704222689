package ledger_test

import (
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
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

// takeEachSecond logs some openings each second, which leaves no gap in the log. It returns how many counted.
func takeEachSecond(n *ledgertest.Net, queue []*pb.Command, aSecond int) (taken int) {
	for some := range slices.Chunk(queue, aSecond) {
		n.RunTo(n.Now + 1000)
		for _, result := range n.Log(some...) {
			if result.Err == nil {
				taken++
			}
		}
	}
	return taken
}

func TestKeepersThatAreTooSlowForMostOfTheWeightCostNoHostAnything(t *testing.T) {
	n, queue := sealedQueue(t, 120)
	equal(t, "openings taken", takeEachSecond(n, queue, 1), len(queue))
	e := n.Settle()
	for _, h := range n.Hosts {
		equal(t, h.Name+"'s reward", h.In(e).GetPayout().GetReward(), full)
	}
}

func TestNoClaimIsAbandonedWhileKeepersTakeOver125OpeningsASecond(t *testing.T) {
	n, queue := sealedQueue(t, 1000)
	n.Log(queue[:400]...)
	n.RunTo(n.Open().Summary().GetDeadline() + window/2 - 3000)
	equal(t, "openings taken", takeEachSecond(n, queue[400:], 126), 600)
}

func TestHalfTheWeightGainsNoTimeAndNoPayByOpeningSlowly(t *testing.T) {
	n, queue := sealedQueue(t, 240)
	n.Log(queue[:120]...)
	takeEachSecond(n, queue[120:], 1)
	s := recordOf(n, 1).Summary()
	if s.GetCounts().GetAbandoned() == 0 || s.GetDutiesExcused() || s.GetSettledAt() > s.GetSecondDeadline()+1000 {
		t.Errorf("the epoch is {%v}", s)
	}
}

// Here something else has kept all hosts away until the midpoint, and a cartel then opens each claim as late as it may.
func TestACongestedEpochEndsHoweverItsClaimsAreOpened(t *testing.T) {
	n, queue := sealedQueue(t, 12)
	abandonAt := n.Open().Summary().GetDeadline() + window/2
	n.RunTo(abandonAt - 1000)
	for _, opening := range queue[1:] {
		accept(t, n.Post(opening))
		n.RunTo(n.Now + 19_000)
	}
	s := n.Settle().Summary()
	if late := s.GetSettledAt() - abandonAt; s.GetCounts().GetAbandoned() != 1 || late > 4*window {
		t.Errorf("it settled %d ms late: {%v}", late, s)
	}
}

// report logs keeper 1's word that posts wait for it, if the record has a use for that.
func report(n *ledgertest.Net) {
	if word := n.View().WantedBacklog(1); word != nil {
		n.Log(&pb.Command{Kind: &pb.Command_Backlog{Backlog: word}})
	}
}

// Without the keeper's words, this is the log of the cartel that opens slowly.
func TestKeepersThatSlowDownAndSaySoAbandonNobody(t *testing.T) {
	n, queue := sealedQueue(t, 240)
	n.Log(queue[:120]...)
	for some := range slices.Chunk(queue[120:], 2) {
		report(n)
		equal(t, "openings taken", takeEachSecond(n, some, 1), len(some))
	}
	s := n.Settle().Summary()
	if s.GetCounts().GetAbandoned() > 0 || s.GetDutiesExcused() {
		t.Errorf("the epoch is {%v}", s)
	}
}

func TestAKeepersWordPutsOffAbandonmentOnlySoFar(t *testing.T) {
	for name, c := range map[string]struct {
		word *pb.Backlog
		late int64
	}{
		"a keeper's":      {&pb.Backlog{Epoch: 1, Keeper: 1}, 4 * window},
		"a stranger's":    {&pb.Backlog{Epoch: 1, Keeper: 99}, 0},
		"another epoch's": {&pb.Backlog{Epoch: 2, Keeper: 1}, 0},
	} {
		n, queue := sealedQueue(t, 2)
		n.Log(queue[0])
		for range 10 * window / 1000 {
			if n.Open().Summary().GetCounts().GetAbandoned() > 0 || n.Open().Number() > 1 {
				break
			}
			n.Log(&pb.Command{Kind: &pb.Command_Backlog{Backlog: c.word}})
			n.RunTo(n.Now + 1000)
		}
		e := recordOf(n, 1)
		equal(t, name+" delay", n.Hosts[1].In(e).GetClaim().GetResolution().GetStamp()-e.Summary().GetSecondDeadline(), c.late)
	}
}

func TestALateVoteInABacklogNeverCountsAndCostsNoPayIfItIsValid(t *testing.T) {
	for _, backlog := range []bool{false, true} {
		n, queue := sealedQueue(t, 4)
		n.Log(queue...)
		n.Rule()
		timely, delayed, lazy, silent := n.Hosts[0], n.Hosts[1], n.Hosts[2], n.Hosts[3]
		n.Vote(n.Hosts[:1], first, n.Honest)
		deadline := n.Open().Summary().GetDeadline()
		if n.RunTo(deadline - 1000); backlog {
			report(n)
		}
		// One ballot for each vote fills the validator's record of refusals.
		var late []*pb.Command
		for _, v := range delayed.Votes(first, n.Honest) {
			late = append(late, delayed.BallotCommand(delayed.BallotOf(first, v)))
		}
		guesses := lazy.Votes(first, n.Honest)
		for i := range guesses {
			guesses[i].Tag[0]++
		}
		late = append(late, lazy.BallotCommand(lazy.BallotOf(first, guesses...)), lazy.BallotCommand(lazy.Draft(first, n.Honest)))
		n.RunTo(deadline + 20_000)
		equal(t, "the settlement waits", n.Open().Number() == 1, backlog)
		for _, ballot := range late {
			if result := n.Post(ballot); backlog {
				wantFates(t, result, slices.Repeat([]pb.Fate{pb.Fate_FATE_LATE}, len(ballot.GetBallot().GetVotes())/vote.Size)...)
			}
		}
		n.RunTo(deadline + 30_000)
		e := recordOf(n, 1)
		equal(t, "slots voted", e.Summary().GetCounts().GetSlotsVoted(), timely.In(e).GetPayout().GetSlotsDone())
		for h, paid := range map[*ledgertest.Host]bool{timely: true, delayed: backlog, lazy: false, silent: false} {
			equal(t, h.Name+" is paid in full", h.In(e).GetPayout().GetReward() == full, paid)
		}
	}
}

// A keeper learns that it has held a ballot up only once that is logged.
func TestTheLateVotesThatCauseAKeepersWordCostNoPay(t *testing.T) {
	for _, backlog := range []bool{false, true} {
		n, queue := sealedQueue(t, 3)
		n.Log(queue[:2]...) // the third keeps the epoch open
		n.Rule()
		late := n.Hosts[0].BallotCommand(n.Hosts[0].Draft(first, n.Honest))
		n.RunTo(n.Open().Summary().GetDeadline() + 1000)
		if accept(t, n.Post(late)); backlog {
			report(n)
		}
		equal(t, "it is paid in full", n.Hosts[0].In(n.Settle()).GetPayout().GetReward() == full, backlog)
	}
}

func TestALateBallotIsExcusedAfterRefusalsHaveFilledTheRecord(t *testing.T) {
	for _, backlog := range []bool{false, true} {
		n, queue := sealedQueue(t, 3)
		n.Log(queue[:2]...) // the third keeps the epoch open
		n.Rule()
		h := n.Hosts[0]
		votes := h.Votes(first, n.Honest)
		n.RunTo(n.Open().Summary().GetDeadline() + 1000)
		indexOf := func(from, to int) uint64 {
			result := h.Cast(h.BallotOf(first, votes[from:to]...))
			accept(t, result)
			return result.Receipt.GetIndex()
		}
		last := len(votes) - 1
		for to := last; to > last-5; to-- {
			indexOf(0, to)
		}
		equal(t, "a ballot of slots that were late already is logged", indexOf(1, last) != 0, false)
		index := indexOf(last, last+1)
		equal(t, "a ballot of another slot is logged", index != 0, true)
		if backlog {
			report(n)
		}
		equal(t, "the index of its repeat", indexOf(last, last+1), index)
		equal(t, "it is paid in full", h.In(n.Settle()).GetPayout().GetReward() == full, backlog)
	}
}
