package evidence_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
)

func TestMain(m *testing.M) { keepertest.Main(m) }

// forked is a log that meets two histories as soon as it runs.
type forked struct{ keeper.Replica }

func (forked) Run(context.Context) error { return fmt.Errorf("%w: at entry 7", engine.ErrForked) }

func TestAKeeperThatHasMetTwoHistoriesDoesNotStartAgain(t *testing.T) {
	var newReplica func(consensus.Config) (keeper.Replica, error)
	c := keepertest.New(t, keepertest.Options{Configure: func(_ uint64, config *keeper.Config) { config.NewReplica = newReplica }})
	c.Stop(1)
	newReplica = func(config consensus.Config) (keeper.Replica, error) {
		log, err := keeper.NewReplica(config)
		return forked{log}, err
	}
	c.Start(1)
	if err := c.Halt(1); !errors.Is(err, engine.ErrForked) {
		t.Fatalf("it halts with %v", err)
	}
	newReplica = nil
	c.Disk(1).Crash(nil)
	_, err := keeper.Open(c.Config(1))
	if err == nil || !strings.Contains(err.Error(), "two histories: at entry 7") || !strings.Contains(err.Error(), "move the data folder aside") {
		t.Errorf("after a power cut it starts with %v", err)
	}
}
