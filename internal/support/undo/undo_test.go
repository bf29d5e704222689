package undo

import (
	"sync/atomic"
	"testing"
)

func TestALogShowsTheStepsThatItHasRoomFor(t *testing.T) {
	const room, steps = 6, 20
	log := NewLog(room)
	var cell atomic.Uint64
	for step := uint64(2); step <= steps; step += 2 {
		log.End(step - 1)
		for range 2 {
			log.Note(&cell, cell.Load())
			cell.Add(1)
		}
		log.End(step)
	}
	for step := range uint64(steps + 1) {
		switch past := log.After(step); {
		case (past == nil) != (step < steps-room):
			t.Errorf("step %d is forgotten: %v", step, past == nil)
		case past != nil && Load(past, &cell) != step-step%2:
			t.Errorf("after step %d the cell held %d", step, Load(past, &cell))
		}
	}
}

func TestAWordLosesAllBitsThatWereNotedLater(t *testing.T) {
	log, word := NewLog(10), new(atomic.Uint64)
	for step := range uint64(4) {
		log.Note(word, Bits(1)<<step)
		word.Or(1 << step)
		log.End(step + 1)
	}
	log.Note(word, Bits(1)<<4) // it is not set yet
	for step := range uint64(5) {
		if got := LoadBits(log.After(step), word); got != 1<<step-1 {
			t.Errorf("after step %d the word is %b", step, got)
		}
	}
}
