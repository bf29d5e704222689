package keeper

import (
	"context"

	"kestrelgrid.example/assay/internal/consensus/replica"
	"kestrelgrid.example/assay/internal/keeper/core"
)

// Replica is the replicated log as a keeper uses it. [replica.Runner] is the
// real one, and documents each method. bench/ puts another in its place.
type Replica interface {
	core.Log
	Run(ctx context.Context) error
	Deliver(from uint64, data []byte)
	Arriving(from uint64)
	Propose(data []byte) error
	Barrier(ctx context.Context) error
	Now() int64
	Status() replica.Status
	LeaderChanged() <-chan struct{}
	Vouch(ctx context.Context) error
	ChangeMembers(ctx context.Context, wanted replica.Members) error
}

func (c Config) newReplica(config replica.Config) (Replica, error) {
	if c.NewReplica != nil {
		return c.NewReplica(config)
	}
	return replica.NewRunner(config)
}
