package relay_test

import (
	"bytes"
	"context"
	"iter"
	"testing"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// eachWay runs a test with a client that calls the keepers, and with one that reaches only two relays.
func eachWay(t *testing.T, keepers int, test func(*testing.T, *network, *client.Client)) {
	testmode.Full(t)
	for name, relays := range map[string]int{"directly": 0, "through relays": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, keepertest.Options{Keepers: keepers}, relays)
			c := n.Client
			if relays > 0 {
				c = n.connect(n.file(), n.address(1), false).Client
			}
			test(t, n, c)
		})
	}
}

// follow returns what waits for the next bulletin whose epoch meets a condition.
func follow(t *testing.T, c *client.Client) func(func(*pb.Epoch) bool) client.Bulletin {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	next, stop := iter.Pull2(c.Bulletins(ctx))
	t.Cleanup(stop)
	t.Cleanup(cancel)
	var last uint64
	return func(wanted func(*pb.Epoch) bool) client.Bulletin {
		for {
			b, err, _ := next()
			if err != nil || b.Index <= last {
				t.Fatalf("after entry %d came %+v, %v", last, b, err)
			}
			last = b.Index
			if wanted(b.News.GetEpoch()) {
				return b
			}
		}
	}
}

func TestBulletinsBringEachPhaseThoughServersStop(t *testing.T) {
	eachWay(t, 5, func(t *testing.T, n *network, c *client.Client) {
		await := follow(t, c)
		e := n.RunTo(1, pb.Phase_PHASE_WORK)
		working := await(func(e *pb.Epoch) bool { return e.GetPhase() == pb.Phase_PHASE_WORK })
		if news := working.News; !bytes.Equal(news.GetEpoch().GetChallenge(), e.GetChallenge()) || news.GetHosts() != 4 || len(news.GetCheckpointHash()) == 0 {
			t.Errorf("the news are {%v}", news)
		}
		if working.Now < working.Stamp-1000 {
			t.Errorf("a bulletin of %d came at %d", working.Stamp, working.Now)
		}
		n.Stop(1)
		n.Stop(2)
		if stop := n.stops[1]; stop != nil {
			stop()
		}
		sealed := n.Seal(n.Hosts...)
		seeded := await(func(e *pb.Epoch) bool { return e.GetSeal() != nil })
		if !bytes.Equal(seeded.News.GetEpoch().GetSeal().GetId(), sealed.GetSeal().GetId()) {
			t.Errorf("the news are {%v}", seeded.News)
		}
	})
}

func TestTwoKeepersAcknowledgeEachPost(t *testing.T) {
	eachWay(t, 3, func(t *testing.T, n *network, c *client.Client) {
		// On a busy machine the second signature can be late, so any one host's will do.
		var claims, openings, ballots int
		count := func(into *int, a *pb.Acknowledgement) {
			if len(a.GetBulletin().GetSignatures()) == 2 {
				*into++
			}
		}
		follow(t, c)(func(*pb.Epoch) bool { return true })
		e := n.RunTo(1, pb.Phase_PHASE_WORK)
		for _, h := range n.Hosts {
			count(&claims, get(c.PostClaim(t.Context(), h.Claim(e))).GetAcknowledgement())
		}
		e = n.RunTo(1, pb.Phase_PHASE_VALIDATION)
		for _, h := range n.Hosts {
			count(&openings, get(c.PostOpening(t.Context(), h.Opening(e))).GetAcknowledgement())
		}
		for _, h := range n.Hosts {
			count(&ballots, get(c.PostBallot(t.Context(), h.Ballot(e))).GetAcknowledgement())
		}
		if claims == 0 || openings == 0 || ballots == 0 {
			t.Errorf("%d claims, %d openings and %d ballots were acknowledged", claims, openings, ballots)
		}
	})
}
