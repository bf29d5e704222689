package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// ForgetBackup takes a backup off the record's list, so that no answer waits for it.
func (o Operator) ForgetBackup(ctx context.Context, id uint64) error {
	now, err := o.settings(ctx)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(now.GetBackups(), func(b *pb.Backup) bool { return b.GetId() == id }) {
		if repeat, err := o.hasOrdered(ctx, func(past *pb.Order) bool { return past.ForgetBackup != nil && past.GetForgetBackup() == id }); !repeat {
			return cmp.Or(err, fmt.Errorf("backup %d is not listed: see `assay status`", id))
		}
	}
	_, err = o.give(ctx, now, &pb.Order{ForgetBackup: &id})
	return err
}

// SetBackupsClosed closes the record's list of backups, or opens it. It returns the list afterwards.
func (o Operator) SetBackupsClosed(ctx context.Context, closed bool) ([]*pb.Backup, error) {
	now, err := o.settings(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := o.give(ctx, now, &pb.Order{CloseBackups: &closed}); err != nil {
		return nil, err
	}
	return o.Backups(ctx)
}

// Backups returns the record's list of backups.
func (o Operator) Backups(ctx context.Context) ([]*pb.Backup, error) {
	now, err := o.settings(ctx)
	return now.GetBackups(), err
}
