//go:build linux

// Timing times every command and endpoint against a real keeper process, and
// checks each answer. A wrong one is noted in its row, and ends the run with a panic once the table is printed.
//
//	go build -o B/ ./cmd/assay ./bench/timing
//	B/timing --assay B/assay           # 100 and 100,000 hosts; needs 4 GB of disk
//	B/timing --assay B/assay --year    # 70 million stored verdicts; needs 16 GB
//	B/timing --assay B/assay --hosts 1000000    # needs about 15 GB of memory and 15 GB of disk
//	B/timing --assay B/assay --month   # the books of 1,488 epochs; needs 1 GB
//	B/timing --assay B/assay --books   # needs about 12 GB of memory
package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/pflag"
)

var (
	assay     = pflag.String("assay", "assay", "the program to time")
	sizes     = pflag.IntSlice("hosts", []int{100, 100_000}, "the sizes of market")
	year      = pflag.Bool("year", false, "time a keeper with a year of history")
	stored    = pflag.Uint64("epochs", 17_500, "the epochs in that year")
	yearHosts = pflag.Uint64("year-hosts", 4000, "the hosts in that year")
	inBucket  = pflag.Bool("bucket", false, "keep all but the last day of that year in a store 30 ms away")
	keep      = pflag.Bool("keep", false, "keep the files")
	month     = pflag.Bool("month", false, "time only the books of a month of --year-hosts, also with --bucket")
	books     = pflag.Bool("books", false, "time only the feed and the books, and with five keepers")
	weights   = pflag.Bool("weights", false, "time only the proofs of weights, also from a store 30 ms away")

	ctx = context.Background()
)

func main() {
	pflag.Parse()
	dir := must(os.MkdirTemp("", "assay-timing-"))
	if *keep {
		fmt.Fprintln(os.Stderr, "The files are in", dir)
	} else {
		defer os.RemoveAll(dir)
	}
	results := new(table)
	defer func() { expect(len(results.failed) == 0, results.failed) }()
	defer results.print()
	if *month {
		timeMonth(dir, results)
		return
	}
	if *year {
		timeYear(dir, results)
		return
	}
	for _, hosts := range *sizes {
		results.column(fmt.Sprint(hosts, " hosts"))
		timeMarket(filepath.Join(dir, fmt.Sprint(hosts)), hosts, results)
	}
}

func timeMarket(dir string, hosts int, results *table) {
	m := found(dir, hosts, results)
	defer m.stop()
	if *books {
		m.play(func() {})
		m.booksCommands()
		return
	}
	if *weights {
		m.play(func() {})
		m.weightProofs()
		m.weightProofsFromBucket()
		return
	}
	m.offlineCommands()
	m.play(func() {
		m.nodeCalls()
		m.lookups("open")
		m.lookupCommands("open")
		m.restart("restart in a full open epoch")
	})
	m.restart("restart after it")
	m.lookups("settled")
	m.lookupCommands("settled")
	m.weightProofs()
	m.payoutCommands()
	m.ownerCommands()
	m.explorerPages()
	m.downloads()
	m.fileCommands()
	m.hostCommands()
	m.operatorCommands()
	m.note("the keeper's peak resident since its restart", "%d MB", m.stop())
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func expect(right bool, answer any) {
	if !right {
		panic(fmt.Sprintf("wrong answer: %.600s", fmt.Sprint(answer)))
	}
}
