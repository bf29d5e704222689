package stall

import (
	"context"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper"
)

// Keeper makes a keeper's disk and apply loop obey the stall folder dir.
// With an empty dir it returns config as it is.
func Keeper(ctx context.Context, dir string, config keeper.Config) keeper.Config {
	if dir == "" {
		return config
	}
	config.Data = Folder(config.Data, Waiter(ctx, dir, Disk))
	config.NewReplica = func(c consensus.Config) (keeper.Replica, error) {
		c.Machine = machine{c.Machine, Waiter(ctx, dir, Loop)}
		return keeper.NewReplica(c)
	}
	return config
}

type machine struct {
	consensus.Machine
	wait func()
}

func (m machine) Apply(entry consensus.Entry) error {
	m.wait()
	return m.Machine.Apply(entry)
}
