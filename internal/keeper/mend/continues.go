package mend

import (
	"context"
	"errors"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// errEntryPassed ends the reading of an epoch.
var errEntryPassed = errors.New("the rest is not needed")

// Contradicts reports whether the epochs that Fill has copied lack the last entry of this keeper's own ledger, so that their
// snapshot would replace one history with another. It takes two keepers' word, since a replay does not check every entry.
func (m *Mender) Contradicts(ctx context.Context, own *ledger.View) bool {
	number := own.Number()
	if own.Index() == own.Before().GetIndex() {
		number--
	}
	if own.Rules() < protocol.Version7 || number < m.Core.LastArchived().GetEpoch() {
		return false // Fill has traced what is archived
	}
	holds, err := m.holdsEntry(number, own.Index(), own.Now())
	if err == nil && !holds {
		err = m.secondRecord(ctx, number)
	}
	if err != nil {
		m.Logger.Warn("cannot compare this keeper's last entry with the others' history", "epoch", number, "reason", err)
	}
	return err == nil && !holds
}

func (m *Mender) holdsEntry(number, index uint64, stamp int64) (holds bool, _ error) {
	err := m.Core.Store().Export(m.Network, number, false, func(item *pb.ExportResponse) error {
		entry := item.GetEntry()
		if entry.GetIndex() < index && item.GetEpoch() == nil {
			return nil
		}
		holds = entry.GetIndex() == index && entry.GetStamp() == stamp
		return errEntryPassed
	})
	if errors.Is(err, errEntryPassed) {
		err = nil
	}
	return holds, err
}

// secondRecord returns nil if two other keepers have an epoch's record as it is stored here.
func (m *Mender) secondRecord(ctx context.Context, number uint64) error {
	f := archive.File{Epoch: number, Part: archive.Record}
	return m.Archive.Check(f, func(table *archive.Table) error {
		fingerprint, err := m.Core.Store().Fingerprint(f, table)
		if err != nil {
			return err
		}
		return m.findSecond(ctx, new(donors), ownBucket, f, string(fingerprint))
	})
}
