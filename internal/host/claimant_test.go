package host

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

func onDisk(dir disk.FS) func(*Config) { return func(c *Config) { c.Dir = dir } }

func claimed(e *pb.Epoch) bool { return e.GetCounts().GetClaims() > 0 }

// postsAnEpoch is how many claims a host posts if it never reaches its target. A short work phase adds the reserve post.
const postsAnEpoch, postsAShortEpoch = 4, 5

func TestHostPostsEarlyAndRaisesUntilJustBeforeTheSeal(t *testing.T) {
	ledgertest.EachRules(t, protocol.Version6, wantRaisesUntilJustBeforeTheSeal)
}

func wantRaisesUntilJustBeforeTheSeal(t *testing.T, rules uint32) {
	synctest.Test(t, func(t *testing.T) {
		r := serve(t, ledgertest.New(t, ledgertest.Config{Weights: []uint64{testScore}, Rules: rules}))
		e := r.until(func(*pb.Epoch) bool { return true })
		var times, noteTimes []int64
		var score uint64
		spy := &tap{after: func(request, _ proto.Message) error {
			switch q := request.(type) {
			case *pb.PostClaimRequest:
				times, score = append(times, r.clock.now()), q.GetClaim().GetScore()
			case *pb.PostNoteRequest:
				noteTimes, score = append(noteTimes, r.clock.now()), q.GetClaim().GetScore()
			}
			return nil
		}}
		h := r.start(0, Plan{Target: puzzle.MaxScore, Work: slowWork}, spy.install, func(c *Config) { c.Pool = NewPool(1) })
		r.until(sealed)
		synctest.Wait()
		wantedPosts := postsAShortEpoch
		if rules >= protocol.Version7 {
			// Three interim notes come before the safe post.
			if len(noteTimes) != 5 || noteTimes[2] >= times[len(times)-1] || noteTimes[3] <= times[len(times)-1] || noteTimes[4]-noteTimes[3] < 200 {
				t.Fatalf("sent notes at %v for a seal at %d", noteTimes, e.GetSealAt())
			}
			// The last takes the place of the closing post. They go by two paths, so there is no reserve post.
			times = append(times, noteTimes[4])
			wantedPosts--
		}
		posts, units := len(times), h.Status().Units
		if posts != wantedPosts || times[0] > e.GetWorkAt()+e.GetParams().GetWorkMs()*30/100+200 {
			t.Fatalf("posted at %v in a phase from %d", times, e.GetWorkAt())
		}
		reserve, safe, closing := e.GetSealAt()-times[posts-3], e.GetSealAt()-times[posts-2], e.GetSealAt()-times[posts-1]
		if posts == postsAShortEpoch && (reserve < 3500 || reserve > 4000) || safe < 1000 || safe > 2000 || closing > 200 || score < units*995/1000 {
			t.Errorf("the last raises were %d, %d and %d ms before the seal, for %d of %d units", reserve, safe, closing, score, units)
		}
		want := score
		r.wantPaid(r.settle(), 0, want)
	})
}

func TestLostLastRaiseLeavesTheEarlierClaimToOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, testScore)
		var first uint64
		lose := &tap{before: func(request proto.Message) error {
			q, ok := request.(*pb.PostClaimRequest)
			if ok && first > 0 {
				return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "lost")
			} else if ok {
				first = q.GetClaim().GetScore()
			}
			return nil
		}}
		h := r.start(0, Plan{Target: 200_000, Work: slowWork}, lose.install)
		e := r.settle()
		h.stop()
		r.wantPaid(e, 0, first)
	})
}

func TestRestartOpensTheClaimWhateverIsLeftOnDisk(t *testing.T) {
	testmode.Full(t)
	for name, c := range map[string]struct {
		harm  func(*memdisk.Disk) error
		units uint64
	}{
		"intact":  {func(*memdisk.Disk) error { return nil }, 0},
		"wiped":   {func(d *memdisk.Disk) error { d.Wipe(); return nil }, testScore},
		"damaged": {func(d *memdisk.Disk) error { return disk.WriteFile(d, outputsFile, []byte("noise")) }, testScore},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, dir := newRecord(t, testScore), memdisk.New()
				h := r.start(0, honest, onDisk(dir))
				r.until(claimed)
				h.stop()
				if err := c.harm(dir); err != nil {
					t.Fatal(err)
				}
				r.until(sealed)
				h = r.start(0, honest, onDisk(dir))
				r.until(func(e *pb.Epoch) bool { return e.GetCounts().GetOpened() == 1 })
				if units := h.Counters().Units.Load(); units != c.units {
					t.Errorf("computed %d units again, want %d", units, c.units)
				}
				r.wantPaid(r.settle(), 0, testScore)
			})
		})
	}
}

func TestStopSavesWorkThatIsNotClaimedYet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir := newRecord(t, testScore), memdisk.New()
		h := r.start(0, Plan{Target: puzzle.MaxScore, Work: slowWork}, onDisk(dir))
		time.Sleep(2 * time.Second)
		h.stop()
		done := h.Status().Units
		h = r.start(0, Plan{Target: done}, onDisk(dir))
		if r.until(claimed); done == 0 || h.Counters().Units.Load() > 0 {
			t.Errorf("of %d units, %d were computed again", done, h.Counters().Units.Load())
		}
		r.wantPaid(r.settle(), 0, done)
	})
}

func TestHostWorksAgainWhenAnOutageRestartsThePhase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, testScore)
		r.start(0, honest, onDisk(memdisk.New()))
		first := r.until(claimed)
		r.outage(70 * time.Second)
		e := r.settle()
		if r.wantPaid(e, 0, testScore); e.Summary().GetAttempt() == first.GetAttempt() {
			t.Error("the outage did not restart the work phase")
		}
	})
}

