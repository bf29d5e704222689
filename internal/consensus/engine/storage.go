package engine

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/voting"
	"kestrelgrid.example/assay/internal/storage/wal"
)

// A log holds a snapshot, one stored entry for each index after it, and the meta blob.
// Each begins with a format byte. Raft's entries and snapshots begin with 1 to 6, and its meta blob with a letter.
const (
	formatEntry    = 7
	formatSnapshot = 8
	formatMeta     = 9
)

func encodeAs(format byte, value any) []byte { return encode(&format, value) }

func decodeAs(format byte, data []byte, value any) error {
	if len(data) == 0 || data[0] != format {
		return errors.New("it has an unknown format")
	}
	return decode(data[1:], value)
}

// pageBytes is how much of the log is read at once.
const pageBytes = 4 << 20

// storedEntry is an entry on the disk.
type storedEntry struct {
	Kind      ItemKind
	Stamp     int64
	EndsBlock bool
	Data      []byte
	// ClosedBy is the commit of a closing entry. The entry is written again when that is known.
	ClosedBy voting.Certificate
}

// Meta is what a keeper must remember beside its entries. They are stored together or not at all.
type Meta struct {
	// Whole is set once the disk has held the whole record. One that is being refilled lacks it, however often it restarts.
	Whole bool
	// Committed may lag. It is learnt again.
	Committed uint64
	State     voting.State
}

// ReadMeta returns a log's Meta.
func ReadMeta(log *wal.Log) (stored Meta, err error) {
	err = decodeAs(formatMeta, log.Meta(), &stored)
	return stored, err
}

// Blob returns m as a log holds it.
func (m *Meta) Blob() []byte { return encodeAs(formatMeta, m) }

// Bootstrap makes an empty log a founding member of a new record. It is for set-up only.
// A keeper never calls it when it starts, so one that has lost its disk cannot found a second record.
func Bootstrap(log *wal.Log, members []uint64) error {
	roster := slices.Sorted(slices.Values(members))
	if err := checkRoster(roster); err != nil {
		return err
	}
	if !log.Empty() {
		return errors.New("the data folder already holds a record")
	}
	first := snapshotAt(consensus.Origin{Index: 1, Roster: roster}, 0)
	return Persist(log, []Write{{meta: Meta{Whole: true, Committed: first.At.Index, State: voting.Start(first.Generation)}, install: first}})
}

// checkRoster takes a sorted list.
func checkRoster(ids []uint64) error {
	if len(ids) == 0 || len(ids) > consensus.MaxMembers {
		return fmt.Errorf("a record needs 1 to %d keepers, not %d", consensus.MaxMembers, len(ids))
	}
	var previous uint64
	for _, id := range ids {
		if id <= previous {
			return fmt.Errorf("keeper ID %d is zero, repeated or out of order", id)
		}
		previous = id
	}
	return nil
}

// Write is disk work. What it lets the keeper sign is signed only once Node.Written has it.
type Write struct {
	number uint64
	meta   Meta
	// entries replace all from the index first onwards.
	first   uint64
	entries []storedEntry
	// install replaces every entry. compact replaces those up to through.
	install, compact *Snapshot
	through          uint64
	// isApplied is set if the Machine has the state of install already.
	isApplied bool

	end consensus.DiskEnd
	// isQuick is set on the writes of the two rounds. The log guards them against damage only with its next sync.
	isQuick bool
	// rejoins is set if the keeper is Current once the write is durable.
	rejoins bool
	// The small files are written before the log, if before is set, and after its sync.
	before func() error
	after  []func() error
}

