package posts

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/assay/internal/keeper/health/healthtest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// fencedCore counts the posts for which heartbeats wait.
type fencedCore struct {
	instantCore
	holding atomic.Int32
}

func (c *fencedCore) Queued() func() {
	c.holding.Add(1)
	return func() { c.holding.Add(-1) }
}

func TestASpareIsLoggedOnlyIfItCameInTimeAndTheRecordLacksIt(t *testing.T) {
	for name, c := range map[string]struct {
		aheadMs                 int64
		loggedElsewhere, forged bool
		held, submitted         int
	}{
		"its first copy is lost":   {aheadMs: 300, held: 1, submitted: 1},
		"its first copy is logged": {aheadMs: 300, loggedElsewhere: true, held: 1},
		"it is forged":             {aheadMs: 300, forged: true, held: 1},
		"it is late":               {aheadMs: -1},
		"it is early":              {aheadMs: longestSpare.Milliseconds() + 1},
	} {
		core := &fencedCore{instantCore: instantCore{Net: ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}})}}
		h := core.Hosts[0]
		command := h.ClaimCommand(h.Work(256, 256))
		if c.forged {
			command.GetClaim().Signature[0]++
		}
		healthtest.Run(t, core.Net, func(t *testing.T, k *healthtest.Keeper) {
			now := func() int64 { return core.View().Summary().GetSealAt() - c.aheadMs }
			s := New(Config{Network: core.Network, Core: core, Latest: k.Latest, Health: k.Health, Now: now, Submitted: func() {}})
			go func() { _ = s.Run(t.Context()) }()
			relay, loseRelay := context.WithCancel(t.Context())
			done := make(chan error)
			go func() { done <- s.KeepSpares(relay, []*pb.Claim{command.GetClaim(), nil}) }()
			synctest.Wait()
			loseRelay()
			held, early := int(core.holding.Load()), int(core.submitted.Load())
			if c.loggedElsewhere {
				core.Log(command)
			}
			synctest.Wait()
			err := <-done
			synctest.Wait()
			if err != nil || held != c.held || early > 0 || int(core.submitted.Load()) != c.submitted || core.holding.Load() != 0 {
				t.Errorf("if %s: %v; heartbeats waited for %d and still do for %d; %d were submitted, %d of them early",
					name, err, held, core.holding.Load(), int(core.submitted.Load()), early)
			}
		})
	}
}

// BenchmarkSpareThatIsNotNeeded is what a keeper spends on a decoded spare on a calm day.
func BenchmarkSpareThatIsNotNeeded(b *testing.B) {
	core := &instantCore{Net: ledgertest.New(b, ledgertest.Config{Weights: []uint64{1}})}
	s, h := New(Config{Network: core.Network, Core: core}), core.Hosts[0]
	command := h.ClaimCommand(h.Work(256, 256))
	core.Log(command)
	for b.Loop() {
		spares := []*post{s.newPost(core.View(), command)}
		s.holdHeartbeats(spares)
		s.stillNeeded(spares)
	}
}
