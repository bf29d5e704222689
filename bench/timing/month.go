//go:build linux

package main

import (
	"bytes"
	"math/big"
	"os/exec"
	"syscall"

	"kestrelgrid.example/assay/internal/inspect/period"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// monthEpochs is 31 days of the default period.
const monthEpochs = 1488

// timeMonth times the two parts of `assay books --month`. Copies of an epoch have no checkpoints,
// so the command runs on one real epoch, and its sums of lines on a month of copies.
func timeMonth(dir string, results *table) {
	results.column("a month")
	m := found(dir, int(*yearHosts), results)
	defer m.stop()
	m.play(func() {})
	m.once("`books --csv`, one epoch", func() {
		cmd := exec.Command(*assay, "books", "--csv", "--network", m.layout.Network())
		expect(bytes.Count(must(cmd.Output()), []byte("\n")) == len(m.hosts)+1, "a row for each host")
		m.note("that command's peak resident", "%d MB", cmd.ProcessState.SysUsage().(*syscall.Rusage).Maxrss/1e3)
	})
	source := period.Keepers{Client: m.client}
	one := must(source.SumLines(ctx, 1, 1, func(uint64) {}))
	m.stop()
	m.age(monthEpochs)
	m.start()
	m.awaitStatementIndex(monthEpochs)
	if *inBucket {
		m.stop()
		m.moveToBucket(monthEpochs)
		m.start()
	}
	for _, run := range []string{"first", "second", "third"} {
		m.evict()
		m.once("the sums of 1,488 epochs, cold, "+run, func() {
			all := must(source.SumLines(ctx, 1, monthEpochs, func(uint64) {}))
			for key, sums := range one {
				want := new(big.Int).Mul(sums.Of(pb.LineKind_LINE_KIND_REWARD), big.NewInt(monthEpochs))
				expect(want.Sign() > 0 && all[key].Of(pb.LineKind_LINE_KIND_REWARD).Cmp(want) == 0, key)
			}
		})
	}
	m.note("the keeper's peak resident", "%d MB", m.stop())
}
