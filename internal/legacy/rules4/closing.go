package rules4

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// The first entry of version 5 stops the open epoch. Keepers then check what is left of it, and work out from their archives
// what rules 1 to 3 forgot. These rules end once a majority have logged the same closing. docs/protocol-stored.md has the steps.

// maxClosingParts bounds the memory that one keeper's closing can take.
const maxClosingParts = 1 << 12

var errStopped = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "the keepers are closing an epoch of earlier rules")

// Stop is an epoch as it stood when it was stopped. Any goroutine may read it.
type Stop struct {
	Before *pb.Checkpoint
	// Books is the state as a checkpoint of the same epoch, with all claims refunded. Its settings are the next epoch's.
	Books *pb.Checkpoint
	// Lines are those that the epoch has booked, each account's oldest first, and Transfers the orders of rules 3 and 4 behind them.
	Lines     []*pb.Line
	Transfers []*pb.Order
	// Unchecked lists the opened claims that were not final, in order.
	Unchecked []*Unchecked
	// Module is the epoch's puzzle, unless that is built in.
	Module []byte
}

// Restart is what an epoch with no seed takes along when later rules begin it again.
type Restart struct {
	// Stop has the books with the recall.
	Stop
	Params *pb.Params
	// Attempt is one for which no keeper has signed a challenge.
	Attempt uint32
	// Leaving has the keys that have said goodbye.
	Leaving map[protocol.Key]bool
	// Orders are all that the epoch has carried out.
	Orders []CarriedOut
}

// closing is the state of a stopped epoch.
type closing struct {
	stop *Stop
	// rulings holds, by claim, those since the stop. Each is another keeper's.
	rulings map[uint32][]*pb.Ruling
	// words holds, by keeper, the parts of its closing. Those that have yet to come are nil.
	words map[uint64][]*pb.Recall
}

// Stopped returns nil until the open epoch is stopped.
func (l *Ledger) Stopped() *Stop {
	if l.closing == nil {
		return nil
	}
	return l.closing.stop
}

// Stop stops the open epoch at a stamp, unless it is stopped.
func (l *Ledger) Stop(stamp int64) error {
	if l.closing != nil {
		return nil
	}
	if err := l.upgradeTo(protocol.Version4, stamp); err != nil {
		return err
	}
	l.now = stamp
	l.bank.sorted()
	stop := &Stop{Before: l.before, Books: l.books(), Lines: slices.Concat(slices.Collect(l.Booked())...), Transfers: l.transfers, Module: l.module}
	if l.voting != nil {
		l.endWindows()
		stop.Unchecked = l.unchecked()
	}
	l.closing = &closing{stop: stop, rulings: map[uint32][]*pb.Ruling{}, words: map[uint64][]*pb.Recall{}}
	return nil
}

// applyStopped runs an entry of version 5.
func (l *Ledger) applyStopped(entry *pb.Entry) (applied Applied, err error) {
	if err := l.Stop(entry.GetStamp()); err != nil {
		return Applied{}, err
	}
	l.now = entry.GetStamp()
	for _, cmd := range entry.GetBatch().GetCommands() {
		applied.Results = append(applied.Results, l.runStopped(cmd))
	}
	l.count(nil)
	parts := l.agreedClosing()
	if parts == nil {
		return applied, nil
	}
	for _, part := range parts {
		l.recall(part, l.index)
	}
	if l.voting == nil {
		applied.Restart = l.restart()
		return applied, nil
	}
	l.giveUpTheRest()
	applied.Settled, err = l.settle()
	return applied, err
}

func (l *Ledger) runStopped(cmd *pb.Command) Result {
	switch kind := cmd.GetKind().(type) {
	case *pb.Command_Ruling:
		return Result{Changes: l.noteLastRuling(kind.Ruling)}
	case *pb.Command_Closing:
		return Result{Changes: l.noteClosing(kind.Closing)}
	}
	return Result{Err: errStopped}
}

// noteClosing reports whether a part of a closing counts. It replaces an earlier one, as its keeper may have mended its archive since.
func (l *Ledger) noteClosing(c *pb.Closing) bool {
	wellFormed := c.GetPart() < c.GetParts() && c.GetParts() <= maxClosingParts && checkRecallShape(c.GetRecall()) == nil
	if !wellFormed || c.GetEpoch() != l.Number() || !l.isKeeper(c.GetKeeper()) {
		return false
	}
	words := l.closing.words
	if len(words[c.GetKeeper()]) != int(c.GetParts()) {
		words[c.GetKeeper()] = make([]*pb.Recall, c.GetParts())
	}
	words[c.GetKeeper()][c.GetPart()] = cmp.Or(c.GetRecall(), new(pb.Recall))
	return true
}

// agreedClosing returns the parts of the whole closing that a majority have logged, or nil.
func (l *Ledger) agreedClosing() []*pb.Recall {
	for _, word := range l.closing.words {
		agreeing := 0
		for _, other := range l.closing.words {
			if !slices.Contains(word, nil) && slices.EqualFunc(word, other, func(a, b *pb.Recall) bool { return proto.Equal(a, b) }) {
				agreeing++
			}
		}
		if agreeing >= l.majority() {
			return word
		}
	}
	return nil
}

// books returns the state in the form of Stop.Books.
func (l *Ledger) books() *pb.Checkpoint {
	c := &pb.Checkpoint{
		Version: protocol.Version5, Epoch: l.Number(), Index: l.index, Stamp: l.now, PreviousHash: l.before.GetPreviousHash(),
		Params: l.nextParams, Module: l.nextModule, HoldEpoch: l.summary.GetHoldEpoch(), DueAt: l.summary.GetDueAt(),
		Roster: l.roster, NextRoster: l.nextRoster, PaymentsKey: l.paymentsKey,
		Totals: l.totals.message(), TableOrigin: OriginOf(l.before), FactCount: l.nextFact(), FactsHash: l.factsHash,
		Orders: slices.Clone(l.orders), Cutoffs: slices.Clone(l.cutoffs),
	}
	for _, a := range l.bank.sorted() {
		h := a.read()
		h.refund()
		c.Accounts = append(c.Accounts, a.message(h))
	}
	return c
}

func (l *Ledger) restart() *Restart {
	r := &Restart{Stop: *l.closing.stop, Params: l.params(), Attempt: l.summary.GetAttempt(), Leaving: map[protocol.Key]bool{}}
	r.Books, r.Orders = l.books(), l.carriedOut
	if l.Phase() > pb.Phase_PHASE_WAITING {
		r.Attempt++
	}
	for _, a := range l.bank.all {
		if a.read().leaving {
			r.Leaving[a.key] = true
		}
	}
	return r
}
