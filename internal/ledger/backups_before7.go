package ledger

import pb "kestrelgrid.example/assay/proto/assay/v1"

// Under rules 5 and 6 a keeper's own word lists a backup, and says how far it reaches. Their epochs must still be replayed.

// UnopenedBackup is the ID under which those rules wait for a backup that has never worked. No keeper can feed it.
const UnopenedBackup = 0

func (b *backups) isNewsBefore7(word *pb.Backup) bool {
	listed := withID(b.selfListed, word.GetId())
	switch {
	case listed == nil && b.closed:
		return false
	case word.GetId() == UnopenedBackup:
		return len(b.selfListed) == 0
	case listed == nil:
		return len(b.selfListed) < MaxBackups
	}
	return word.GetIndex() > listed.GetIndex()
}

func (b *backups) listBefore7(word *pb.Backup) {
	b.selfListed = withItem(withoutID(b.selfListed, UnopenedBackup), word, byID)
}

func (b *backups) orderBefore7(o *pb.Order, lastLeavesItsPlace bool) {
	if id := o.GetForgetBackup(); o.ForgetBackup != nil {
		wasLast := len(b.selfListed) == 1 && withID(b.selfListed, id) != nil
		b.selfListed = withoutID(b.selfListed, id)
		if wasLast && id != UnopenedBackup && lastLeavesItsPlace {
			b.selfListed = []*pb.Backup{{Id: UnopenedBackup}}
		}
	}
	if o.CloseBackups != nil {
		b.closed = o.GetCloseBackups()
	}
}
