package backup

import (
	"slices"

	"kestrelgrid.example/assay/internal/keeper/backups"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Raft's log ends at the settlement that activates rules 7. A disk may have further entries of Raft's,
// even committed ones, and those are void: other entries take their indexes. Only a replay shows where they begin.

// endOnRaft returns the index of the last entry of one of Raft's logs that is not void.
func endOnRaft(network *pb.Network, log backups.Log) (uint64, error) {
	if may, err := mayChangeRules(log); !may {
		return log.End, err
	}
	replayed, err := ledger.New(network, log.Start, ledger.CombineBLS)
	if err != nil {
		return 0, err
	}
	for entry, err := range log.Entries(log.Start.GetIndex()+1, log.End) {
		if err != nil {
			return 0, err
		}
		if _, err := replay(replayed, entry); err != nil {
			return 0, err
		}
		if replayed.View().Rules() >= protocol.Version7 {
			return entry.Index, nil
		}
	}
	return log.End, nil
}

// mayChangeRules spares most logs the replay.
func mayChangeRules(log backups.Log) (bool, error) {
	if log.Start.GetUpgradeEpoch() != 0 {
		return true, nil
	}
	isUpgrade := func(c *pb.Command) bool { return c.GetOrder().GetUpgrade() != nil }
	for entry, err := range log.Entries(log.Start.GetIndex()+1, log.End) {
		if err != nil || slices.ContainsFunc(ordersIn(entry), isUpgrade) {
			return err == nil, err
		}
	}
	return false, nil
}
