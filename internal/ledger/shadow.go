package ledger

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/support/shallow"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// In shadow every price is 0, so it is the operator who bounds fakes: only its orders open accounts, and only an account can claim.
// Orders then gather a list of balances and weights, which has no effect until a settlement finds it whole.

var errNotAdmitted = pb.Refuse(pb.Reason_REASON_UNFUNDED, "the network is in shadow, and this key has no account; ask the operator to admit it, which takes no deposit")

func (s *state) inShadow() bool { return protocol.InShadow(s.shadow) }

// Shadow returns what the checkpoint would have, without the rows, and how many of those there are. It is nil if the network never was in shadow.
func (v *View) Shadow() (_ *pb.Shadow, rows uint32) {
	if v.shadow == nil {
		return nil, 0
	}
	brief := shallow.Copy(v.shadow)
	brief.Rows = nil
	return brief, uint32(len(v.shadow.GetRows()))
}

// priced returns the settings that the open epoch runs by, given those that were ordered.
func (s *state) priced(p *pb.Params) *pb.Params {
	if s.inShadow() {
		return protocol.ShadowParams(p)
	}
	return p
}

// needAdmitted takes nil for a key with no account.
func (s *state) needAdmitted(a *bank.Account) error {
	if a == nil && s.inShadow() {
		return errNotAdmitted
	}
	return nil
}

func checkGoLiveShape(o *pb.Order) error {
	part := o.GetGoLive()
	switch rows := uint64(len(part.GetRows())); {
	case o.GetParams().GetShadow():
		return malformed("no order has settings in shadow: only a genesis begins that")
	case part == nil:
		return nil
	case part.GetCancel() && (rows > 0 || len(part.GetListHash()) > 0 || part.GetLength() > 0 || part.GetFirstRow() > 0):
		return malformed("a cancellation of going live has no list")
	case part.GetCancel():
		return nil
	case rows == 0 || rows > protocol.MaxTransfers || uint64(part.GetFirstRow())+rows > uint64(part.GetLength()):
		return malformed("an order to go live has 1 to %d rows, all within its list", protocol.MaxTransfers)
	}
	return checkImportList(part.GetListHash(), part.GetLength(), part.GetRows())
}

func checkImportList(hash []byte, length uint32, rows []*pb.ImportRow) error {
	if len(hash) != sha256.Size || length > protocol.MaxImportRows {
		return malformed("a list that goes live has a hash of %d bytes, and at most %d rows", sha256.Size, protocol.MaxImportRows)
	}
	var last []byte
	for _, row := range rows {
		if err := bank.CheckKey(row.GetHost()); err != nil {
			return err
		}
		if bytes.Compare(last, row.GetHost()) >= 0 {
			return malformed("key %x is repeated or out of order in the list that goes live", row.GetHost())
		}
		last = row.GetHost()
	}
	return nil
}

// checkImportSums keeps the sums of balances and of weights from overflowing.
func checkImportSums(lists ...[]*pb.ImportRow) error {
	var balances, weights uint64
	for _, rows := range lists {
		for _, row := range rows {
			if row.GetBalance() > bank.MaxSupply-balances || row.GetWeight() > bank.MaxSupply-weights {
				return pb.Refuse(pb.Reason_REASON_LIMIT, "a list's balances may add up to %d, and so may its weights", uint64(bank.MaxSupply))
			}
			balances, weights = balances+row.GetBalance(), weights+row.GetWeight()
		}
	}
	return nil
}

// checkShadow refuses a checkpoint whose shadow the rules could not have made.
func checkShadow(c *pb.Checkpoint) error {
	shadow := c.GetShadow()
	hasFunds := func(a *pb.Account) bool { return protocol.Total(a) > 0 }
	lacksAccount := func(row *pb.ImportRow) bool {
		_, found := slices.BinarySearchFunc(c.GetAccounts(), row.GetHost(), bank.StoredByKey)
		return !found
	}
	switch {
	case c.GetParams().GetShadow() || slices.ContainsFunc(c.GetClasses(), func(class *pb.Class) bool { return class.GetParams().GetShadow() }):
		return malformed("a checkpoint's settings have their prices, also in shadow")
	case shadow == nil:
		return nil
	case c.GetVersion() < protocol.Version7:
		return malformed("a network can be in shadow only from rules 7")
	case protocol.InShadow(shadow) && slices.ContainsFunc(c.GetAccounts(), hasFunds):
		return malformed("in shadow no account has funds")
	case len(shadow.GetRows()) > int(shadow.GetLength()) || slices.ContainsFunc(shadow.GetRows(), lacksAccount):
		return malformed("the list that goes live has more rows than its length, or a key with no account")
	case shadow.GetLength() == 0:
		return nil
	}
	return cmp.Or(checkImportList(shadow.GetListHash(), shadow.GetLength(), shadow.GetRows()), checkImportSums(shadow.GetRows()))
}

// checkAgainstShadow refuses a credit in shadow, and rows that do not continue the list.
func (s *state) checkAgainstShadow(o *pb.Order) error {
	part, held := o.GetGoLive(), s.shadow.GetRows()
	credits := func(t *pb.Transfer) bool { return t.GetCredit() > 0 }
	switch {
	case s.inShadow() && slices.ContainsFunc(o.GetTransfers(), credits):
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the network is in shadow, and has no funds: a credit of 0 admits a host, and `assay go-live` loads balances")
	case part == nil:
		return nil
	case !s.inShadow():
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the network is live")
	case part.GetCancel():
		return nil
	case s.shadow.GetLength() > 0 && (part.GetLength() != s.shadow.GetLength() || !bytes.Equal(part.GetListHash(), s.shadow.GetListHash())):
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "another list is being loaded; `assay go-live --cancel` drops it")
	case int(part.GetFirstRow()) < len(held):
		return nil
	case int(part.GetFirstRow()) > len(held) || len(held) > 0 && bytes.Compare(held[len(held)-1].GetHost(), part.GetRows()[0].GetHost()) >= 0:
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "these rows do not follow the %d that are loaded", len(held))
	}
	for _, row := range part.GetRows() {
		if s.bank.Of(row.GetHost()) == nil {
			return pb.Refuse(pb.Reason_REASON_NOT_FOUND, "key %x has no account, so it must be admitted first", row.GetHost())
		}
	}
	return checkImportSums(held, part.GetRows())
}

// gather adds rows to the list, unless it has them already, or drops it.
func (l *Ledger) gather(part *pb.GoLive) {
	switch held := l.shadow.GetRows(); {
	case part.GetCancel():
		l.shadow = new(pb.Shadow)
	case int(part.GetFirstRow()) == len(held):
		l.shadow = &pb.Shadow{ListHash: part.GetListHash(), Length: part.GetLength(), Rows: slices.Concat(held, part.GetRows())}
	}
}
