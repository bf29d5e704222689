package pace

import (
	"log/slog"
	"testing"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/recordtime"
)

// lagsAtASettlement reports whether keeper 1 is called stuck at an entry that takes it so many ticks, and the others so many.
func lagsAtASettlement(t *testing.T, ownTicks, othersTicks int64) bool {
	m, others := New(1, slog.New(slog.DiscardHandler)), []uint64{2, 3}
	for _, id := range others {
		m.Meet(id)
	}
	for tick := range ownTicks {
		nowMs := (tick + 1) * consensus.TickInterval.Milliseconds()
		for _, id := range others {
			m.HearBulk(id)
			m.Take(id, Report{Applied: uint64(min(tick/othersTicks, 1)), Receives: true}, recordtime.Beat{EchoMs: nowMs}, nowMs)
		}
		if err := m.Tick(Facts{MonoMs: nowMs, Current: true, Member: true, Leader: 2, Voters: []uint64{1, 2, 3}, Live: others, Ready: others}); err != nil {
			t.Fatal(err)
		}
	}
	if lag := m.Lag(); lag != "" && lag != lagStuck {
		t.Fatal(lag)
	}
	return m.Lag() != ""
}

func TestAKeeperMayTakeAMultipleOfTheOthersTimeOverAnEntry(t *testing.T) {
	const settlementTicks = 7 * second / 2
	for _, try := range []struct {
		ownTicks, othersTicks int64
		lags                  bool
	}{
		{4 * second, settlementTicks, false},
		{6 * second, settlementTicks, false},
		{15 * second, settlementTicks, false},
		{17 * second, settlementTicks, true},
		{5 * second / 2, 1, true},
	} {
		if lagsAtASettlement(t, try.ownTicks, try.othersTicks) != try.lags {
			t.Errorf("want %+v", try)
		}
	}
}
