package client

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// The home answers pings, so only its stream shows that it is behind.
func TestAHostsQuestionsSoonLeaveAHomeThatLacksARevision(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, relays := newRelaysOfACrowd(t)
		relays[0].news.silentFrom = revisionEvery
		relays[0].onQuestion = func(ctx context.Context, _ *pb.Question) { <-ctx.Done() }
		c.ForHost(t.Context(), relays[0].signer)
		time.Sleep(revisionEvery)
		second, done := c.besideHome([]uint64{0})
		defer done()
		took := timeToOtherRelay(t, relays, func(ctx context.Context) {
			_, _ = c.watching(&pb.WatchRequest{WaitMs: catchUpWait.Milliseconds()})(ctx, second)
		})
		if dials := total(relays, dialsOf); took > time.Second || dials != 2 {
			t.Errorf("it took %v, after %d dials", took, dials)
		}
	})
}

func TestAHomeThatKeepsUpWithItsCrowdStays(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, relays := newRelaysOfACrowd(t)
		relays[0].news.start = time.Now().Add(700 * time.Millisecond)
		home := c.route.current()
		time.Sleep(time.Second)
		followNews(t, c, revisionEvery+time.Second)
		if c.route.current() != home {
			t.Error("it has moved")
		}
	})
}

func TestBriefsAreNotAskedForByAPathThatLacksARevision(t *testing.T) {
	for _, isBehind := range []bool{false, true} {
		t.Run(fmt.Sprint(isBehind), func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				c, relays := newRelaysOfACrowd(t)
				for _, m := range relays[1:] {
					if isBehind {
						m.news.silentFrom = revisionEvery
					}
				}
				c.cluster.confirmation.forHost.Store(true)
				session := c.ForHost(t.Context(), relays[0].signer)
				time.Sleep(revisionEvery + time.Second)
				others, done := session.byPathWithNews([]uint64{1})
				defer done()
				if byHome := others.route.current() == c.route.current(); byHome != isBehind {
					t.Errorf("behind: %v; by the home: %v", isBehind, byHome)
				}
			})
		})
	}
}

// Each relay forges for a while, so the first one's stream is in a long pause when the second's ends.
func TestAPathThatHasMendedIsTriedAsSoonAsAnotherFails(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startRelays(t, 3)
		c, relays := newClient(t, network, mocks, Options{})
		for _, m := range mocks {
			m.news = &newsServer{keepers: mocks, start: time.Now(), hosts: 25}
		}
		relays[0].news.forgesUntil = revisionEvery
		relays[1].news.forgesFrom = revisionEvery
		relays[2].news.forges = true
		session := c.ForHost(t.Context(), relays[0].signer)
		time.Sleep(revisionEvery + time.Second/2)
		if b, alive := session.news.latest(); !alive || b.News.GetEpoch().GetRevision() != 2 {
			t.Errorf("a stream is alive: %v, and it has revision %d", alive, b.News.GetEpoch().GetRevision())
		}
	})
}

func TestAMoveToAnyOfThreePathsKeepsThem(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, _ := clientOfRelays(t, 4)
		sealIn(c, time.Minute, 1000)
		first, _ := c.paths()
		for _, to := range []*endpoint{first[1], first[2], first[0]} {
			c.route.move(c.route.current(), to)
			if paths, _ := c.paths(); paths[0] != to || len(paths) != 3 || slices.ContainsFunc(paths, func(e *endpoint) bool { return !slices.Contains(first, e) }) {
				t.Fatal("it has other paths")
			}
		}
	})
}
