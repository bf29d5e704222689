package posts

import (
	"slices"
	"testing"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// slowCore keeps what is submitted under way until commit.
type slowCore struct {
	instantCore
	t        *testing.T
	intake   *Intake
	commands []*pb.Command
	done     []func(ledger.Result)
	// votes counts those of all submitted ballots.
	votes int
}

// sealedWith returns a keeper of an epoch in which the first host has claimed, and not yet opened.
func sealedWith(t *testing.T, weights ...uint64) *slowCore {
	c := &slowCore{instantCore: instantCore{Net: ledgertest.New(t, ledgertest.Config{Weights: weights})}, t: t}
	c.intake = New(Config{Network: c.Network, Core: c})
	c.Hosts[0].Claim(256, 256)
	c.Seal()
	return c
}

func (c *slowCore) SubmitInSteps(command ledger.Verified, _ func(), done func(ledger.Result)) {
	c.commands, c.done = append(c.commands, command.Command()), append(c.done, done)
	c.votes += len(command.Command().GetBallot().GetVotes()) / vote.Size
}

func (c *slowCore) post(command *pb.Command) *post {
	view := c.View()
	p := c.intake.newPost(view, command)
	c.intake.preview(p, view)
	verified, err := view.Verifier().Verify(command)
	if err != nil {
		c.t.Fatal(err)
	}
	if p.result.NeedsEntry() {
		c.intake.submit(p, verified, view, nil, func() {})
	}
	return p
}

func (c *slowCore) cast(h *ledgertest.Host, votes ...vote.Vote) *post {
	return c.post(h.BallotCommand(h.BallotOf(protocol.FirstRound, votes...)))
}

func (c *slowCore) commit() { c.end(c.Log(c.commands...)) }

func (c *slowCore) end(results []ledger.Result) {
	for i, done := range c.done {
		done(results[i])
	}
	c.commands, c.done = nil, nil
}

// junk returns votes on claims that do not exist.
func junk(from, votes int) (all []vote.Vote) {
	for i := range votes {
		all = append(all, vote.Vote{Place: committee.Place{Claim: uint32(1 + from + i)}})
	}
	return all
}

func TestUselessBallotsThatComeTogetherAreNotLogged(t *testing.T) {
	c := sealedWith(t, 1000, 1)
	c.Hosts[0].Open()
	for i := range ballotsPerKey {
		if p := c.cast(c.Hosts[1], junk(i, protocol.MaxVotes)...); pb.ReasonOf(p.result.Err) != pb.Reason_REASON_LIMIT {
			t.Errorf("ballot %d gets %v", i, p.result.Err)
		}
	}
	if len(c.commands) > 0 {
		t.Errorf("%d ballots were logged", len(c.commands))
	}
}

// Each real vote reaches the log first by another keeper, so the ledger holds nothing against the key for this keeper's padded copies.
func TestWhatAKeeperLogsForAKeyFollowsItsSlots(t *testing.T) {
	c := sealedWith(t, 1)
	h := c.Hosts[0]
	h.Open()
	votes := h.Votes(protocol.FirstRound, c.Honest)
	h.Cast(h.BallotOf(protocol.FirstRound, junk(0, 100)...))
	for _, real := range votes[1:] {
		for i := range ballotsPerKey {
			c.cast(h, append([]vote.Vote{real}, junk(i, 20)...)...)
		}
		h.Cast(h.BallotOf(protocol.FirstRound, real))
		c.commit()
	}
	if c.votes == 0 || c.votes > 3*len(votes) {
		t.Errorf("for %d slots, it has logged %d votes", len(votes), c.votes)
	}
	last := c.cast(h, votes[0])
	c.commit()
	if fates := last.result.Receipt.GetFates(); !slices.Equal(fates, []pb.Fate{pb.Fate_FATE_COUNTED}) {
		t.Errorf("its last real vote gets %+v", last.result)
	}
}

func TestAKeyPastItsAllowanceHasOneBallotUnderWay(t *testing.T) {
	c := sealedWith(t, 1)
	h := c.Hosts[0]
	h.Open()
	votes := h.Votes(protocol.FirstRound, c.Honest)
	for i := range ballotsPerKey {
		c.cast(h, votes[i:]...)
	}
	if c.votes > 3*len(votes) {
		t.Errorf("for %d slots, it has logged %d votes", len(votes), c.votes)
	}
}

func TestAnHonestValidatorHasManyBallotsUnderWayHoweverOftenTheyAreGivenUp(t *testing.T) {
	c := sealedWith(t, 1)
	h := c.Hosts[0]
	h.Open()
	votes := h.Votes(protocol.FirstRound, c.Honest)
	noLeader := pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "the keeper has no leader")
	overRation := pb.Refuse(pb.Reason_REASON_OVERLOADED, "the keeper has used up its ration of the log")
	for try, givenUp := range slices.Repeat([]error{noLeader, overRation}, 5) {
		for some := range slices.Chunk(votes, len(votes)/ballotsPerKey) {
			c.cast(h, some...)
		}
		if len(c.commands) != ballotsPerKey {
			t.Fatalf("at try %d, %d ballots are under way", try, len(c.commands))
		}
		c.end(slices.Repeat([]ledger.Result{{Err: givenUp}}, ballotsPerKey))
	}
}

func TestCopiesThatComeTogetherAreLoggedOnceAndAllAnswered(t *testing.T) {
	c := sealedWith(t, 1)
	h := c.Hosts[0]
	send := func(command *pb.Command) {
		var posts []*post
		for range postsPerKey {
			posts = append(posts, c.post(command))
		}
		if len(c.commands) != 1 {
			t.Errorf("%d copies were logged", len(c.commands))
		}
		c.commit()
		for i, p := range posts {
			hasReceipt := p.result.Receipt.GetIndex() > 0
			if p.result.Err != nil || p.result.Changes != (i == 0) || hasReceipt != (command.GetBallot() != nil) {
				t.Errorf("copy %d gets %+v", i, p.result)
			}
		}
	}
	send(h.OpeningCommand())
	send(h.BallotCommand(h.Draft(protocol.FirstRound, c.Honest)))
}
