package backups

import (
	"slices"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A keeper's answers to orders wait for every listed backup. While none is listed, they wait for the one that it feeds.

// HoldsAnswers reports whether this keeper's answers to orders wait for any backup.
func (f *Feeder) HoldsAnswers() bool {
	return f.Target != nil || len(f.Core.View().ListedBackups()) > 0
}

// Lacks reports whether a backup that this keeper waits for is not known to have an entry. The channel is closed when more is known.
func (f *Feeder) Lacks(index uint64) (_ bool, changed <-chan struct{}) {
	applied, looked := f.Latest.OnEntry.Wait(), f.onSeen.Wait()
	view, seen := f.Core.View(), f.seen.Load()
	listed := view.ListedBackups()
	switch {
	case slices.ContainsFunc(listed, func(b *pb.Backup) bool { return b.GetIndex() < index }):
		return true, applied
	case f.Target == nil || seen != nil && seen.GetIndex() >= index:
		return false, nil
	case view.Rules() < protocol.Version7:
		// The list is then one keeper's word, so a feeder must see for itself.
		return len(listed) == 0 || seen == nil || view.Backup(seen.GetId()) != nil, looked // guard: own-backup
	}
	return len(listed) == 0 && f.lastFed(view).GetIndex() < index, applied
}

// lastFed returns the backup that this keeper's last word names, or nil.
func (f *Feeder) lastFed(view *ledger.View) *pb.Backup {
	for _, b := range view.Backups() {
		if slices.Contains(b.GetFeeders(), f.ID) {
			return b
		}
	}
	return nil
}

// IsReal reports whether more than one keeper's word shows that a backup exists.
func IsReal(b *pb.Backup) bool { return !b.GetUnlisted() || b.GetIndex() > 0 }