// Persist makes writes durable, with one sync for all. It must be given a Node's writes in order, and may run beside the Node.
func Persist(log *wal.Log, writes []Write) error {
	for i, w := range writes {
		if w.before != nil {
			if err := w.before(); err != nil {
				return err
			}
		}
		if i+1 < len(writes) && len(w.entries) == 0 && w.install == nil && w.compact == nil {
			continue // the next has a later meta blob
		}
		if err := w.store(log); err != nil {
			return fmt.Errorf("writing the log: %w", err)
		}
	}
	sync := log.Flush
	if slices.ContainsFunc(writes, func(w Write) bool { return !w.isQuick }) {
		sync = log.Sync
	}
	if err := sync(); err != nil { // guard: sync-votes
		return fmt.Errorf("syncing the log: %w", err)
	}
	for _, w := range writes {
		for _, do := range w.after {
			if err := do(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w Write) store(log *wal.Log) error {
	blob := w.meta.Blob()
	if w.install != nil {
		return log.Restart(w.install.At.Index, encodeAs(formatSnapshot, w.install), blob)
	}
	data := make([][]byte, len(w.entries))
	for i := range w.entries {
		data[i] = encodeAs(formatEntry, &w.entries[i])
	}
	if err := log.Write(w.first, data, blob); err != nil || w.compact == nil {
		return err
	}
	return log.Discard(w.compact.At.Index, encodeAs(formatSnapshot, w.compact), w.through)
}

func readSnapshot(log *wal.Log) (*Snapshot, error) {
	s := new(Snapshot)
	if err := decodeAs(formatSnapshot, log.SnapshotData(), s); err != nil {
		return nil, fmt.Errorf("the log's snapshot: %w", err)
	}
	return s, nil
}

// readEntries shows visit the stored entries from one index to another, inclusive, until it returns false.
func readEntries(log *wal.Log, from, to uint64, visit func(index uint64, e storedEntry) bool) error {
	for next := from; next <= to; {
		page, err := log.Read(next, to+1, pageBytes)
		if err != nil {
			return fmt.Errorf("reading entry %d: %w", next, err)
		}
		for _, raw := range page {
			var e storedEntry
			if err := decodeAs(formatEntry, raw, &e); err != nil {
				return fmt.Errorf("entry %d: %w", next, err)
			}
			if !visit(next, e) {
				return nil
			}
			next++
		}
	}
	return nil
}

// Entries yields the batches from one index to another, inclusive. They
// must have been applied. If they have been compacted, it yields an error.
func Entries(log *wal.Log, from, to uint64) iter.Seq2[consensus.Entry, error] {
	const firstEntry = 2 // a new record's origin is 1
	return func(yield func(consensus.Entry, error) bool) {
		err := readEntries(log, max(from, firstEntry), to, func(index uint64, e storedEntry) bool {
			return e.Kind != Batch || yield(consensus.Entry{Index: index, Stamp: e.Stamp, Data: e.Data, EndsBlock: e.EndsBlock}, nil)
		})
		if err != nil {
			yield(consensus.Entry{}, err)
		}
	}
}

// open reads all that the keeper has stored. A disk that is past its floor raises that before the keeper signs anything.
func (n *Node) open() (err error) {
	n.floor, err = readFloor(n.cfg.Floor)
	if err != nil {
		return err
	}
	if !n.cfg.Log.Empty() && n.cfg.Bequest == nil {
		if err := n.load(); err != nil {
			return err
		}
	}
	if err := n.recallDiskEnd(); err != nil {
		return err
	}
	if store := n.raiseFloor(); store != nil {
		return store()
	}
	return nil
}

// load reads a log that is not empty.
func (n *Node) load() error {
	log := n.cfg.Log
	stored, err := ReadMeta(log)
	if err != nil {
		return fmt.Errorf("the log's record of votes: %w", err)
	}
	snapshot, err := readSnapshot(log)
	if err != nil {
		return err
	}
	n.startAt(snapshot)
	n.queueTask(Task{index: snapshot.At.Index, state: snapshot.State})
	n.state = stored.State // guard: remember-votes
	n.whole, n.committed, n.storedCommitted = stored.Whole, stored.Committed, stored.Committed
	if stored.Whole { // guard: empty-until-whole
		n.self.standing = Restarted // guard: unsure-after-start
	}
	last, _ := log.LastIndex() // it cannot fail
	err = readEntries(log, snapshot.At.Index+1, last, func(_ uint64, e storedEntry) bool {
		link := NewItem(e.Kind, e.Data).Link(e.Stamp, e.EndsBlock)
		point := link.After(n.chain.last().point)
		n.chain.put(step{link, point}, 0, nil)
		if len(e.ClosedBy) > 0 {
			n.noteClosed(point, e.Data, e.ClosedBy)
		}
		return n.err == nil
	})
	if err != nil || n.err != nil {
		return errors.Join(err, n.err)
	}
	if n.committed < snapshot.At.Index || n.committed > last || !slices.Equal(n.eras[len(n.eras)-1].Hash(), n.state.Generation.Hash()) {
		return errors.New("the log's record of votes does not fit its entries")
	}
	n.disk = n.diskEnd()
	return nil
}

func (n *Node) diskEnd() consensus.DiskEnd {
	last := n.chain.last()
	return consensus.DiskEnd{Index: last.point.Index, Term: n.term(), Stamp: last.Stamp}
}

// persist hands out a write, with the state as it now is.
func (n *Node) persist(w Write) {
	n.writes++
	w.number, w.end = n.writes, n.diskEnd()
	w.meta = Meta{Whole: n.whole, Committed: n.committed, State: n.state}
	if !w.isQuick {
		n.storedCommitted = n.committed
	}
	if store := n.raiseFloor(); store != nil {
		w.after = append(w.after, store)
	}
	n.noteDiskEnd(&w)
	n.unwrittenBytes += w.bytes()
	n.pace.BeginWrite()
	n.out.Writes = append(n.out.Writes, w)
}

func (w Write) bytes() (total int) {
	for _, e := range w.entries {
		total += len(e.Data)
	}
	return total
}

// store persists the state together with a stretch, whose parent the chain holds and whose items are at hand.
func (n *Node) store(s stretch) {
	s = n.chain.trim(s)
	if len(s.steps) > 0 && s.parent.Index < n.committed {
		n.halt(fmt.Errorf("a bug would have replaced committed entry %d", s.parent.Index+1))
		return
	}
	w := Write{first: s.parent.Index + 1, isQuick: true}
	for _, st := range s.steps {
		item, _ := n.findItem(st.Item)
		w.entries = append(w.entries, storedEntry{Kind: st.Kind, Stamp: st.Stamp, EndsBlock: st.EndsBlock, Data: item.Data})
	}
	for i, st := range s.steps {
		n.chain.put(st, n.writes+1, w.entries[i].Data)
		n.fetching.release(st.Item)
	}
	n.persist(w)
}

// Written reports that the writes of one Persist are durable. Only here does a keeper come to owe a vote.
func (n *Node) Written(writes []Write) {
	n.oweGuardedLocks()
	isGuarded := slices.ContainsFunc(writes, func(w Write) bool { return !w.isQuick })
	for _, w := range writes {
		n.written = w.number
		n.unwrittenBytes -= w.bytes()
		n.pace.EndWrite()
		for i := range w.entries {
			if m := n.chain.at(w.first + uint64(i)); m != nil && m.write == w.number {
				m.data = nil
			}
		}
		if w.isApplied {
			n.queueTask(Task{index: w.install.At.Index})
		} else if w.install != nil {
			n.queueTask(Task{index: w.install.At.Index, state: w.install.State})
		}
		if w.rejoins {
			n.becomeCurrent(w.meta.Committed)
		}
		if n.self.standing != Restarted || w.isApplied {
			n.disk = w.end
		}
		if w.meta.State.Generation.Number == n.state.Generation.Number {
			n.owe(w.meta.State.Owed(), isGuarded) // guard: sign-what-is-durable
		}
	}
	if len(n.ballots.unguarded) > 0 && n.written == n.writes {
		n.persist(Write{isQuick: true})
	}
}

// dataAt returns the data of an entry after the chain's base.
func (n *Node) dataAt(index uint64) []byte {
	data := n.chain.at(index).data
	if data != nil {
		return data
	}
	n.halt(readEntries(n.cfg.Log, index, index, func(_ uint64, e storedEntry) bool {
		data = e.Data
		return true
	}))
	return data
}
