//go:build linux

package main

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"kestrelgrid.example/assay/internal/inspect/period"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// monthEpochs is 31 days of the default period.
const monthEpochs = 1488

// timeMonth times `assay books --month` on one real epoch and its copies, which all have its time of settlement.
func timeMonth(dir string, results *table) {
	results.column("a month")
	m := found(dir, int(*yearHosts), results)
	defer m.stop()
	m.play(func() {})
	one := must(period.Close(ctx, period.Keepers{Client: m.client}, 1, 1, func(uint64) {}))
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
		cmd := exec.Command(*assay, "books", "--month", time.UnixMilli(one.Stamp).UTC().Format("2006-01"), "--csv", "--network", m.layout.Network())
		cmd.Stderr = os.Stderr
		m.once("`books --month --csv`, cold, "+run, func() {
			out, peakMB := outputAndPeak(cmd)
			expectMonthOf(one, must(csv.NewReader(out).ReadAll()))
			m.note("its peak resident, "+run, "%d MB", peakMB)
		})
	}
	m.note("the keeper's peak resident", "%d MB", m.stop())
}

// outputAndPeak runs a command. It watches the memory, since the figure that Linux gives at the end includes this program's.
func outputAndPeak(cmd *exec.Cmd) (_ *bytes.Buffer, peakMB uint64) {
	out := new(bytes.Buffer)
	cmd.Stdout = out
	check(cmd.Start())
	running := must(procfs.NewProc(cmd.Process.Pid))
	// One that has ended has no memory.
	until(func() bool {
		peak := must(running.NewStatus()).VmHWM
		peakMB = max(peakMB, peak/1e6)
		return peak == 0
	})
	check(cmd.Wait())
	return out, peakMB
}

func expectMonthOf(one *period.Books, rows [][]string) {
	expect(len(rows) == len(one.Accounts)+1, len(rows))
	rewards := slices.Index(rows[0], "rewards")
	for i, a := range one.Accounts {
		want := must(a.Rewards.Int64()) * monthEpochs
		expect(want > 0 && rows[i+1][rewards] == fmt.Sprint(want), rows[i+1])
	}
}

// closeBooks adds the copies' pay to the ending of epoch 1, and returns a record for the last copy that ends with it.
func (m *market) closeBooks(ending *pb.Checkpoint, last uint64) []*pb.ExportResponse {
	genesis := must(setup.LoadGenesis(m.layout.Genesis(), m.client.Network()))
	for _, a := range ending.GetAccounts() {
		a.Balance += (last - 1) * (protocol.Total(a) - funds)
		a.Earnings *= last
	}
	ending.Totals.Rewarded *= last
	ending.Totals.Fees *= last
	return []*pb.ExportResponse{{Item: &pb.ExportResponse_Before{Before: genesis}}, {Item: &pb.ExportResponse_After{After: ending}}}
}
