//go:build linux

package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// A measurement is repeated this often, or until it has taken this long.
const (
	repeats  = 21
	patience = 2 * time.Second
)

// leastCPU is the least CPU time of a row that is shown. Linux counts it in steps of 10 ms.
const leastCPU = 100 * time.Millisecond

// table gathers durations by row and column, from any goroutine.
type table struct {
	lock          sync.Mutex
	rows, columns []string
	taken         map[cell][]time.Duration
	cpu           map[cell]time.Duration
	notes         map[cell]string
	failed        []string
}

type cell struct{ row, column string }

func (t *table) column(name string) {
	t.columns = append(t.columns, name)
	if t.taken == nil {
		t.taken, t.cpu, t.notes = map[cell][]time.Duration{}, map[cell]time.Duration{}, map[cell]string{}
	}
}

func (t *table) cell(row string) cell {
	if !slices.Contains(t.rows, row) {
		t.rows = append(t.rows, row)
	}
	return cell{row, t.columns[len(t.columns)-1]}
}

func (t *table) note(row, format string, args ...any) {
	t.notes[t.cell(row)] = fmt.Sprintf(format, args...)
	t.log(row)
}

func (t *table) log(row string) {
	fmt.Fprintln(os.Stderr, time.Now().Format(time.TimeOnly), row+":", t.text(t.cell(row)))
}

// add times one run of do, and says nothing of it until the end.
func (t *table) add(row string, do func()) {
	start := time.Now()
	do()
	took := time.Since(start)
	t.lock.Lock()
	defer t.lock.Unlock()
	at := t.cell(row)
	t.taken[at] = append(t.taken[at], took)
}

// noteFailure is deferred by a measurement, so that one which fails does not cost a long run its other rows.
func (t *table) noteFailure(row string) {
	if failure := recover(); failure != nil {
		t.failed = append(t.failed, row)
		delete(t.taken, t.cell(row))
		t.note(row, "FAILED: %.200v", failure)
	}
}

func (t *table) times(row string, n int, do func(i int)) {
	defer t.noteFailure(row)
	before := cpuOfChildren()
	for i := range n {
		t.add(row, func() { do(i) })
	}
	t.cpu[t.cell(row)] += cpuOfChildren() - before
	t.log(row)
}

func (t *table) once(row string, do func()) { t.times(row, 1, func(int) { do() }) }

func (t *table) repeat(row string, do func(i int)) {
	defer t.noteFailure(row)
	before := cpuOfChildren()
	for i, start := 0, time.Now(); i < repeats && time.Since(start) < patience; i++ {
		t.add(row, func() { do(i) })
	}
	t.cpu[t.cell(row)] += cpuOfChildren() - before
	t.log(row)
}

func (t *table) text(at cell) string {
	taken := slices.Sorted(slices.Values(t.taken[at]))
	n := len(taken)
	if n == 0 {
		return t.notes[at]
	}
	text := brief(taken[n/2])
	if n > 1 {
		text += fmt.Sprintf(" (%s)", brief(taken[n*99/100]))
	}
	if t.cpu[at] >= leastCPU {
		text += "; CPU " + brief(t.cpu[at]/time.Duration(n))
	}
	return text
}

func brief(d time.Duration) string {
	switch ms := d.Seconds() * 1000; {
	case ms < 10:
		return fmt.Sprintf("%.1f ms", ms)
	case ms < 1000:
		return fmt.Sprintf("%.0f ms", ms)
	default:
		return fmt.Sprintf("%.1f s", d.Seconds())
	}
}

func (t *table) print() {
	fmt.Printf("| median (p99, or the slowest of under 100); mean CPU of keepers and command | %s |\n|%s\n", strings.Join(t.columns, " | "), strings.Repeat(" --- |", len(t.columns)+1))
	for _, row := range t.rows {
		fmt.Print("| ", row)
		for _, column := range t.columns {
			fmt.Print(" | ", t.text(cell{row, column}))
		}
		fmt.Println(" |")
	}
}
