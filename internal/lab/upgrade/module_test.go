package upgrade_test

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/protocol"
)

// moduleAlarms counts the logged reports that a module fails.
type moduleAlarms struct {
	slog.Handler
	count *atomic.Int32
}

func (moduleAlarms) Enabled(context.Context, slog.Level) bool { return true }

func (a moduleAlarms) WithAttrs([]slog.Attr) slog.Handler { return a }

func (a moduleAlarms) Handle(_ context.Context, r slog.Record) error {
	if strings.HasPrefix(r.Message, "the module fails") {
		a.count.Add(1)
	}
	return nil
}

func TestAnUpgradeCallsNoSoundModuleBroken(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s, alarms := unpackPhase(t, protocol.Version4, "market"), moduleAlarms{slog.DiscardHandler, new(atomic.Int32)}
	n := startKeepers(t, s.layout, s.atMs, func(c *keeper.Config) { c.Logger = slog.New(alarms) })
	n.awaitUpgrade()
	n.settleWithoutHosts(s.epoch.GetNumber())
	if count := alarms.count.Load(); count > 0 {
		t.Errorf("%d keepers say that the module fails", count)
	}
}
