package posts

import (
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/serve/admit"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// instantCore applies each command as it is submitted.
type instantCore struct {
	*ledgertest.Net
	submitted, reports int
	// takes is how long a command takes.
	takes time.Duration
}

func (*instantCore) LoggedBallot(uint64, [32]byte) (ledger.LoggedBallot, error) { return nil, nil }

func (c *instantCore) ReportBacklog() { c.reports++ }

func (c *instantCore) Submit(command ledger.Verified, done func(ledger.Result)) {
	c.submitted++
	time.Sleep(c.takes)
	done(c.Log(command.Command())[0])
}

func TestACopyIsNotLoggedIfItsPostWasAppliedWhileItWasVerified(t *testing.T) {
	core := &instantCore{Net: ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}})}
	s, h, before := New(Config{Network: core.Network, Core: core}), core.Hosts[0], core.View()
	command := h.ClaimCommand(h.Work(256, 256))
	verified, err := s.verifier.Verify(command)
	if err != nil {
		t.Fatal(err)
	}
	first, second := s.newPost(before, command), s.newPost(before, command)
	first.preview(before)
	second.preview(before)
	s.submit(first, verified, before, func() {})
	s.submit(second, verified, before, func() {})
	if core.submitted != 1 || !first.result.Changes || second.result.Changes {
		t.Errorf("%d were submitted, with the results %+v and %+v", core.submitted, first.result, second.result)
	}
}

func TestAPostIsQueuedByItsKindAndByWhoSignsIt(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1, 0}})
	s, known, newcomer := New(Config{Network: n.Network}), n.Hosts[0], n.Hosts[1]
	owner := n.NewOwner("acme", 1)
	for name, c := range map[string]struct {
		command *pb.Command
		want    admit.Class
	}{
		"a known host's claim":                {known.ClaimCommand(known.Work(256, 0)), admit.Known},
		"its ballot":                          {known.BallotCommand(new(pb.Ballot)), admit.Ballot},
		"a newcomer's claim":                  {newcomer.ClaimCommand(newcomer.Work(256, 0)), admit.Newcomer},
		"its ballot, in vain":                 {newcomer.BallotCommand(new(pb.Ballot)), admit.Newcomer},
		"an order":                            {&pb.Command{Kind: &pb.Command_Order{Order: new(pb.Order)}}, admit.Known},
		"an owner's order about a known host": {owner.Command(owner.Adoption(known, 0)), admit.Known},
		"one about a newcomer":                {owner.Command(owner.Adoption(newcomer, 0)), admit.Newcomer},
	} {
		if _, class := s.Classify(n.View(), c.command); class != c.want {
			t.Errorf("%s has class %d, not %d", name, class, c.want)
		}
	}
}

func TestOnlyAKnownHostsPostIsRefusedForWaitingTooLong(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1, 0}})
	s, all := New(Config{Network: n.Network}), &group{done: make(chan struct{})}
	all.left.Store(int64(len(n.Hosts)))
	var tickets []*admit.Ticket[*post]
	for _, h := range n.Hosts {
		p := s.newPost(n.View(), h.ClaimCommand(h.Work(256, 0)))
		p.group = all
		tickets = append(tickets, s.queue.Push(p, 1, p.class, admit.Source{}))
	}
	// The second time, the known host's post is no longer in the queue, as if a worker had taken it.
	for range 2 {
		s.refuseUntaken(tickets)
		known, newcomer := tickets[0].Item.result.Err, tickets[1].Item.result.Err
		if pb.ReasonOf(known) != pb.Reason_REASON_OVERLOADED || newcomer != nil || s.Waiting() != 1 || all.left.Load() != 1 {
			t.Errorf("the posts got %v and %v, and %d are unfinished", known, newcomer, all.left.Load())
		}
	}
}

func TestAKeeperReportsABacklogOnlyIfItHeldUpAKnownHostsSoundOpening(t *testing.T) {
	for name, c := range map[string]struct {
		host, junkBefore, soundBefore int
		waits, takes                  time.Duration
		forged                        bool
		reports                       int
	}{
		"a quick opening":               {takes: time.Second},
		"a slow log":                    {takes: 2 * time.Second, reports: 1},
		"a queue of sound posts":        {soundBefore: 1, junkBefore: 3, waits: 2 * time.Second, reports: 1},
		"a queue of junk":               {soundBefore: 1, junkBefore: 4, waits: 20 * time.Second},
		"a queue of junk and slow work": {junkBefore: 4, waits: time.Second, takes: time.Second, reports: 1},
		"a forged opening":              {forged: true, waits: 20 * time.Second},
		"a newcomer's":                  {host: 2, takes: 20 * time.Second},
	} {
		n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{256, 256, 0}})
		for _, h := range n.Hosts {
			h.Claim(256, 256)
		}
		n.Seal()
		opening := n.Hosts[c.host].OpeningCommand()
		if c.forged {
			opening.GetOpening().Signature[0]++
		}
		synctest.Test(t, func(t *testing.T) {
			core := &instantCore{Net: n}
			s := New(Config{Network: n.Network, Core: core, Submitted: func() {}})
			take := func(p *post) {
				p.group = &group{done: make(chan struct{})}
				s.take([]*admit.Ticket[*post]{{Item: p}})
			}
			p := s.newPost(n.View(), opening)
			for range c.junkBefore {
				take(s.newPost(n.View(), new(pb.Command)))
			}
			for range c.soundBefore {
				take(s.newPost(n.View(), n.Hosts[1].OpeningCommand()))
			}
			time.Sleep(c.waits)
			core.takes = c.takes
			take(p)
			if core.reports != c.reports {
				t.Errorf("%s gives %d reports", name, core.reports)
			}
		})
	}
}

func TestABallotThatCameTooLateIsNoReasonForABacklogUnlessManyPostsWait(t *testing.T) {
	for name, c := range map[string]struct {
		afterDeadline, beside int64
		reports               int
	}{
		"one that came in time":        {afterDeadline: -1000, reports: 1},
		"one that came late":           {afterDeadline: 1000, beside: 200},
		"one that came late in a rush": {afterDeadline: 1000, beside: 300, reports: 1},
	} {
		n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{256, 256}})
		for _, h := range n.Hosts {
			h.Claim(256, 256)
		}
		n.Seal()
		h, deadline := n.Hosts[0], n.Open().Summary().GetDeadline()
		h.Open()
		ballot := h.BallotCommand(h.Draft(protocol.FirstRound, n.Honest))
		n.RunTo(deadline + c.afterDeadline)
		synctest.Test(t, func(t *testing.T) {
			core := &instantCore{Net: n, takes: 3 * time.Second}
			s := New(Config{Network: n.Network, Core: core, Submitted: func() {}})
			p := s.newPost(n.View(), ballot)
			p.group = &group{done: make(chan struct{})}
			n.RunTo(deadline + 2000)
			s.flow.submitted.Add(c.beside)
			s.take([]*admit.Ticket[*post]{{Item: p}})
			if core.submitted != 1 || core.reports != c.reports {
				t.Errorf("%s is submitted %d times, and gives %d reports", name, core.submitted, core.reports)
			}
		})
	}
}
