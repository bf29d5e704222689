package keeper

import (
	"context"
	"math/rand/v2"
	"time"

	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/proofs"
)

const (
	// gatherPoll is how often an epoch that lacks proofs is checked for having them all.
	gatherPoll = 20 * time.Millisecond
	// gatherPatience is how long an export waits for an epoch's proofs.
	gatherPatience = 20 * time.Second
)

// openProofs opens the store of openings' proofs. It needs the archive, and sends nothing until the keeper runs.
func (k *Keeper) openProofs() error {
	dir, err := k.config.Data.Sub(setup.OpeningsFolder)
	if err != nil {
		return err
	}
	k.proofs, err = proofs.Open(proofs.Config{
		ID: k.ID(), Dir: dir, Archive: k.archive, FirstNonce: rand.Uint64(), Wake: k.events.toPropose.send,
		Send: func(to uint64, message []byte, urgent bool) bool { return k.peers.SendProofs(to, message, urgent) },
	})
	return err
}

// proofsNote is what the status says of a keeper that serves again, but may still lack proofs that it had.
func (k *Keeper) proofsNote() string {
	if !k.core.RefillingProofs() {
		return ""
	}
	return "this keeper is fetching the proofs that its disk lacks; replace no other disk until it has them"
}

// gatherProofs completes each archived epoch with the proofs that only other keepers have.
func (k *Keeper) gatherProofs(ctx context.Context) error {
	for ctx.Err() == nil {
		archived, start := k.events.archived.wait(), time.Now()
		pending, err := k.core.GatherProofs()
		fetched := pending > 0
		for pending > 0 && pause(ctx, gatherPoll, nil) {
			pending, err = k.core.GatherProofs()
		}
		if err != nil {
			return err
		}
		if fetched && pending == 0 {
			k.log.Info("gathered the settled epochs' proofs", "took", time.Since(start))
		}
		pause(ctx, time.Hour, archived)
	}
	return nil
}

// awaitProofs gives gatherProofs time to complete an archived epoch. An export says so if it has not.
func (k *Keeper) awaitProofs(ctx context.Context, epoch uint64) error {
	ctx, cancel := context.WithTimeout(ctx, gatherPatience)
	defer cancel()
	for {
		lacks, err := k.core.LacksProofs(epoch)
		if !lacks || !pause(ctx, gatherPoll, nil) {
			return err
		}
	}
}

// handOverProofs returns nil once a majority of the roster has every proof that is not archived here.
func (k *Keeper) handOverProofs(ctx context.Context) error {
	result := make(chan error, 1)
	k.proofs.HandOver(func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
