package keeper

import (
	"context"
	"math/rand/v2"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/proofs"
	"kestrelgrid.example/assay/internal/support/wake"
)

const (
	// gatherPoll is how often an epoch that lacks proofs is checked for having them all.
	gatherPoll = 20 * time.Millisecond
	// repairPause is how long gathering waits for a damaged file to be replaced, before it looks again.
	repairPause = time.Second
)

// openProofs opens the store of openings' proofs. It needs the archive, and sends nothing until the keeper runs.
func (k *Keeper) openProofs() error {
	dir, err := k.config.Data.Sub(setup.OpeningsFolder)
	if err != nil {
		return err
	}
	k.proofs, err = proofs.Open(proofs.Config{
		ID: k.ID(), Dir: dir, Archive: k.archive, FirstNonce: rand.Uint64(), Wake: k.toPropose.Send,
		Signer: k.signer, VerifyOpenings: ledger.NewVerifier(k.config.Network).VerifyOpenings,
		Send: func(to uint64, message []byte, urgent bool) bool { return k.peers.SendProofs(to, message, urgent) },
	})
	return err
}

// gatherProofs completes each archived epoch with the proofs that only other keepers have.
func (k *Keeper) gatherProofs(ctx context.Context) error {
	for ctx.Err() == nil {
		archived, start := k.latest.OnArchive.Wait(), time.Now()
		pending, err := k.core.GatherProofs()
		fetched := pending > 0
		for pending > 0 && wake.Sleep(ctx, gatherPoll, nil) {
			pending, err = k.core.GatherProofs()
		}
		if k.mender.Report(err) {
			wake.Sleep(ctx, repairPause, nil)
			continue
		}
		if err != nil {
			return err
		}
		if fetched && pending == 0 {
			k.log.Info("gathered the settled epochs' proofs", "took", time.Since(start))
		}
		wake.Sleep(ctx, time.Hour, archived)
	}
	return nil
}
