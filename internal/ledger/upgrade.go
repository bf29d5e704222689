package ledger

import (
	"encoding/hex"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/legacy/rules4"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Today's rules are those from version 5 on. A Ledger that starts from an earlier checkpoint hands
// its entries to package rules4, until that has closed its last epoch and gives a checkpoint back.

var errUpgrading = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this keeper is upgrading its record")

func isEarlier(version uint32) bool {
	return protocol.Version1 <= version && version < protocol.Version5
}

// Upgrading reports whether the open epoch is still under earlier rules.
// Such a View has the summary, the facts and the rosters, but no account, host or claim.
func (v *View) Upgrading() bool { return v.upgrading }

// Stopped returns what keepers need to close an epoch of earlier rules. It is nil unless the record waits for that.
func (v *View) Stopped() *rules4.Stop { return v.stopped }

// Earlier returns the ledger of earlier rules, or nil once those have ended. Only the applying goroutine may use it.
func (l *Ledger) Earlier() *rules4.Ledger { return l.old }

// OpenRecord returns the whole open epoch, under any rules. Only the applying goroutine may use it, until the next entry.
func (l *Ledger) OpenRecord() Record {
	if l.old != nil {
		return recordOf(l.old.Open())
	}
	return l.View()
}

// oldEpoch gives an epoch of rules 3 or 4 all its Details.
type oldEpoch struct{ *rules4.Epoch }

func (e oldEpoch) Lines(key protocol.Key) []*pb.Line { return linesIn(e, key, e.BookedFor(key)) }

func recordOf(old rules4.Record) Record {
	if epoch, hasDetails := old.(*rules4.Epoch); hasDetails {
		return Details(oldEpoch{epoch})
	}
	return old
}

// Lines is Details.Lines for the epoch that the entry settled, under any rules.
func (a Applied) Lines(key protocol.Key) []*pb.Line {
	if epoch, hasLines := a.Settled.(Details); hasLines {
		return epoch.Lines(key)
	}
	return linesIn(a.Settled, key, a.bookedFor(key))
}

func linesIn(epoch Record, key protocol.Key, booked []*pb.Line) []*pb.Line {
	var host *pb.HostRecord
	if position, found := epoch.Find(hex.EncodeToString(key[:])); found {
		host = epoch.Host(position)
	}
	return JoinLines(booked, host, epoch.Summary())
}

func (l *Ledger) oldView() *View {
	e := l.old.Open()
	v := &View{state: state{
		network: l.network, verifier: l.verifier, index: l.index, now: l.now, upgrading: true, stopped: l.old.Stopped(),
		bank: bank.Empty(), summary: proto.CloneOf(e.Summary()), before: e.Before(), table: e.Table(), facts: e.Facts(),
	}}
	v.roster, v.nextRoster = l.old.Rosters()
	return v
}

// applyOld runs an entry under earlier rules, and starts today's if it ends those.
func (l *Ledger) applyOld(entry *pb.Entry) (Applied, error) {
	old, err := l.old.Apply(entry)
	if err != nil {
		return Applied{}, err
	}
	l.now = entry.GetStamp()
	applied := Applied{Results: make([]Result, len(old.Results)), Settled: recordOf(old.Settled), bookedFor: old.BookedFor}
	for i, result := range old.Results {
		applied.Results[i] = Result{Err: result.Err, Changes: result.Changes, Receipt: result.Receipt}
	}
	switch {
	case old.Restart != nil:
		l.old = nil
		err = l.restart(old.Restart)
	case old.Settled != nil && !isEarlier(old.Settled.After().GetVersion()):
		l.old = nil
		err = l.start(old.Settled.After())
	}
	return applied, err
}

// restart begins an epoch again that earlier rules had opened. It still follows its first checkpoint, and keeps its lines.
func (l *Ledger) restart(r *rules4.Restart) error {
	if err := l.start(r.Books); err != nil {
		return err
	}
	l.before, l.beforeHash = r.Before, protocol.CheckpointHash(r.Before)
	l.summary.Attempt, l.summary.UpgradedAt = r.Attempt, l.now
	l.setParams(r.Params)
	l.module = r.Module
	books := l.bankWriter()
	books.Restart(r.Lines, r.Leaving)
	for _, done := range r.Orders {
		books.ListAgain(done.Order, done.Stamp)
	}
	return nil
}
