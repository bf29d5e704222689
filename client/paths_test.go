package client

import (
	"context"
	"crypto/ecdh"
	"crypto/rand"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// hostOfRelays returns a client of three relays, among some hosts, whose paths are connected as by a host's streams.
func hostOfRelays(t *testing.T, hosts int) (c *Client, relays []*mock) {
	network, mocks := startRelays(t, 3)
	c, relays = newClient(t, network, mocks, Options{})
	must[any](t)(nil, claim(t, c))
	sealIn(c, time.Minute, hosts)
	connectPaths(t, c)
	return c, relays
}

func connectPaths(t *testing.T, c *Client) []*endpoint {
	paths, _ := c.paths()
	for _, e := range paths {
		must[any](t)(nil, e.probe(time.Second))
	}
	return paths
}

func timeClosingClaim(t *testing.T, c *Client) time.Duration {
	start := time.Now()
	must[*pb.PostClaimResponse](t)(c.PostClaim(t.Context(), &pb.PostClaimRequest{Closing: true}))
	return time.Since(start)
}

func TestARelayThatHangsHoldsNoClosingClaimBack(t *testing.T) {
	for hosts, paths := range map[int]int32{25: 3, 8000: 3, 8001: 2, 100_000: 2} {
		t.Run(fmt.Sprint(hosts), func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				c, relays := hostOfRelays(t, hosts)
				for _, m := range relays[:paths-1] {
					m.paused.Store(true)
				}
				if took, dials := timeClosingClaim(t, c), total(relays, dialsOf); took != 0 || dials != paths {
					t.Errorf("the claim took %v, after %d dials", took, dials)
				}
			})
		})
	}
}

func TestANoteGoesOnceByEachPathAndWaitsForNoneThatHangs(t *testing.T) {
	for hosts, paths := range map[int]int32{25: 3, 12_000: 2} {
		for hung := range 2 {
			t.Run(fmt.Sprint(hosts, hung), func(t *testing.T) {
				virtual(t, func(t *testing.T) {
					c, relays := hostOfRelays(t, hosts)
					relays[hung].paused.Store(true)
					start := time.Now()
					must[*pb.PostNoteResponse](t)(c.PostNote(t.Context(), new(pb.PostNoteRequest)))
					took := time.Since(start)
					time.Sleep(time.Minute)
					notes := total(relays, func(m *mock) *atomic.Int32 { return &m.notes })
					if dials := total(relays, dialsOf); took != 0 || notes != paths-1 || dials != paths {
						t.Errorf("it took %v, and the relays got %d notes, after %d dials", took, notes, dials)
					}
				})
			})
		}
	}
}

// The relay holds each claim for just under the time after which a copy would leave.
func TestASlowHomeSlowsNoTwoClaimsInARow(t *testing.T) {
	const held = 4 * time.Second
	virtual(t, func(t *testing.T) {
		c, relays := newRelaysOfACrowd(t)
		session := c.ForHost(t.Context(), relays[0].signer)
		time.Sleep(time.Second)
		sealIn(c, time.Minute, 24_000)
		relays[0].onClaim = answerAfter(held)
		for _, want := range []time.Duration{held, 0} {
			start := time.Now()
			must[*pb.PostClaimResponse](t)(session.PostClaim(WithOpenPost(t.Context(), new(OpenPost)), new(pb.PostClaimRequest)))
			if took := time.Since(start); took != want {
				t.Errorf("a claim took %v, not %v", took, want)
			}
		}
	})
}

// followNews keeps a client's streams open for some time.
func followNews(t *testing.T, c *Client, length time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), length)
	defer cancel()
	for _, err := range c.Bulletins(ctx) {
		if err != nil && ctx.Err() == nil {
			t.Error(err)
		}
	}
}

func TestASecondPathThatFailsIsReplaced(t *testing.T) {
	kill := func(m *mock) {
		m.stop()
		m.cut.Store(true) // a mock's connections of frames outlive it
	}
	for name, fail := range map[string]func(*mock){"killed": kill, "frozen": func(m *mock) { m.cut.Store(true) }} {
		for _, hosts := range []uint32{25, 12_000} {
			t.Run(fmt.Sprint(name, " ", hosts), func(t *testing.T) {
				virtual(t, func(t *testing.T) {
					network, mocks := startRelays(t, 4)
					c, _ := newClient(t, network, mocks, Options{})
					for _, m := range mocks {
						m.news = &newsServer{keepers: mocks, start: time.Now(), hosts: hosts}
					}
					go followNews(t, c, 2*time.Minute)
					time.Sleep(time.Second)
					paths, _ := c.paths()
					fail(mocks[paths[1].id-1])
					time.Sleep(50 * time.Second)
					for _, e := range paths {
						mocks[e.id-1].paused.Store(true)
					}
					if took := timeClosingClaim(t, c); took != 0 {
						t.Errorf("the claim took %v", took)
					}
				})
			})
		}
	}
}

