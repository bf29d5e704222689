package posts

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/serve/admit"
	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// slowDisk is a keeper that takes 3 s for each post, and logs its word.
type slowDisk struct{ *instantCore }

func (c slowDisk) ReportBacklog() {
	if word := c.View().WantedBacklog(1); word != nil {
		c.Log(&pb.Command{Kind: &pb.Command_Backlog{Backlog: word}})
	}
}

func (c slowDisk) post(t *testing.T, command *pb.Command, arrivesAt int64) {
	c.RunTo(arrivesAt)
	synctest.Test(t, func(*testing.T) {
		s := New(Config{Network: c.Network, Core: c, Submitted: func() {}})
		p := s.newPost(c.View(), command)
		p.group = &group{done: make(chan struct{})}
		c.RunTo(arrivesAt + c.takes.Milliseconds())
		s.take([]*admit.Ticket[*post]{{Item: p}})
	})
}

func TestKnownIssueOneSlowDiskHoldsAnEpoch(t *testing.T) {
	sealed := func(hosts int) (slowDisk, *pb.Epoch) {
		n := ledgertest.New(t, ledgertest.Config{
			Weights: slices.Repeat([]uint64{256}, hosts),
			Tune:    func(p *pb.Params) { p.ValidationMs, p.EscalationMs = 12_000, 12_000 },
		})
		for _, h := range n.Hosts {
			h.Claim(256, 256)
		}
		n.Seal()
		return slowDisk{&instantCore{Net: n, takes: 3 * time.Second}}, n.Open().Summary()
	}
	want := func(what string, c slowDisk, e *pb.Epoch) {
		late, window := c.Settle().Summary().GetSettledAt()-e.GetDeadline(), e.GetParams().GetEscalationMs()
		knownbug.Want(t, late <= window, "after %s the epoch settles %d ms past its deadline, with an escalation window of %d", what, late, window)
	}

	c, e := sealed(8)
	for i, h := range c.Hosts {
		c.post(t, h.OpeningCommand(), e.GetDeadline()+int64(i)*e.GetParams().GetValidationMs()/2)
	}
	want("late openings", c, e)

	c, e = sealed(2)
	h := c.Hosts[0]
	h.Open()
	c.post(t, h.BallotCommand(h.Draft(protocol.FirstRound, c.Honest)), e.GetDeadline()-1000)
	want("a timely ballot", c, e)
}
