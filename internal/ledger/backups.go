package ledger

import (
	"cmp"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// The record lists its backups, and how far each reaches. So every keeper knows of one, even while it is down.
// No rule depends on the list: keepers only hold back their answers to orders by it.

const (
	// UnopenedBackup is the ID that stands for a backup which has never worked: one that is set up, or the successor of the last.
	UnopenedBackup = 0
	// MaxBackups is the most that are listed.
	MaxBackups = 8
)

// Backups returns the listed backups, in ascending order of ID.
func (v *View) Backups() []*pb.Backup { return v.backups }

// BackupsClosed reports whether the operator has closed the list, so that no faulty keeper can stop payments with a backup that it invents.
func (v *View) BackupsClosed() bool { return v.backupsClosed }

// Backup returns the backup that is listed under an ID, or nil.
func (v *View) Backup(id uint64) *pb.Backup { return v.findBackup(id) }

// BookedIndex returns the last entry that decided an order or settled an epoch. A backup that has it has all funds as they stand.
func (v *View) BookedIndex() uint64 { return max(v.orderIndex, v.before.GetIndex()) }

// BackupLacking returns a listed backup that lacks an entry, or nil if there is none.
func (v *View) BackupLacking(index uint64) *pb.Backup {
	for _, b := range v.backups {
		if b.GetIndex() < index {
			return b
		}
	}
	return nil
}

// WantsBackup reports whether a keeper's word on a backup would change the list.
func (v *View) WantsBackup(word *pb.Backup) bool { return !v.Upgrading() && v.isNews(word) }

// IsOrder reports whether a command is of a kind whose answer may wait for the backups.
func IsOrder(cmd *pb.Command) bool {
	return cmd.GetOrder() != nil || cmd.GetOwnerOrder() != nil || cmd.GetInstruction() != nil || cmd.GetEnrolment() != nil || cmd.GetGoodbye().GetPauseUntil() > 0
}

// noteIfOrder is called for each command that has changed the ledger, as a final refusal does too.
func (l *Ledger) noteIfOrder(cmd *pb.Command) {
	if IsOrder(cmd) {
		l.orderIndex = l.index
	}
}

func (s *state) findBackup(id uint64) *pb.Backup {
	for _, b := range s.backups {
		if b.GetId() == id {
			return b
		}
	}
	return nil
}

func (s *state) isNews(word *pb.Backup) bool {
	listed := s.findBackup(word.GetId())
	switch {
	case !s.isKeeper(word.GetKeeper()), listed == nil && s.backupsClosed:
		return false
	case word.GetId() == UnopenedBackup:
		return len(s.backups) == 0
	case listed == nil:
		return len(s.backups) < MaxBackups
	}
	return word.GetIndex() > listed.GetIndex()
}

func (s *state) planBackup(word *pb.Backup) (change, error) {
	if word.GetIndex() >= s.index || !s.isNews(word) {
		return nil, nil
	}
	return func(l *Ledger) {
		l.forgetBackup(UnopenedBackup)
		l.forgetBackup(word.GetId())
		l.backups = append(l.backups, word)
		slices.SortFunc(l.backups, func(a, b *pb.Backup) int { return cmp.Compare(a.GetId(), b.GetId()) })
	}, nil
}

// giveUpBackup keeps the last backup's place for a successor, since keepers that will not feed that cannot know of it.
func (l *Ledger) giveUpBackup(id uint64) {
	wasLast := len(l.backups) == 1 && l.findBackup(id) != nil
	l.forgetBackup(id)
	if wasLast && id != UnopenedBackup && l.hasRules6() {
		l.backups = []*pb.Backup{{Id: UnopenedBackup}}
	}
}

// forgetBackup replaces the list, which Views share.
func (l *Ledger) forgetBackup(id uint64) {
	l.backups = slices.DeleteFunc(slices.Clone(l.backups), func(b *pb.Backup) bool { return b.GetId() == id })
}
