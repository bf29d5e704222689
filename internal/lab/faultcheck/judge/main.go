// Command judge holds a fault check's record against the promises, and exits 1 if one is broken or untested.
// It takes only the message types from Assay: the puzzle, the draw, the count and the sums are its own.
package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"kestrelgrid.example/assay/internal/lab/faultcheck/record"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// shown is how many violations of each promise are printed.
const shown = 3

// required are the promises that every run must test.
var required = []string{
	"P1", "P2", "P3", "P4", "P5", "P6", "P7", "P8", "P9", "P10",
	"cover", "fresh", "keys", "lines", "money", "once", "owner", "pay", "payout", "proof", "secret", "weight",
}

// fault is a line of faults.jsonl.
type fault struct {
	What string
	// From Since, if it is set, until At there was no quorum.
	Since, At int64
	// Broken marks a stall, or a process that ended by itself.
	Broken int
	// KeepsPlaces marks a run whose faults may cost no honest host its place or its pay.
	KeepsPlaces int `json:"keeps_places"`
}

type judge struct {
	calls   []record.Call
	faults  []fault
	cast    []record.Host
	keepers int
	// epochs and facts are the record as it was read back at the end.
	epochs map[uint64]*epoch
	facts  []*pb.Fact
	// lines holds each key's statement, and operator is the operator's first key.
	lines    map[string][]*pb.Line
	operator []byte

	judged     map[string]int
	violations map[string][]string
}

// expect judges one observation.
func (j *judge) expect(promise string, holds bool, format string, args ...any) bool {
	j.judged[promise]++
	if !holds {
		j.violations[promise] = append(j.violations[promise], fmt.Sprintf(format, args...))
	}
	return holds
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: judge RUN-FOLDER")
	}
	j := &judge{epochs: map[uint64]*epoch{}, judged: map[string]int{}, violations: map[string][]string{}}
	if err := j.load(os.Args[1]); err != nil {
		log.Fatal(err)
	}
	orders := j.judgeOrders()
	for _, number := range slices.Sorted(maps.Keys(j.epochs)) {
		e := j.epochs[number]
		j.judgeModule(e, orders)
		j.judgeOpenings(e)
		j.judgeVotes(e)
		j.judgeOutcomes(e)
		j.judgePay(e)
		j.judgeMoney(e, orders)
		j.judgeLines(e, orders)
	}
	j.judgeStatementReads()
	j.judgeOwnerOrders()
	j.judgeKeys()
	j.judgePosts()
	j.judgeReads()
	j.judgeSecrecy()
	j.judgeFaults()
	if !j.report() {
		os.Exit(1)
	}
}

func (j *judge) load(dir string) (err error) {
	if j.calls, err = record.Read(dir); err != nil {
		return err
	}
	if j.cast, err = record.Hosts(dir); err != nil {
		return err
	}
	// Faults on separate machines need not be noted.
	notes, err := os.ReadFile(filepath.Join(dir, "faults.jsonl"))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	for decoder := json.NewDecoder(bytes.NewReader(notes)); ; {
		var f fault
		if err := decoder.Decode(&f); errors.Is(err, io.EOF) {
			return errors.Join(j.loadEpochs(dir), j.loadLines(dir))
		} else if err != nil {
			return err
		}
		j.faults = append(j.faults, f)
	}
}

// judgeFaults checks that the run did not stall, and that nothing was confirmed without a quorum.
func (j *judge) judgeFaults() {
	for _, f := range j.faults {
		j.expect("live", f.Broken == 0, "%s", f.What)
		if f.Since == 0 {
			continue
		}
		for _, c := range j.calls {
			switch c.Request.(type) {
			case *pb.PostOrderRequest, *pb.PostClaimRequest, *pb.PostOpeningRequest, *pb.GetAccountsRequest,
				*pb.ListStatementRequest:
				if c.Start > f.Since && c.End < f.At {
					j.expect("quorum", c.Response == nil, "keeper %d answered a %T without a quorum", c.Keeper, c.Request)
				}
			}
		}
	}
}

func (j *judge) report() bool {
	failed, relayed := 0, 0
	for _, c := range j.calls {
		if c.Response == nil {
			failed++
		} else if _, streamed := c.Response.(*pb.Fact); c.Keeper == 0 && !streamed {
			relayed++
		}
	}
	fmt.Printf("%d calls (%d failed, %d answered through relays), %d epochs, %d facts\n",
		len(j.calls), failed, relayed, len(j.epochs), len(j.facts))
	for _, promise := range required {
		if j.judged[promise] == 0 {
			j.expect(promise, false, "nothing was observed")
		}
	}
	for _, promise := range slices.Sorted(maps.Keys(j.judged)) {
		broken := j.violations[promise]
		fmt.Printf("%-7s %9d judged %7d broken\n", promise, j.judged[promise], len(broken))
		for _, text := range broken[:min(len(broken), shown)] {
			fmt.Println("   ", text)
		}
	}
	return len(j.violations) == 0
}
