package keeper

import (
	"context"

	"kestrelgrid.example/assay/internal/legacy/migrate"
	"kestrelgrid.example/assay/protocol"
)

// closeEarlierRules does this keeper's part in an upgrade, if its record has an open epoch of earlier rules.
func (k *Keeper) closeEarlierRules(ctx context.Context) error {
	migrate.Closer{
		Keeper: k.ID(), Network: protocol.NetworkID(k.config.Network),
		Core: k.core, Recall: k.config.Recall, Mend: k.mender.Report, Workers: k.workersUnder, Log: k.log,
	}.Run(ctx)
	return nil
}
