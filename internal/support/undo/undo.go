// Package undo lets readers see memory as it was a few steps ago, while one writer goes on changing it.
// The writer notes what a cell holds before it changes it. A reader loads the cell, and then looks for a later note of it.
package undo

import (
	"iter"
	"sort"
	"sync"
	"sync/atomic"
)

// Log has the notes of the latest steps. All but After is for the writer alone.
type Log struct {
	room int
	now  mark

	mu sync.Mutex
	// ends has the ends of the steps that changed anything, oldest first.
	ends []mark
}

type note struct {
	before iter.Seq2[any, any]
	next   atomic.Pointer[note]
}

// mark is a place in a Log: its last note, and the cells of all notes so far.
type mark struct {
	step  uint64
	last  *note
	cells int
}

// NewLog returns a log that keeps the values of so many cells, beside those of the step under way.
func NewLog(room int) *Log {
	start := mark{last: new(note)}
	return &Log{room: room, now: start, ends: []mark{start}}
}

// Note takes the value of a cell that is about to change.
func (l *Log) Note(cell, value any) {
	l.NoteAll(1, func(yield func(any, any) bool) { yield(cell, value) })
}

// NoteAll is Note for so many cells. Readers run the sequence.
func (l *Log) NoteAll(cells int, before iter.Seq2[any, any]) {
	n := &note{before: before}
	l.now.last.next.Store(n)
	l.now.last = n
	l.now.cells += cells
}

// Bits is a noted value that names bits of a word which are about to be set, and are not yet. Such a word
// must lose no bit, have no other notes, and be read by LoadBits. The writer then need not keep its value.
type Bits uint64

// End ends a step. Their numbers must rise.
func (l *Log) End(step uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ends[len(l.ends)-1].last == l.now.last {
		return
	}
	l.now.step = step
	l.ends = append(l.ends, l.now)
	for l.now.cells-l.ends[0].cells > l.room {
		l.ends[0] = mark{}
		l.ends = l.ends[1:]
	}
}

// After returns the memory as it was after a step that has ended, or nil if that is too long ago.
func (l *Log) After(step uint64) *Past {
	l.mu.Lock()
	defer l.mu.Unlock()
	later := sort.Search(len(l.ends), func(i int) bool { return l.ends[i].step > step })
	if later == 0 {
		return nil
	}
	return &Past{read: l.ends[later-1].last, values: map[any]any{}}
}

// Past is the memory after one step, or if it is nil the present. It keeps all later notes alive, so it must be short-lived.
type Past struct {
	mu     sync.Mutex
	read   *note
	values map[any]any
	cells  int
}

// Load returns what a cell held.
func Load[T any](p *Past, cell interface{ Load() T }) T {
	now := cell.Load()
	if p == nil {
		return now
	}
	if then, changed := p.valueOf(cell); changed {
		return then.(T)
	}
	return now
}

// LoadBits is Load for a word whose notes are Bits.
func LoadBits(p *Past, word *atomic.Uint64) uint64 {
	now := word.Load()
	if p == nil {
		return now
	}
	noted, _ := p.valueOf(word)
	later, _ := noted.(Bits)
	return now &^ uint64(later)
}

func (p *Past) valueOf(wanted any) (value any, changed bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for n := p.read.next.Load(); n != nil; n = n.next.Load() {
		p.take(n)
	}
	value, changed = p.values[wanted]
	return value, changed
}

func (p *Past) take(n *note) {
	for cell, value := range n.before {
		if earlier, known := p.values[cell]; !known {
			p.values[cell] = value
		} else if bits, areBits := earlier.(Bits); areBits {
			p.values[cell] = bits | value.(Bits)
		}
		p.cells++
	}
	p.read = n
}

// Undone returns how many noted values it has had to read.
func (p *Past) Undone() int {
	if p == nil {
		return 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.cells
}