func TestAHomeThatWasBeatenStaysAPath(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, relays := hostOfRelays(t, 12_000)
		relays[0].paused.Store(true)
		must[any](t)(nil, claim(t, c))
		relays[0].paused.Store(false)
		time.Sleep(time.Second)
		relays[1].paused.Store(true)
		if took, dials := timeClosingClaim(t, c), total(relays, dialsOf); took != 0 || dials != 2 {
			t.Errorf("the claim took %v, after %d dials", took, dials)
		}
	})
}

// A crowd's closing posts must not wait for a crowd's handshakes.
func TestAClosingClaimDialsNoSecondPath(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startRelays(t, 3)
		c, _ := newClient(t, network, mocks, Options{})
		c.paths()
		timeClosingClaim(t, c)
		if time.Sleep(time.Minute); total(mocks, dialsOf) != 1 {
			t.Errorf("it made %d dials", total(mocks, dialsOf))
		}
	})
}

func TestAFalseAcknowledgementStopsNoCopyOfAClosingClaim(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, relays := hostOfRelays(t, 100)
		for _, sound := range relays[1:] {
			sound.delay.Store(int64(50 * time.Millisecond))
		}
		ctx, cancel := context.WithCancel(t.Context())
		must[*pb.PostClaimResponse](t)(c.PostClaim(ctx, &pb.PostClaimRequest{Closing: true}))
		cancel()
		time.Sleep(time.Second)
		if copies := total(relays[1:], claimsOf); copies != 2 {
			t.Errorf("the other paths got %d copies", copies)
		}
	})
}

// The relay answers pings, so among 100,000 hosts it could keep the post for half a minute.
func TestAPostGoesByTheOtherPathAsSoonAsItsStreamFallsBehind(t *testing.T) {
	const behindAfter = 3 * time.Second
	virtual(t, func(t *testing.T) {
		c, relays := hostOfRelays(t, 100_000)
		relays[0].onClaim = dropCall
		home := c.route.current()
		time.AfterFunc(behindAfter, func() { c.route.fault(home) })
		start := time.Now()
		if err := claim(t, c); err != nil || time.Since(start) != behindAfter || relays[1].claims.Load() != 1 {
			t.Errorf("after %v the second path has %d copies: %v", time.Since(start), relays[1].claims.Load(), err)
		}
		if paths, _ := c.paths(); slices.Contains(paths, home) || len(paths) != 2 {
			t.Error("the path was not replaced")
		}
	})
}

// docs/limits.md states this bound too.
func TestTheLongestWaitOfAPostAtARelayThatAnswersPingsAndDropsIt(t *testing.T) {
	for hosts, longest := range map[int]time.Duration{25: 251 * time.Millisecond, 4000: 8 * time.Second, 100_000: 30 * time.Second} {
		for _, left := range []time.Duration{6 * time.Second, 5 * time.Minute} {
			t.Run(fmt.Sprint(hosts, left), func(t *testing.T) {
				virtual(t, func(t *testing.T) {
					c, relays := hostOfRelays(t, hosts)
					sealIn(c, left, hosts)
					relays[0].onClaim = dropCall
					must[any](t)(nil, claimWithin(t, c, min(longest, left/2)+time.Millisecond))
				})
			})
		}
	}
}

func TestACopyOfAnOpeningIsSealedToAKeeperOfAnotherSite(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startRelays(t, 6)
		sites := new(pb.Sites)
		for id := uint64(1); id <= 2; id++ {
			sites.Sites = append(sites.Sites, &pb.Site{Name: fmt.Sprint(id), Keepers: []uint64{id, id + 2, id + 4}})
		}
		network.Relays.Sites = sites
		for _, keeper := range network.GetKeepers() {
			key := must[*ecdh.PrivateKey](t)(ecdh.X25519().GenerateKey(rand.Reader))
			keeper.Identity = append(make([]byte, 32), key.PublicKey().Bytes()...)
		}
		asked := make(chan uint64, len(mocks))
		for _, m := range mocks {
			m.onQuestion = func(ctx context.Context, q *pb.Question) {
				asked <- q.GetKeeper()
				<-ctx.Done()
			}
		}
		for range 10 {
			c, _ := newClient(t, network, mocks, Options{})
			c.route.memory.Pace.Note(0, false)
			ctx, cancel := context.WithCancel(t.Context())
			go func() { _, _ = c.PostOpening(ctx, new(pb.PostOpeningRequest)) }()
			if first, second := <-asked, <-asked; protocol.SiteOfKeeper(sites, first) == protocol.SiteOfKeeper(sites, second) {
				t.Errorf("it went to keepers %d and %d", first, second)
			}
			cancel()
		}
	})
}

