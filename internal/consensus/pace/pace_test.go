package pace

import (
	"log/slog"
	"testing"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/recordtime"
	"kestrelgrid.example/assay/internal/support/knownbug"
)

// lagsAtASettlement reports whether keeper 1 is called stuck at an entry that takes it so many ticks, and the others 3.5 s.
func lagsAtASettlement(t *testing.T, ownTicks int64) bool {
	const othersTicks = 7 * second / 2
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

func TestKnownIssueASettlementPutsASlowerKeeperOutOfService(t *testing.T) {
	if lagsAtASettlement(t, 4*second) {
		t.Fatal("a keeper lags that is about as quick as the others")
	}
	knownbug.Want(t, !lagsAtASettlement(t, 6*second), "a keeper that needs 6 s, where the others need 3.5, is taken to hang")
}
