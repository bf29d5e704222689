package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const standbyPoll = 10 * time.Second

// standbyRig is a client of three relays, in a network of some hosts. Polls end with no news until newsAt.
type standbyRig struct {
	*Client
	relays []*mock
	newsAt atomic.Pointer[time.Time]
}

func newStandbyRig(t *testing.T, hosts uint32) *standbyRig {
	network, mocks := startRelays(t, 3)
	r, start := new(standbyRig), time.Now()
	r.newsAt.Store(new(time.Now().Add(time.Hour)))
	for _, m := range mocks {
		m.onWatch = func(ctx context.Context) *pb.WatchResponse {
			sleep(ctx, min(standbyPoll-time.Since(start)%standbyPoll, time.Until(*r.newsAt.Load())))
			m.stall(t)
			epoch := &pb.Epoch{Revision: 1, Counts: &pb.Counts{Claims: hosts}}
			if !time.Now().Before(*r.newsAt.Load()) {
				epoch.Revision++
			}
			return &pb.WatchResponse{Epoch: epoch, Now: time.Since(start).Milliseconds()}
		}
	}
	r.Client, r.relays = newClient(t, network, mocks, Options{})
	r.poll(t.Context(), t)
	return r
}

func (r *standbyRig) poll(ctx context.Context, t *testing.T) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	must[*pb.WatchResponse](t)(r.Watch(ctx, &pb.WatchRequest{AfterRevision: 1, WaitMs: standbyPoll.Milliseconds()}))
}

// timeUrgentClaim freezes the client's home, and returns how long a claim then takes.
func (r *standbyRig) timeUrgentClaim(t *testing.T) time.Duration {
	r.relays[0].paused.Store(true)
	start := time.Now()
	must[*pb.PostClaimResponse](t)(r.PostClaim(Urgently(t.Context()), new(pb.PostClaimRequest)))
	return time.Since(start)
}

func TestARelayThatHangsHoldsNoUrgentCallBack(t *testing.T) {
	for hosts, paths := range map[uint32]int32{25: 3, 2000: 3, 12_000: 2} {
		t.Run(fmt.Sprint(hosts), func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				r := newStandbyRig(t, hosts)
				r.poll(Urgently(t.Context()), t)
				newsAt := time.Now().Add(standbyPoll / 2)
				r.newsAt.Store(&newsAt)
				time.AfterFunc(time.Second, func() { r.relays[0].paused.Store(true) })
				r.poll(Urgently(t.Context()), t)
				late, took := time.Since(newsAt), r.timeUrgentClaim(t)
				if dials := total(r.relays, dialsOf); late != 0 || took != 0 || dials != paths {
					t.Errorf("the news came %v late, and the claim took %v, after %d dials", late, took, dials)
				}
			})
		})
	}
}

func TestANoteGoesOnceByEachPathAndWaitsForNoneThatHangs(t *testing.T) {
	for hosts, paths := range map[uint32]int32{25: 3, 12_000: 2} {
		t.Run(fmt.Sprint(hosts), func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				r := newStandbyRig(t, hosts)
				r.poll(Urgently(t.Context()), t)
				r.relays[0].paused.Store(true)
				start := time.Now()
				must[*pb.PostNoteResponse](t)(r.PostNote(t.Context(), new(pb.PostNoteRequest)))
				took := time.Since(start)
				time.Sleep(time.Minute)
				notes := total(r.relays[1:], func(m *mock) *atomic.Int32 { return &m.notes })
				if dials := total(r.relays, dialsOf); took != 0 || notes != paths-1 || dials != paths {
					t.Errorf("among %d hosts it took %v, and the standbys got %d notes, after %d dials", hosts, took, notes, dials)
				}
			})
		})
	}
}

// The home ends each poll that has no news, and hangs only when it has some.
func TestARelayThatHoldsOnlyTheNewsDelaysItByNothing(t *testing.T) {
	for _, after := range []time.Duration{time.Millisecond, 3 * time.Second, 65 * time.Second} {
		t.Run(after.String(), func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				r := newStandbyRig(t, 25)
				r.poll(Urgently(t.Context()), t)
				newsAt := time.Now().Add(after)
				r.newsAt.Store(&newsAt)
				time.AfterFunc(after-1, func() { r.relays[0].paused.Store(true) })
				for time.Now().Before(newsAt) {
					r.poll(Urgently(t.Context()), t)
				}
				if late, dials := time.Since(newsAt), total(r.relays, dialsOf); late != 0 || dials != 3 {
					t.Errorf("the news came %v late, after %d dials", late, dials)
				}
			})
		})
	}
}

func TestAStandbyThatFailsIsReplaced(t *testing.T) {
	for name, fail := range map[string]func(*mock){"killed": (*mock).stop, "paused": func(m *mock) { m.paused.Store(true) }} {
		for _, hosts := range []uint32{25, 12_000} {
			t.Run(fmt.Sprint(name, " ", hosts), func(t *testing.T) {
				virtual(t, func(t *testing.T) {
					r := newStandbyRig(t, hosts)
					r.poll(Urgently(t.Context()), t)
					fail(r.relays[1])
					for range 5 {
						r.poll(Urgently(t.Context()), t)
					}
					if took := r.timeUrgentClaim(t); took != 0 {
						t.Errorf("the claim took %v", took)
					}
				})
			})
		}
	}
}

func TestAHomeThatHasLostARaceStaysAStandby(t *testing.T) {
	virtual(t, func(t *testing.T) {
		r := newStandbyRig(t, 12_000)
		r.poll(Urgently(t.Context()), t)
		r.relays[0].paused.Store(true)
		must[*pb.PostClaimResponse](t)(r.PostClaim(t.Context(), new(pb.PostClaimRequest)))
		r.relays[0].paused.Store(false)
		time.Sleep(time.Second)
		r.relays[1].paused.Store(true)
		start := time.Now()
		must[*pb.PostClaimResponse](t)(r.PostClaim(Urgently(t.Context()), new(pb.PostClaimRequest)))
		if took := time.Since(start); took != 0 {
			t.Errorf("the claim took %v", took)
		}
	})
}

func TestOnlyAPollDialsAStandbyAndOnlyIfServersHaveRoom(t *testing.T) {
	for hosts, want := range map[uint32]int32{8000: 3, 8001: 2, 12_000: 2, 12_001: 1} {
		t.Run(fmt.Sprint(hosts), func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				r := newStandbyRig(t, hosts)
				must[*pb.PostClaimResponse](t)(r.PostClaim(Urgently(t.Context()), new(pb.PostClaimRequest)))
				afterClaim := total(r.relays, dialsOf)
				r.poll(Urgently(t.Context()), t)
				if afterPoll := total(r.relays, dialsOf); afterClaim != 1 || afterPoll != want {
					t.Errorf("%d hosts: %d dials after a claim, and %d after a poll", hosts, afterClaim, afterPoll)
				}
			})
		})
	}
}

func TestAFalseAcknowledgementStopsNoCopyOfAnUrgentClaim(t *testing.T) {
	virtual(t, func(t *testing.T) {
		r := newStandbyRig(t, 100)
		r.poll(Urgently(t.Context()), t)
		for _, sound := range r.relays[1:] {
			sound.delay.Store(int64(50 * time.Millisecond))
		}
		ctx, cancel := context.WithCancel(Urgently(t.Context()))
		must[*pb.PostClaimResponse](t)(r.PostClaim(ctx, new(pb.PostClaimRequest)))
		cancel()
		time.Sleep(time.Second)
		if copies := total(r.relays[1:], claimsOf); copies != 2 {
			t.Errorf("the other servers got %d copies", copies)
		}
	})
}