func TestAHostsSecondQuestionGoesByItsSecondPathAlone(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, relays := hostOfRelays(t, 12_000)
		c.cluster.confirmation.forHost.Store(true)
		probes, claims := relays[0].probes.Load(), relays[0].claims.Load()
		others, done := c.without(nil)
		defer done()
		for range 2 {
			must[any](t)(nil, claim(t, others))
			time.Sleep(time.Second)
		}
		if relays[0].probes.Load() != probes || relays[0].claims.Load() != claims {
			t.Error("the home was called")
		}
	})
}

// An opening must make the midpoint elsewhere, however many round trips its upload might take.
func TestAFarHostsUploadSoonLeavesAServerThatDropsIt(t *testing.T) {
	const left, trip = 10 * time.Second, 700 * time.Millisecond
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 3)
		c, keepers := newClient(t, network, mocks, Options{})
		settle(t, c)
		c.route.memory.Pace = schedule.Pace{}
		c.route.memory.Pace.Note(trip, false)
		sealIn(c, left, 25)
		keepers[0].onClaim = dropCall
		ctx, cancel := context.WithTimeout(t.Context(), left/2+time.Millisecond)
		defer cancel()
		must[*pb.PostClaimResponse](t)(c.PostClaim(ctx, &pb.PostClaimRequest{Claim: &pb.Claim{Signature: make([]byte, 30*schedule.Segment)}}))
	})
}

// Relays that are short of cores answer even a ping only after seconds, and a handshake costs them as much as 15 calls.
func TestACrowdWhosePathsAreAllSlowDialsNoFurtherRelay(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, relays := clientOfRelays(t, 4)
		must[any](t)(nil, claim(t, c))
		sealIn(c, 40*time.Second, 12_000)
		connectPaths(t, c)
		for _, m := range relays {
			// The second post keeps to its paths for 8 s, so an answer at that very moment would race the dial.
			m.delay.Store(int64(8*time.Second - time.Millisecond))
		}
		c.cluster.confirmation.forHost.Store(true)
		others, done := c.without(nil)
		defer done()
		for _, caller := range []*Client{others, c} {
			must[any](t)(nil, claim(t, caller))
		}
		if dials, posts := total(relays, dialsOf), total(relays, claimsOf)-1; dials != 2 || posts != 2 {
			t.Errorf("two posts were sent %d times, after %d dials", posts, dials)
		}
	})
}

// starve has relays answer everything after some time, a ping too.
func starve(relays []*mock, delay time.Duration) {
	for _, m := range relays {
		m.delay.Store(int64(delay))
	}
}

// journal/slow-is-not-dead.md has what further dials cost real relays.
func TestHostsOfStarvedRelaysDoNotDialThemInTurn(t *testing.T) {
	for hosts, paths := range map[uint32]int32{1500: 3, 12_000: 2} {
		t.Run(fmt.Sprint(hosts), func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				c, relays := newRelaysOfACrowd(t)
				for _, m := range relays {
					m.news.hosts, m.news.laggingFrom, m.news.behind = hosts, time.Minute, 2*staleAfter
				}
				// They are starved as the host starts, and again for a minute in which their bulletins are old.
				starve(relays, staleAfter)
				time.AfterFunc(staleAfter, func() { starve(relays, 0) })
				time.AfterFunc(time.Minute, func() { starve(relays, staleAfter) })
				followNews(t, c, 2*time.Minute)
				if dials := total(relays, dialsOf); dials != paths {
					t.Errorf("for %d paths it made %d dials", paths, dials)
				}
			})
		})
	}
}

func TestAHostThatCanOpenNoStreamDialsSeldom(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, relays := clientOfRelays(t, 6)
		for _, m := range relays {
			m.news = &newsServer{keepers: relays, start: time.Now()}
		}
		starve(relays, 10*time.Second)
		sealIn(c, time.Hour, 12_000)
		followNews(t, c, time.Minute)
		if dials := total(relays, dialsOf); dials > 2*2 {
			t.Errorf("for two paths it made %d dials in a minute", dials)
		}
	})
}

func TestAPathThatStaysLateIsReplacedIfAnotherIsOnTime(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, relays := newRelaysOfACrowd(t)
		late := c.route.current()
		relays[0].news.laggingFrom, relays[0].news.behind = time.Second, time.Hour
		followNews(t, c, bulletinBeat+staleAfter+schedule.Limit+10*time.Second)
		if paths, _ := c.paths(); slices.Contains(paths, late) || total(relays, dialsOf) != 3 {
			t.Errorf("after %d dials it is a path: %v", total(relays, dialsOf), slices.Contains(paths, late))
		}
	})
}

