package keeper

import (
	"context"
	"fmt"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/keeper/members"
	"kestrelgrid.example/assay/internal/legacy/handover"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/canon"
	"kestrelgrid.example/assay/protocol"
)

// Replica is the replicated log as a keeper uses it. [engine.Runner] is the
// real one, and documents each method. bench/ puts another in its place.
type Replica interface {
	core.Log
	Run(ctx context.Context) error
	Deliver(from uint64, data []byte)
	Arriving(from uint64)
	Propose(data []byte) error
	Barrier(ctx context.Context) error
	Now() int64
	Status() consensus.Status
	LeaderChanged() <-chan struct{}
	Vouch(ctx context.Context, snapshot []byte) error
	ChangeMembers(ctx context.Context, wanted consensus.Members) error
}

func (c Config) newReplica(config consensus.Config) (Replica, error) {
	if c.NewReplica != nil {
		return c.NewReplica(config)
	}
	return NewReplica(config)
}

// NewReplica returns the real Replica, on the engine that its network runs.
func NewReplica(config consensus.Config) (Replica, error) {
	if config.FoundedOnRaft {
		return handover.NewRunner(config)
	}
	return engine.NewRunner(config)
}

// floorFile is in the key folder, which is not wiped or put back with the data. It is named for the network, since keys can found another.
func (k *Keeper) floorFile() (consensus.File, error) {
	folder, err := disk.OS(string(k.config.Keys))
	return consensus.File{Dir: folder, Name: fmt.Sprintf("floor.%.8x", k.signer.Network)}, err
}

// Members returns the log's members that follow from the entries applied so far.
func (m machine) Members() consensus.Members {
	view := m.core.View()
	return members.Wanted(view.Roster(), view.NextRoster())
}

func (m machine) Useful() int { return m.core.Useful() }

// replicaKeys signs the replica's statements with the keeper's key in the roster.
type replicaKeys struct{ *Keeper }

// hash names the network by its genesis, which a keeper checks as it starts. So one whose
// network file is damaged elsewhere still gets far enough to say so.
func (k replicaKeys) hash(statement []byte) []byte {
	return canon.New("log-statement").Bytes(k.config.Network.GetGenesisHash()).Bytes(statement).Sum()
}

func (k replicaKeys) Sign(statement []byte) []byte {
	return k.signer.Sign(k.hash(statement))
}

func (k replicaKeys) Verify(keeper uint64, statement, signature []byte) bool {
	return protocol.CheckKeeperSignature(k.members.KeyOf(keeper), k.hash(statement), signature) == nil
}
