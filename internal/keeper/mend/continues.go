package mend

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// errEntryPassed ends the reading of an epoch.
var errEntryPassed = errors.New("the rest is not needed")

// CheckContinues looks for the last entry of this keeper's own ledger in the epochs that Fill has copied, so that no snapshot replaces
// one history with another. A replay does not check every entry, so it takes two keepers' word that the entry is lacking.
// The error then matches engine.ErrForked. After any other, a later try may tell.
func (m *Mender) CheckContinues(ctx context.Context, own *ledger.View) error {
	number := own.Number()
	if own.Index() == own.Before().GetIndex() {
		number--
	}
	if own.Rules() < protocol.Version7 || number < m.Core.LastArchived().GetEpoch() {
		return nil // Fill has traced what is archived
	}
	holds, err := m.holdsEntry(number, own.Index(), own.Now())
	if err != nil {
		m.Logger.Warn("cannot compare this keeper's last entry with the others' history", "epoch", number, "reason", err)
		return nil // an epoch that is lost must not stop a refill
	}
	if holds {
		return nil
	}
	lack := fmt.Sprintf("the others' epoch %d lacks this keeper's entry %d", number, own.Index())
	err = m.secondRecord(ctx, number)
	if errors.Is(err, archive.ErrBadCopy) {
		return nil // its donor has changed the copy
	}
	return fmt.Errorf("%w: %s", cmp.Or(err, engine.ErrForked), lack)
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
	size := m.sizeOfFile(f)
	sum, err := m.sumOf(ctx, f)
	if err != nil {
		return err
	}
	if m.findSecond(ctx, new(donors), ownBucket, copyWord{ofSum, f, size, string(sum)}) == nil {
		return nil
	}
	fingerprint, err := m.fingerprintOf(ctx, f)
	if err != nil {
		return err
	}
	return m.findSecond(ctx, new(donors), ownBucket, copyWord{ofFingerprint, f, size, string(fingerprint)})
}
