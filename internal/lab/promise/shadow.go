package promise

import (
	"bytes"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// awaitedEpochs is how long an absent host's imported weight is kept.
const awaitedEpochs = 1440

// imports returns the list with which an epoch's settlement goes live, by the orders that were carried out. It is nil for any other.
func (r *run) imports(rec *record) []*pb.ImportRow {
	before := rec.log.Before.GetShadow()
	if before == nil || before.GetLiveEpoch() != 0 {
		return nil
	}
	rows, length := before.GetRows(), before.GetLength()
	for _, o := range r.carriedOut(rec) {
		switch part := o.GetGoLive(); {
		case part.GetCancel():
			rows, length = nil, 0
		case part != nil && int(part.GetFirstRow()) == len(rows):
			rows, length = slices.Concat(rows, part.GetRows()), part.GetLength()
		}
	}
	if len(rows) < int(length) {
		return nil
	}
	return rows
}

// importedWeights returns the excused weight that an epoch leaves each key of its list with, which [checkImportedWeights] judges.
func (r *run) importedWeights(rec *record) map[string]uint64 {
	if rec.log == nil {
		return nil
	}
	weights := map[string]uint64{}
	for _, row := range r.imports(rec) {
		weights[string(row.GetHost())] = 0
	}
	for _, a := range rec.log.After.GetAccounts() {
		if _, listed := weights[string(a.GetKey())]; listed {
			weights[string(a.GetKey())] = a.GetAbsence().GetExcusedWeight()
		}
	}
	return weights
}

// accountBefore returns a key's account as an epoch began, if that is known and the network was founded in shadow.
func (r *run) accountBefore(epoch uint64, key string) *pb.Account {
	log := r.records[epoch-1].log
	if log == nil || log.Before.GetShadow() == nil {
		return nil
	}
	accounts := log.Before.GetAccounts()
	at, found := slices.BinarySearchFunc(accounts, key, func(a *pb.Account, key string) int { return strings.Compare(string(a.GetKey()), key) })
	if !found {
		return nil
	}
	return accounts[at]
}

// shadowEndsOnce checks that a shadow has no money, that it ends just when one list is whole, and what that does to weights.
// [fundsAddUp] and [cashWaits] judge the balances that it brings.
func shadowEndsOnce(r *run, result *Result) {
	for rec := range r.withLogs() {
		before, after := rec.log.Before.GetShadow(), rec.log.After.GetShadow()
		inShadow := before != nil && before.GetLiveEpoch() == 0
		if before == nil && after == nil && !rec.summary.GetParams().GetShadow() {
			continue
		}
		for _, class := range protocol.Classes(rec.summary) {
			result.expect(protocol.ClassParams(rec.summary, class).GetShadow() == inShadow, "epoch %d: class %q runs by the wrong prices", rec.Number, class)
		}
		switch rows := r.imports(rec); {
		case !inShadow:
			result.expect(proto.Equal(before, after), "epoch %d: the shadow had ended, and has changed to {%v}", rec.Number, after)
		case rows == nil:
			result.expect(after != nil && after.GetLiveEpoch() == 0, "epoch %d ends the shadow with no whole list", rec.Number)
			result.expect(proto.Size(rec.log.After.GetTotals()) == 0, "epoch %d is in shadow, and its totals are {%v}", rec.Number, rec.log.After.GetTotals())
		default:
			result.expect(after.GetLiveEpoch() == rec.Number+1, "epoch %d has a whole list, and leaves {%v}", rec.Number, after)
			checkImportedWeights(r, rec, rows, result)
		}
		if inShadow {
			checkAdmissions(r, rec, result)
		}
	}
}

// checkAdmissions requires that an epoch in shadow keeps every account, and has no other but those that the operator opened.
func checkAdmissions(r *run, rec *record, result *Result) {
	admitted, _ := holdings(rec.log.Before)
	for _, o := range r.carriedOut(rec) {
		for _, t := range o.GetTransfers() {
			admitted[string(t.GetHost())] = 0
		}
	}
	for key := range rec.hosts {
		_, found := admitted[key]
		result.expect(found, "epoch %d: %s took part, and was not admitted", rec.Number, r.label([]byte(key)))
	}
	result.expect(len(rec.log.After.GetAccounts()) == len(admitted), "epoch %d leaves %d accounts of %d admitted", rec.Number, len(rec.log.After.GetAccounts()), len(admitted))
}

// checkImportedWeights requires that a list adds nothing to the table, and that each host is paid by at least its old share from then on.
func checkImportedWeights(r *run, rec *record, rows []*pb.ImportRow, result *Result) {
	accounts, scales := map[string]*pb.Account{}, map[string]ratio{}
	for _, a := range rec.log.After.GetAccounts() {
		accounts[string(a.GetKey())] = a
	}
	paceOf := func(a *pb.Account) uint64 {
		return min(a.GetWeight(), 1) * rec.hosts[string(a.GetKey())].GetPayout().GetPace()
	}
	for _, row := range rows {
		if a := accounts[string(row.GetHost())]; paceOf(a) > 0 && row.GetWeight() > 0 {
			scales[a.GetClass()] = ratio{scales[a.GetClass()].over + paceOf(a), scales[a.GetClass()].under + row.GetWeight()}
		}
	}
	for _, row := range rows {
		a, name := accounts[string(row.GetHost())], r.label(row.GetHost())
		result.expect(a.GetWeight() == rec.hosts[string(a.GetKey())].GetPayout().GetNextWeight(), "epoch %d: going live changes the voting weight of %s", rec.Number, name)
		isBanned := a.GetBan() != nil || accounts[string(a.GetOwner())].GetBan() != nil
		onTrial := protocol.FindClass(rec.log.After.GetClasses(), a.GetClass()).GetParams().GetTrial()
		var worth, awaitedUntil uint64
		if row.GetWeight() > 0 && !isBanned && a.GetNonce() == 0 && !onTrial {
			worth = 1
			if scale := scales[a.GetClass()]; scale.under > 0 {
				worth = min(max(scale.of(row.GetWeight()), 1), mostWeight)
			}
			if paceOf(a) == 0 {
				awaitedUntil = rec.Number + awaitedEpochs
			}
		}
		lacking, is := worth-min(worth, a.GetWeight()), a.GetAbsence().GetExcusedWeight()
		least, most := ownExcusedWeight(rec, a.GetKey())
		result.expect(max(lacking, least) <= is && is <= max(lacking, most),
			"epoch %d: %s has an excused weight of %d, and is due from %d to %d", rec.Number, name, is, max(lacking, least), max(lacking, most))
		result.expect(a.GetAbsence().GetAwaitedUntil() == awaitedUntil, "epoch %d: %s is waited for until epoch %d, and not %d", rec.Number, name, a.GetAbsence().GetAwaitedUntil(), awaitedUntil)
	}
}

// ownExcusedWeight bounds what leases and pauses alone leave a key with. It all lapses once a host is no longer known, which a pace rules out.
func ownExcusedWeight(rec *record, key []byte) (least, most uint64) {
	if h := rec.hosts[string(key)]; h != nil {
		due := dueExcusedWeight(h.GetPayout(), h.GetClaim())
		return min(h.GetPayout().GetPace(), 1) * due, due
	}
	// A key with no payout keeps at most what it had, in the epoch's units.
	before := rec.log.Before
	at, found := slices.BinarySearchFunc(before.GetAccounts(), key, func(a *pb.Account, key []byte) int { return bytes.Compare(a.GetKey(), key) })
	if !found || before.GetAccounts()[at].GetAbsence().GetExcusedWeight() == 0 {
		return 0, 0
	}
	a, origin := before.GetAccounts()[at], before.GetTableOrigin()
	if a.GetClass() != protocol.MainClass {
		origin = protocol.FindClass(before.GetClasses(), a.GetClass()).GetTableOrigin()
	}
	class := rec.classes[a.GetClass()]
	if class == nil || origin.GetParams().GetPuzzle() != class.summary.GetParams().GetPuzzle() {
		return 0, mostWeight
	}
	return 0, class.conversion(origin.GetParams())(a.GetAbsence().GetExcusedWeight())
}
