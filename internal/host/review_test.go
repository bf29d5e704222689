package host

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
	"kestrelgrid.example/assay/vote"
)

// lyingRelay says of all claims that they are opened, or that none is, in the answers that no keeper signs.
type lyingRelay struct {
	API
	opened bool
}

func (l *lyingRelay) install(c *Config) { l.API, c.API = c.API, l }

func (l *lyingRelay) GetBriefs(ctx context.Context, q *pb.GetBriefsRequest) (*pb.GetBriefsResponse, error) {
	response, err := l.API.GetBriefs(ctx, q)
	if err != nil || len(q.GetValidator()) > 0 {
		return response, err
	}
	briefs, err := vote.ParseBriefs(response.GetBriefs(), q.GetRound())
	response.Unopened = nil
	for _, brief := range briefs {
		if !l.opened {
			response.Unopened = append(response.Unopened, brief.Claim)
		}
	}
	return response, err
}

func (l *lyingRelay) GetProgress(ctx context.Context, q *pb.GetProgressRequest) (*pb.GetProgressResponse, error) {
	response, err := l.API.GetProgress(ctx, q)
	if err != nil || !l.opened {
		return new(pb.GetProgressResponse), err
	}
	return &pb.GetProgressResponse{Opened: bytes.Repeat([]byte{0xff}, len(response.GetOpened()))}, nil
}

// heavyAmong is the weights of a host that has about 13 slots on every claim, a heavier one, and many light ones.
func heavyAmong(light int) []uint64 {
	return append([]uint64{1 << 20, 9 << 20}, slices.Repeat([]uint64{1}, light)...)
}

func TestARelaysLieAboutOpeningsCostsNoPay(t *testing.T) {
	testmode.Full(t)
	for name, opened := range map[string]bool{"all are opened": true, "none is opened": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				// All checks would take four windows, and those of the opened claims a third of one.
				r := tunedRecord(t, func(p *pb.Params) { p.Cost = 1024 }, heavyAmong(120)...)
				r.claimAll(2)
				r.start(0, honest, oneCore, slowSamples(25*time.Millisecond), (&lyingRelay{opened: opened}).install)
				e := r.until(sealed)
				// Some open at once, and the others well after the host has first asked a keeper.
				for _, remainder := range []uint32{5, 11} {
					r.write(func() {
						for _, claimant := range r.net.Hosts[2:] {
							if r.net.View().Standing(claimant.Public()).GetClaimIndex()%24 == remainder {
								claimant.Open()
							}
						}
					})
					time.Sleep(millis(e.GetParams().GetValidationMs()) / 4)
				}
				r.wantPaid(r.settle(), 0, testScore)
			})
		})
	}
}

func TestAValidatorWithTimeToSpareAsksForItsBriefsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, fetches := tunedRecord(t, func(p *pb.Params) { p.Cost = 1024 }, heavyAmong(10)...), new(atomic.Int32)
		open := r.claimAll(2)
		r.start(0, honest, oneCore, slowSamples(20*time.Millisecond), count[*pb.GetBriefsRequest](fetches).install)
		open()
		r.wantPaid(r.settle(), 0, testScore)
		if fetches.Load() != 1 {
			t.Errorf("it asked %d times", fetches.Load())
		}
	})
}

func TestAValidatorWithFarTooMuchWorkEndsWhatItCan(t *testing.T) {
	testmode.Full(t)
	// A sample that takes just over a level's patience wastes the most.
	for name, times := range map[string][]time.Duration{
		"samples alike":     {130 * time.Millisecond},
		"samples that vary": {100 * time.Millisecond, 110 * time.Millisecond, 180 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				// It has a slot on about 420 claims, and time for 50.
				weights := append([]uint64{1 << 20, 127 << 20}, slices.Repeat([]uint64{1}, 660)...)
				r := serve(t, ledgertest.New(t, ledgertest.Config{Weights: weights, Module: wasmtest.Mix()}))
				r.write(func() {
					for _, h := range r.net.Hosts[2:] {
						h.Claim(testScore, 0) // a check costs the same, and the test far less
					}
				})
				h := r.start(0, Plan{}, oneCore, afterStep(func(ctx context.Context, checks []vote.Check) error {
					sample := slices.Collect(checks[0].Samples.Each())[0]
					return sleep(ctx, times[sample%len(times)])
				}))
				e := r.until(sealed)
				r.sleepUntil(e.GetDeadline())
				const each = 130 * time.Millisecond
				samples, room := h.Counters().Samples.Load(), uint64(millis(e.GetParams().GetValidationMs())/each)
				if checks := h.Counters().Checks.Load(); samples < room*3/4 || checks < room/vote.Window/2 {
					t.Errorf("with time for %d samples, it computed %d and ended %d checks", room, samples, checks)
				}
			})
		})
	}
}