func TestHostIsPaidInFullAfterAnOutageThatOnlyLengthensThePhase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, testScore)
		r.start(0, honest, onDisk(memdisk.New()))
		r.until(claimed)
		r.outage(30 * time.Second)
		r.wantPaid(r.settle(), 0, testScore)
	})
}

func TestUnfundedHostSaysWhatToDoAndClaimsWhatACreditCovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, testScore)
		newcomer := r.net.NewHost("newcomer")
		r.net.Hosts = append(r.net.Hosts, newcomer)
		h := r.startFrom(0, honest)[1]
		time.Sleep(20 * time.Second)
		if h.log.want(t, "credit this host's key"); h.Counters().Refusals.Load() != 1 {
			t.Errorf("an unfunded host was refused %d times", h.Counters().Refusals.Load())
		}
		const covered = testScore - 100
		r.write(func() {
			credit := protocol.Stake(r.net.View().Summary().GetParams(), covered)
			if err := r.net.Order(&pb.Order{Id: "fund", Transfers: []*pb.Transfer{{Host: newcomer.Public(), Credit: credit}}}).Err; err != nil {
				t.Error(err)
			}
		})
		r.wantPaid(r.settle(), 1, covered)
		h.log.want(t, "the funds limit the score")
	})
}

func TestHostWarnsWhenItsScoreFalls(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, testScore)
		h := r.start(0, honest, func(c *Config) {
			c.Plan = func(epoch uint64) Plan {
				// Each batch of units takes this long, so the work phase ends first.
				return Plan{Target: puzzle.MaxScore, Work: pacedWork(time.Duration(epoch) * 20 * time.Millisecond)}
			}
		}, oneCore)
		r.settle()
		if strings.Contains(h.log.String(), "the score fell") {
			t.Error("a first score fell")
		}
		r.settle()
		h.log.want(t, "the score fell")
	})
}

func TestHostNoticesItsKeyRunningElsewhereAndStillOpens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, testScore)
		h := r.start(0, honest)
		r.settle()
		if r.until(claimed); h.Status().Twin {
			t.Error("a lone host saw a twin")
		}
		twin := r.start(0, Plan{Target: 2 * testScore})
		time.Sleep(20 * time.Second)
		twin.stop()
		if h.log.want(t, "running elsewhere"); !h.Status().Twin {
			t.Error("the status does not show the twin")
		}
		r.wantPaid(r.settle(), 0, 2*testScore)
	})
}

// claimsThrough has a function post a host's claims.
type claimsThrough struct {
	API
	post func(*pb.PostClaimRequest) (*pb.PostClaimResponse, error)
}

func (c claimsThrough) PostClaim(_ context.Context, q *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	return c.post(q)
}

func TestAnEarlierProcessWhoseClaimLandsLateIsNoTwin(t *testing.T) {
	for name, delay := range map[string]time.Duration{"refused first": 0, "seen first": time.Second} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, delayed := newRecord(t, testScore), make(chan *pb.PostClaimRequest, 1)
				var holding, landing sync.Once
				old := r.start(0, Plan{Target: 2 * testScore}, func(c *Config) {
					c.API = claimsThrough{c.API, func(q *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
						holding.Do(func() { delayed <- q })
						return new(pb.PostClaimResponse), nil
					}}
				})
				late := <-delayed
				old.stop()
				h := r.start(0, honest, func(c *Config) {
					c.API = claimsThrough{c.API, func(q *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
						landing.Do(func() {
							if _, err := r.PostClaim(t.Context(), late); err != nil {
								t.Error(err)
							}
							time.Sleep(delay)
						})
						return r.PostClaim(t.Context(), q)
					}}
				})
				r.wantPaid(r.settle(), 0, 2*testScore)
				if strings.Contains(h.log.String(), "running elsewhere") {
					t.Errorf("a false alarm:\n%s", &h.log)
				}
			})
		})
	}
}

func TestStatusSaysWhenARestartIsSafe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, equalWeights(3)...)
		h := r.startFrom(0, Plan{Target: testScore, Vote: slowVote(time.Second)})[0]
		r.until(claimed)
		synctest.Wait()
		if cost := h.Status().RestartCost; !strings.Contains(cost, "work stops") {
			t.Errorf("during work: %q", cost)
		}
		r.until(sealed)
		time.Sleep(time.Second)
		if cost := h.Status().RestartCost; !strings.Contains(cost, "votes are still owed") {
			t.Errorf("during checks: %q", cost)
		}
		time.Sleep(5 * time.Second)
		if s := h.Status(); s.RestartCost != "" || s.Duties != 3 || s.Voted != 3 || !s.Opened {
			t.Errorf("after the checks: %+v", s)
		}
	})
}

// lateNews holds each waiting Watch's answer about a seal for over half the window.
type lateNews struct{ API }

func (l lateNews) Watch(ctx context.Context, q *pb.WatchRequest) (*pb.WatchResponse, error) {
	response, err := l.API.Watch(ctx, q)
	if q.GetWaitMs() > 0 && response.GetEpoch().GetPhase() == pb.Phase_PHASE_VALIDATION {
		time.Sleep(millis(response.GetEpoch().GetParams().GetValidationMs() * 3 / 5))
	}
	return response, err
}

func TestAHostThatHearsOfTheSealLateSeesNoTwin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t, testScore)
		h := r.start(0, honest, func(c *Config) { c.API = lateNews{c.API} })
		r.wantPaid(r.settle(), 0, testScore)
		if strings.Contains(h.log.String(), "running elsewhere") {
			t.Errorf("a false alarm:\n%s", &h.log)
		}
	})
}
