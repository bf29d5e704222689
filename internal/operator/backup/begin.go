package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func randomID() uint64 { return leastID + rand.Uint64N(mostID-leastID+1) }

// First is a backup that a genesis lists. Its ID is chosen before the network exists.
type First struct {
	ID uint64
	at place
}

// PlanFirst fails unless each place is its own, is unused and can be reached, and the keepers are enough to feed them all.
func PlanFirst(locations []string, keepers int) (firsts []First, _ error) {
	if most := min(max(keepers/ledger.ConfirmingFeeders, 1), ledger.MaxBackups); len(locations) > most {
		return nil, fmt.Errorf("%d keepers can feed at most %d", keepers, most)
	}
	taken := map[string]bool{}
	for _, location := range locations {
		first, err := planFirstAt(location)
		if err != nil {
			return nil, err
		}
		address, err := addressOf(first.at)
		if err != nil {
			return nil, err
		}
		if taken[address] {
			return nil, fmt.Errorf("%s is given twice", first.at.path(""))
		}
		firsts, taken[address] = append(firsts, first), true
	}
	return firsts, nil
}

func planFirstAt(location string) (First, error) {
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