// The crowd is too small to explain the wait, so only the answers to pings show that the paths are alive.
func TestAnUploadKeepsToPathsThatAnswerPingsLate(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 6)
		c, servers := newClient(t, network, mocks, Options{})
		must[any](t)(nil, claim(t, c))
		sealIn(c, 4*time.Minute, 2500)
		connectPaths(t, c)
		before := total(servers, dialsOf)
		time.AfterFunc(2*time.Second, func() { starve(servers, 8*time.Second) })
		for _, m := range servers {
			m.onClaim = answerAfter(20 * time.Second)
		}
		upload := &pb.PostClaimRequest{Claim: &pb.Claim{Signature: make([]byte, 30*schedule.Segment)}}
		must[*pb.PostClaimResponse](t)(c.PostClaim(t.Context(), upload))
		if dials := total(servers, dialsOf) - before; dials > 0 {
			t.Errorf("it made %d further dials", dials)
		}
	})
}

func TestAHostWhoseSecondAnswerIsSlowDoesNotAskAllKeepers(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 5)
		c, _ := newClient(t, network, mocks, Options{})
		must[any](t)(nil, claim(t, c))
		sealIn(c, time.Minute, 4000)
		connectPaths(t, c)
		var questions atomic.Int32
		answer := func(*pb.AsOf) proto.Message {
			if questions.Add(1) > 1 {
				time.Sleep(5 * time.Second)
			}
			time.Sleep(time.Millisecond)
			return new(pb.WatchResponse)
		}
		for _, m := range mocks {
			m.answer.Store(&answer)
		}
		session := &HostSession{Client: c, news: c.subscribe()}
		must[*pb.WatchResponse](t)(session.lookAtAll(t.Context(), new(pb.WatchRequest)))
		if questions.Load() != secondOpinion {
			t.Errorf("it sent %d questions", questions.Load())
		}
	})
}

// newRelaysOfACrowd returns a client that has called none of six relays, and the relays in its order.
func newRelaysOfACrowd(t *testing.T) (*Client, []*mock) {
	network, mocks := startRelays(t, 6)
	for _, m := range mocks {
		m.news = &newsServer{keepers: mocks, start: time.Now(), hosts: 24_000}
	}
	return newClient(t, network, mocks, Options{})
}

func firstBulletin(t *testing.T, c *Client) Bulletin {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	next, stop := iter.Pull2(c.Bulletins(ctx))
	defer stop()
	b, err, _ := next()
	return must[Bulletin](t)(b, err)
}

func TestHostsThatStartTogetherDialOnlyTheirPaths(t *testing.T) {
	const handshake = 12 * time.Second
	virtual(t, func(t *testing.T) {
		c, relays := newRelaysOfACrowd(t)
		for _, m := range relays {
			m.handshake = handshake
		}
		session, start := c.ForHost(t.Context(), relays[0].signer), time.Now()
		must[any](t)(nil, claim(t, session.Client))
		time.Sleep(time.Second)
		b, alive := session.news.latest()
		if dials := total(relays, dialsOf); dials != 2 || !alive || b.Within != 0 {
			t.Errorf("after %v and %d dials a stream is alive: %v, and the time is known within %v", time.Since(start), dials, alive, b.Within)
		}
	})
}

func TestAHostWaitsNoLongerForStreamsThatAreSlowToOpen(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, relays := newRelaysOfACrowd(t)
		for _, m := range relays {
			m.news.slowClock = time.Minute
		}
		session, start := c.ForHost(t.Context(), relays[0].signer), time.Now()
		if _, alive := session.news.await(t.Context(), time.Minute, nil); alive || time.Since(start) != clocksLimit {
			t.Errorf("it polls after %v, and a stream is alive: %v", time.Since(start), alive)
		}
	})
}

func TestPathsThatOpenNoStreamAreReplaced(t *testing.T) {
	for name, test := range map[string]struct {
		fail  func(*mock)
		after time.Duration
	}{
		"cut off":         {func(m *mock) { m.cut.Store(true) }, clocksLimit},
		"hung":            {func(m *mock) { m.paused.Store(true) }, schedule.Limit},
		"delays the time": {func(m *mock) { m.news.slowClock = clocksLimit + time.Second }, schedule.Limit},
	} {
		t.Run(name, func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				c, relays := newRelaysOfACrowd(t)
				paths, _ := c.paths()
				for _, e := range paths {
					test.fail(relays[slices.Index(c.route.order, e)])
				}
				start := time.Now()
				if b := firstBulletin(t, c); time.Since(start) > test.after+time.Second || b.Within != 0 {
					t.Errorf("the first bulletin came after %v, with the time within %v", time.Since(start), b.Within)
				}
			})
		})
	}
}
