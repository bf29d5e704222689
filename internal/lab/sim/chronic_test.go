package sim

import (
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
)

// The schedule's own checks see to it that every prompt host is paid for all its slots.
func TestAnEpochOfTheDefaultLengthSettlesInTimeOnBadDisks(t *testing.T) {
	testmode.Full(t)
	const (
		window = 10 * time.Minute
		// usual is when an epoch settles in which all vote.
		usual         = 2 * window
		stall, period = 6500 * time.Millisecond, 150 * time.Second
		seed          = 1
	)
	for name, c := range map[string]struct {
		fault func(*world)
		delay time.Duration
	}{
		"rare stalls":   {func(w *world) { w.stallAgainAndAgain(stall, period-stall) }, 2 * stall * (usual / period)},
		"slow syncs":    {func(w *world) { w.slowSyncs(3*time.Second, w.someMajority()) }, time.Minute},
		"one slow disk": {func(w *world) { w.slowSyncs(time.Second, w.keepers[:1]) }, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var played *world
			_, err := run(seed, nil, window, func(w *world) {
				played = w
				w.after(2*time.Second, func() { c.fault(w) })
				w.healOnceSettled(1, usual+c.delay)
			})
			if err != nil || len(played.founders) != 5 {
				t.Fatalf("with %d keepers: %v", len(played.founders), err)
			}
			e := played.auditor.settled[0]
			t.Logf("it settled after %d ms, and outages added %d", e.Summary().GetSettledAt()-e.Summary().GetWorkAt(), e.Summary().GetOutageMs())
			for _, h := range played.hosts {
				position, _ := e.Find(h.name)
				p := e.Host(position).GetPayout()
				if h.manner == prompt && (p.GetSlotsDone() == 0 || p.GetReward() != h.score*e.Summary().GetParams().GetRewardPerUnit()) {
					t.Errorf("%s scored %d, and got {%v}", h.name, h.score, p)
				}
			}
		})
	}
}
