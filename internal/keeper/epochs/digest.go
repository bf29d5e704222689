package epochs

import (
	"bytes"
	"errors"
	"slices"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/bank"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// An epoch's digest is its figures and its orders in brief, so that hundreds of epochs can be read for one
// answer. An index of rules 1 to 4 has none, and they are worked out from the epoch's checkpoints and log.

var errNoDigest = errors.New("the epoch's index has no digest")

func (w *writer) putDigest(epoch *ledger.View) {
	w.put(numberKey(sectionDigest, 0), epoch.Figures())
	for i, order := range epoch.Orders() {
		w.put(numberKey(sectionDigest, uint64(i+1)), order)
	}
}

// storedFigures returns an epoch with the figures in its digest, or with errNoDigest.
func (s *Store) storedFigures(number uint64) (stored, *pb.Figures, error) {
	e, figures := stored{store: s, number: number, summary: new(pb.Epoch)}, new(pb.Figures)
	return e, figures, e.read(func(i index) error {
		if _, err := i.readSummary(); err != nil {
			return err
		}
		if err := i.checkLineage(); err != nil {
			return err
		}
		return i.get(numberKey(sectionDigest, 0), figures, errNoDigest)
	})
}

// Figures returns those of a stored epoch.
func (s *Store) Figures(number uint64) (*pb.Figures, error) { return s.Digests().Figures(number) }

// Digests reads digests for one goroutine.
type Digests struct {
	store *Store
	// Decoded counts the orders that were read, and the accounts and commands of epochs with no digest.
	Decoded int
}

// Digests returns a reader that has counted nothing yet.
func (s *Store) Digests() *Digests { return &Digests{store: s} }

// Figures returns those of a stored epoch.
func (d *Digests) Figures(number uint64) (*pb.Figures, error) {
	if figures, known := d.store.oldFigures.Load(number); known {
		return figures.(*pb.Figures), nil
	}
	e, figures, err := d.store.storedFigures(number)
	if !errors.Is(err, errNoDigest) {
		return figures, err
	}
	_, after, err := d.checkpoints(number)
	if err != nil {
		return nil, err
	}
	figures = ledger.SettledFigures(e.summary, after)
	d.store.oldFigures.Store(number, figures)
	return figures, nil
}

// Orders returns up to limit orders of a stored epoch, as they were carried out, from a place on.
func (d *Digests) Orders(number uint64, from, limit int) (listed []*pb.OrderSummary, _ error) {
	e, _, err := d.store.storedFigures(number)
	if err == nil {
		listed, err = d.storedOrders(e, from, limit)
	}
	if !errors.Is(err, errNoDigest) {
		return listed, err
	}
	listed, err = d.recalledOrders(e)
	return slices.Clone(listed[min(from, len(listed)):min(from+limit, len(listed))]), err
}

func (d *Digests) storedOrders(e stored, from, limit int) ([]*pb.OrderSummary, error) {
	switch first, err := page[pb.OrderSummary](e, numberKey(sectionDigest, 1), 1); {
	case err != nil || len(first) == 0:
		return nil, err
	case first[0].GetStamp() == 0:
		// Version 5 stored the orders from before an upgrade first, with no time, and some with no parts or sums.
		return nil, errNoDigest
	}
	listed, err := page[pb.OrderSummary](e, numberKey(sectionDigest, uint64(from)+1), limit)
	d.Decoded += 1 + len(listed)
	return listed, err
}

func (d *Digests) recalledOrders(e stored) ([]*pb.OrderSummary, error) {
	number := e.number
	before, after, err := d.checkpoints(number)
	if err != nil {
		return nil, err
	}
	recalled := func(o *pb.PastOrder) bool { return o.GetEpoch() != number }
	return d.summarize(e, slices.DeleteFunc(ordersAdded(before, after), recalled))
}

func (d *Digests) checkpoints(number uint64) (before, after *pb.Checkpoint, err error) {
	before, after, err = d.store.Checkpoints(number)
	d.Decoded += len(before.GetAccounts()) + len(after.GetAccounts())
	return before, after, err
}

// summarize finds some orders in the log. That does not say which try of an order counted, so one with several gets no time.
func (d *Digests) summarize(e stored, orders []*pb.PastOrder) ([]*pb.OrderSummary, error) {
	if len(orders) == 0 {
		return nil, nil
	}
	summaries, places, tried := make([]*pb.OrderSummary, len(orders)), map[string]int{}, make([]bool, len(orders))
	for i, past := range orders {
		summaries[i], places[past.GetId()] = bank.Summarize(nil, past, 0), i
	}
	for entry, err := range e.skim() {
		if err != nil {
			return nil, err
		}
		for _, command := range entry.GetBatch().GetCommands() {
			d.Decoded++
			o := command.GetOrder()
			i, sought := places[o.GetId()]
			if !sought || !bytes.Equal(protocol.OrderContentHash(o), orders[i].GetContentHash()) {
				continue
			}
			if tried[i] {
				summaries[i].Stamp = 0
				continue
			}
			summaries[i], tried[i] = bank.Summarize(o, orders[i], entry.GetStamp()), true
		}
	}
	return summaries, nil
}
