package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// firstWordWait is how long keepers that have just started may take to say that they feed a backup.
	firstWordWait = 15 * time.Second
	firstWordPoll = 100 * time.Millisecond
)

// Backups returns those that are listed or fed.
func (o Operator) Backups(ctx context.Context) ([]*pb.Backup, error) {
	now, err := o.settings(ctx)
	if err != nil {
		return nil, err
	}
	return AsFedNow(now.GetBackups(), o.Client.Survey(ctx, surveyWait)), nil
}

// AddBackups has every keeper's answers wait for the backup with an ID or, for 0, for all that two keepers feed.
// If loneFeeder is not 0, it lists the one that this keeper feeds, and has that keeper's word alone count for it.
func (o Operator) AddBackups(ctx context.Context, id, loneFeeder uint64) error {
	for giveUp := time.Now().Add(firstWordWait); ; {
		now, err := o.settings(ctx)
		if err != nil {
			return err
		}
		if rules := protocol.RulesOf(now.GetEpoch()); rules < protocol.Version7 {
			return fmt.Errorf("under rules %d keepers list their backups themselves; once `assay status` shows yours, run `assay backups close`", rules)
		}
		if listings := o.listingsFor(ctx, now, id, loneFeeder); len(listings) > 0 {
			_, err := o.give(ctx, now, withoutPlaceholder(now, &pb.Order{ListBackups: listings}))
			return err
		}
		if time.Now().After(giveUp) || !wake.Sleep(ctx, firstWordPoll, nil) {
			return cmp.Or(ctx.Err(), errNothingToList(id, loneFeeder))
		}
	}
}

// listingsFor leaves out a backup that has not caught up, since payments would stop until it has.
func (o Operator) listingsFor(ctx context.Context, now *pb.GetSettingsResponse, id, loneFeeder uint64) (listings []*pb.ListedBackup) {
	for _, b := range AsFedNow(now.GetBackups(), o.Client.Survey(ctx, surveyWait)) {
		isFed := HasEnoughFeeders(b, now.GetRoster())
		if loneFeeder != 0 {
			isFed = slices.Contains(b.GetFeeders(), loneFeeder)
		}
		if isFed && (id == 0 || id == b.GetId()) {
			listings = append(listings, &pb.ListedBackup{Id: b.GetId(), LoneFeeder: loneFeeder})
		}
	}
	return listings
}

// AsFedNow drops the feeders whose words have expired, and the backups that are then neither listed nor fed.
// The record keeps a keeper's last word for good, so that counts only while the keeper says that it still feeds that backup.
func AsFedNow(known []*pb.Backup, status *pb.NetworkStatus) (current []*pb.Backup) {
	for _, b := range known {
		b = proto.CloneOf(b)
		feeding := feedersOf(b.GetId(), status)
		b.Feeders = slices.DeleteFunc(b.GetFeeders(), func(keeper uint64) bool { return !slices.Contains(feeding, keeper) })
		if !b.GetUnlisted() || len(b.GetFeeders()) > 0 {
			current = append(current, b)
		}
	}
	return current
}

func feedersOf(id uint64, status *pb.NetworkStatus) (keepers []uint64) {
	for _, report := range slices.Concat(status.GetKeepers(), status.GetLeaving()) {
		if report.GetStatus().GetFedBackup() == id {
			keepers = append(keepers, report.GetKeeper())
		}
	}
	return keepers
}

// HasEnoughFeeders reports whether keepers can confirm how far a backup reaches with no lone feeder.
func HasEnoughFeeders(b *pb.Backup, roster *pb.Roster) bool {
	return len(b.GetFeeders()) >= min(ledger.ConfirmingFeeders, len(roster.GetKeepers()))
}

// underfedBackups returns the backups of a network of rules 6 for which payments would wait in vain under rules 7.
func underfedBackups(now *pb.GetSettingsResponse, status *pb.NetworkStatus) (ids []uint64) {
	if protocol.RulesOf(now.GetEpoch()) != protocol.Version6 {
		return nil
	}
	for _, b := range now.GetBackups() {
		fed := &pb.Backup{Feeders: feedersOf(b.GetId(), status)}
		if b.GetId() != ledger.UnopenedBackup && !HasEnoughFeeders(fed, now.GetRoster()) {
			ids = append(ids, b.GetId())
		}
	}
	return ids
}

func errNothingToList(id, loneFeeder uint64) error {
	which := "any backup"
	if id != 0 {
		which = fmt.Sprint("backup ", id)
	}
	if loneFeeder != 0 {
		return fmt.Errorf("keeper %d has not brought %s up to date; see `assay status`", loneFeeder, which)
	}
	return fmt.Errorf("no two keepers have brought %s up to date; give them the same --backup, see `assay status`, or trust one alone with --lone-feeder", which)
}

// withoutPlaceholder has an order that lists a backup end the wait for one, if earlier rules have left that.
func withoutPlaceholder(now *pb.GetSettingsResponse, order *pb.Order) *pb.Order {
	if len(order.GetListBackups()) > 0 && findBackup(now, ledger.UnopenedBackup) != nil {
		order.ForgetBackup = new(uint64(ledger.UnopenedBackup))
	}
	return order
}

func findBackup(now *pb.GetSettingsResponse, id uint64) *pb.Backup {
	if at := slices.IndexFunc(now.GetBackups(), func(b *pb.Backup) bool { return b.GetId() == id }); at >= 0 {
		return now.GetBackups()[at]
	}
	return nil
}

// ForgetBackup takes a backup off the record, so that no answer waits for it. If it is the last that is listed, the same order
// lists those that two keepers feed. If there is none and the operator is Cautious, it fails with ErrNeedsForce.
func (o Operator) ForgetBackup(ctx context.Context, id uint64) error {
	now, err := o.settings(ctx)
	if err != nil {
		return err
	}
	forgotten, order := findBackup(now, id), &pb.Order{ForgetBackup: &id}
	if forgotten == nil {
		if repeat, err := o.hasOrdered(ctx, func(past *pb.Order) bool { return past.ForgetBackup != nil && past.GetForgetBackup() == id }); !repeat {
			return cmp.Or(err, fmt.Errorf("the record has no backup %d: see `assay status`", id))
		}
	}
	if isLastListed(now, id) {
		order.ListBackups = slices.DeleteFunc(o.listingsFor(ctx, now, 0, 0), func(b *pb.ListedBackup) bool { return b.GetId() == id })
	}
	_, err = o.give(ctx, now, order)
	return err
}

// SetBackupsClosed closes the list of backups to keepers, or opens it. From rules 7 on it is always closed, so
// closing lists those that two keepers feed, and opening changes nothing.
func (o Operator) SetBackupsClosed(ctx context.Context, closed bool) error {
	now, err := o.settings(ctx)
	if err != nil {
		return err
	}
	order := &pb.Order{CloseBackups: &closed}
	if closed {
		isListed := func(b *pb.ListedBackup) bool { return !findBackup(now, b.GetId()).GetUnlisted() }
		order.ListBackups = slices.DeleteFunc(o.listingsFor(ctx, now, 0, 0), isListed)
	}
	_, err = o.give(ctx, now, withoutPlaceholder(now, order))
	return err
}
