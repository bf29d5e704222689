package ledger

import (
	"cmp"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// The operator lists backups, and each keeper says how far the one that it feeds reaches. No other rule depends
// on either: keepers only hold back their answers to orders by them. journal/listed-backups.md has the reasons.

const (
	// MaxBackups is the most that are listed.
	MaxBackups = 8
	// ConfirmingFeeders is how many keepers include a sound one.
	ConfirmingFeeders = 2
)

// backups is what the record has on backups. Views share its lists, so they are replaced and never changed.
type backups struct {
	// listed is in ascending order of ID.
	listed []*pb.ListedBackup
	// words has each keeper's last one, in ascending order of keeper.
	words []*pb.Backup
	// selfListed and closed take the place of both before rules 7.
	selfListed []*pb.Backup
	closed     bool
}

// backupsOf lists in the first epoch of rules 7 all that payments waited for before, so that none goes out sooner.
func backupsOf(c *pb.Checkpoint) backups {
	if c.GetVersion() < protocol.Version7 {
		return backups{selfListed: c.GetBackups(), closed: c.GetBackupsClosed()}
	}
	listed := slices.Clone(c.GetListedBackups())
	for _, b := range c.GetBackups() {
		listed = append(listed, &pb.ListedBackup{Id: b.GetId()})
	}
	return backups{listed: listed, words: c.GetBackupWords()}
}

// Backups returns those that are listed or fed, in ascending order of ID, each with its confirmed reach.
func (v *View) Backups() (known []*pb.Backup) {
	if !v.hasRules7() {
		return v.backups.selfListed
	}
	var ids []uint64
	for _, b := range v.backups.listed {
		ids = append(ids, b.GetId())
	}
	for _, word := range v.backups.words {
		ids = append(ids, word.GetId())
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		known = append(known, v.describeBackup(id))
	}
	return known
}

// ListedBackups returns those of Backups that every keeper's answers to orders wait for.
func (v *View) ListedBackups() []*pb.Backup {
	return slices.DeleteFunc(slices.Clone(v.Backups()), (*pb.Backup).GetUnlisted)
}

// Backup returns the one of Backups that has an ID, or nil.
func (v *View) Backup(id uint64) *pb.Backup { return withID(v.Backups(), id) }

// describeBackup takes each figure from the second highest word. Unless the operator trusts a keeper alone, no liar can raise it.
func (s *state) describeBackup(id uint64) *pb.Backup {
	listing := withID(s.backups.listed, id)
	b := &pb.Backup{Id: id, Unlisted: listing == nil, LoneFeeder: listing.GetLoneFeeder()}
	var words []*pb.Backup
	for _, word := range s.backups.words {
		if word.GetId() != id {
			continue
		}
		b.Feeders = append(b.Feeders, word.GetKeeper())
		words = append(words, word)
		if word.GetKeeper() == b.GetLoneFeeder() || len(s.roster.GetKeepers()) == 1 {
			words = append(words, word)
		}
	}
	if len(words) >= ConfirmingFeeders { // guard: two-feeders
		b.Index, b.Stamp, b.Epoch = confirmed(words, (*pb.Backup).GetIndex), confirmed(words, (*pb.Backup).GetStamp), confirmed(words, (*pb.Backup).GetEpoch)
	}
	return b
}

// confirmed returns the highest figure that ConfirmingFeeders of some words reach, or the lowest of fewer.
func confirmed[T cmp.Ordered](words []*pb.Backup, figure func(*pb.Backup) T) T {
	figures := make([]T, len(words))
	for i, word := range words {
		figures[i] = figure(word)
	}
	slices.Sort(figures)
	return figures[max(len(figures)-ConfirmingFeeders, 0)]
}

// keepWordsOf drops the words of keepers that have left. A liar that came back under a new ID would count twice.
func (b *backups) keepWordsOf(roster *pb.Roster) {
	hasLeft := func(word *pb.Backup) bool { return protocol.FindKeeper(roster.GetKeepers(), word.GetKeeper()) == nil }
	b.words = slices.DeleteFunc(slices.Clone(b.words), hasLeft)
}

// BookedIndex returns the last entry that decided an order or settled an epoch. A backup that has it has all funds as they stand.
func (v *View) BookedIndex() uint64 { return max(v.orderIndex, v.before.GetIndex()) }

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

// WantsBackup reports whether a keeper's word on a backup would change the record.
func (v *View) WantsBackup(word *pb.Backup) bool { return !v.Upgrading() && v.isNews(word) }

func (s *state) isNews(word *pb.Backup) bool {
	switch {
	case !s.isKeeper(word.GetKeeper()):
		return false
	case !s.hasRules7():
		return s.backups.isNewsBefore7(word)
	}
	at, found := slices.BinarySearchFunc(s.backups.words, word, byKeeper)
	return word.GetId() != 0 && (!found || word.GetIndex() > s.backups.words[at].GetIndex())
}

func byKeeper(a, b *pb.Backup) int { return cmp.Compare(a.GetKeeper(), b.GetKeeper()) }

func (s *state) planBackup(word *pb.Backup) (change, error) {
	switch {
	case word.GetIndex() >= s.index || !s.isNews(word):
		return nil, nil
	case !s.hasRules7():
		return func(l *Ledger) { l.backups.listBefore7(word) }, nil
	}
	kept := &pb.Backup{Id: word.GetId(), Keeper: word.GetKeeper(), Index: word.GetIndex(), Stamp: word.GetStamp(), Epoch: word.GetEpoch()}
	return func(l *Ledger) { l.backups.words = withItem(l.backups.words, kept, byKeeper) }, nil
}

// checkListedBackups refuses the list of an order that is not in ascending order of ID, or has ID 0.
func checkListedBackups(list []*pb.ListedBackup) error {
	var last uint64
	for _, b := range list {
		if b.GetId() <= last {
			return malformed("the IDs of listed backups must ascend, from 1 on")
		}
		last = b.GetId()
	}
	if len(list) > MaxBackups {
		return malformed("an order lists at most %d backups, not %d", MaxBackups, len(list))
	}
	return nil
}

func (s *state) checkRoomForBackups(o *pb.Order) error {
	if len(o.GetListBackups()) > 0 && len(s.backups.after(o).listed) > MaxBackups {
		return pb.Refuse(pb.Reason_REASON_LIMIT, "at most %d backups are listed; forget one first", MaxBackups)
	}
	return nil
}

func (l *Ledger) orderBackups(o *pb.Order) {
	if !l.hasRules7() {
		l.backups.orderBefore7(o, l.hasRules6())
		return
	}
	l.backups = l.backups.after(o)
}

// after returns the backups as an order leaves them.
func (b backups) after(o *pb.Order) backups {
	if o.ForgetBackup != nil {
		b.listed, b.words = withoutID(b.listed, o.GetForgetBackup()), withoutID(b.words, o.GetForgetBackup())
	}
	for _, listing := range o.GetListBackups() {
		b.listed = withItem(b.listed, listing, byID)
	}
	return b
}

type identified interface{ GetId() uint64 }

func byID[T identified](a, b T) int { return cmp.Compare(a.GetId(), b.GetId()) }

func withID[T identified](list []T, id uint64) (found T) {
	if at := slices.IndexFunc(list, func(item T) bool { return item.GetId() == id }); at >= 0 {
		return list[at]
	}
	return found
}

func withoutID[T identified](list []T, id uint64) []T {
	return slices.DeleteFunc(slices.Clone(list), func(item T) bool { return item.GetId() == id })
}

// withItem returns a copy of a sorted list in which an item has its place, and has replaced any that sorts the same.
func withItem[T any](sorted []T, item T, compare func(a, b T) int) []T {
	at, found := slices.BinarySearchFunc(sorted, item, compare)
	rest := sorted[at:]
	if found {
		rest = rest[1:]
	}
	return slices.Concat(sorted[:at], []T{item}, rest)
}
