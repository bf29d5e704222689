package keeper_test

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// lineCounter counts the lines of a log that have some text.
type lineCounter struct {
	text  string
	lines atomic.Int64
}

func (c *lineCounter) Write(line []byte) (int, error) {
	c.lines.Add(int64(strings.Count(string(line), c.text)))
	return len(line), nil
}

func TestTwoKeepersPackAnEpochAndAllDoIfOneOfThoseIsDown(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	copies := &lineCounter{text: "copied an epoch from its packers"}
	c := keepertest.New(t, keepertest.Options{Keepers: 4, Configure: func(_ uint64, config *keeper.Config) {
		config.LeastSharedClaims, config.Logger = 1, slog.New(slog.NewTextHandler(copies, nil))
	}})
	playArchived(t, c, 1, 1, 2, 3, 4)
	if copied := copies.lines.Load(); copied != 2 {
		t.Errorf("%d keepers copied the first epoch", copied)
	}
	c.Stop(1) // it would pack the second
	playArchived(t, c, 2, 2, 3, 4)
	awaitSameFiles(c, c.Disk(3), c.Disk(2), 2)
	awaitSameFiles(c, c.Disk(4), c.Disk(2), 2)
}
