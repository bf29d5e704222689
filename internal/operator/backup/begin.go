package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func randomID() uint64 { return leastID + rand.Uint64N(mostID-leastID+1) }

// First is the backup that a genesis lists. Its ID is chosen before the network exists.
type First struct {
	ID uint64
	at place
}

// PlanFirst fails unless a place is unused and can be reached.
func PlanFirst(location string) (First, error) {
	at, err := placeAt(location, "")
	if err != nil {
		return First{}, err
	}
	unused, err := at.isUnused()
	if err != nil {
		return First{}, err
	}
	if !unused || at.has(networkFile) == nil {
		return First{}, fmt.Errorf("%s is not empty, and a new network needs a backup of its own", at.path(""))
	}
	_, err = at.sub("")
	return First{randomID(), at}, err
}

// Begin writes the backup of a network that has just been founded.
func (f First) Begin(ctx context.Context, network *pb.Network, genesis *pb.Checkpoint) error {
	b, err := openOrCreate(f.at, network, genesis, nameDamage)
	if err != nil {
		return err
	}
	return errors.Join(putID(ctx, b.log.store, f.ID), b.Close())
}
