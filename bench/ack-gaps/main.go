// Command ack-gaps shows what each fault of a staged run did to hosts' ballots,
// and how far record time strayed from the hosts' clock.
//
//	ack-gaps HISTORY MARKS
//
// Each line of MARKS is a fault: its Unix time in milliseconds, a space, and a name.
// All hosts must have run on the machine whose clock gave those times.
package main

import (
	"cmp"
	"fmt"
	"log"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// ack is a receipt that counted votes. Times are in milliseconds.
type ack struct {
	sent, answered, stamp int64
	epoch                 uint64
	votes                 int
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: ack-gaps HISTORY MARKS")
	}
	h, err := history.Load(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	marks, err := os.ReadFile(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	acks := collect(h)
	lines := strings.Split(strings.TrimSpace(string(marks)), "\n")
	until := int64(math.MaxInt64)
	for i, line := range slices.Backward(lines) {
		text, name, _ := strings.Cut(line, " ")
		at, err := strconv.ParseInt(text, 10, 64)
		if err != nil {
			log.Fatal(err)
		}
		lines[i], until = name+": "+describe(acks, at, until), at
	}
	fmt.Println(strings.Join(lines, "\n"))

	var ahead, behind int64
	for _, a := range acks {
		ahead, behind = max(ahead, a.stamp-a.answered), max(behind, a.sent-a.stamp)
	}
	fmt.Printf("%d receipts; stamps at most %d ms after the answer came, and %d ms before the ballot first left\n", len(acks), ahead, behind)
}

// collect returns each ballot's first receipt, in order of arrival.
func collect(h *history.History) (acks []ack) {
	for _, e := range h.Epochs {
		firstSent, answered := map[uint64]int64{}, map[uint64]bool{}
		for _, b := range e.Ballots {
			sent := cmp.Or(firstSent[b.GetHash()], b.AtUs/1000)
			firstSent[b.GetHash()] = sent
			votes := 0
			for _, fate := range b.Receipt.GetFates() {
				if pb.Fate(fate) == pb.Fate_FATE_COUNTED {
					votes++
				}
			}
			if votes > 0 && !answered[b.GetHash()] {
				answered[b.GetHash()] = true
				acks = append(acks, ack{sent, (b.AtUs + b.TookUs) / 1000, b.Receipt.GetStamp(), e.Number, votes})
			}
		}
	}
	slices.SortFunc(acks, func(a, b ack) int { return cmp.Compare(a.answered, b.answered) })
	return acks
}

// describe sums up the second before a fault, and the rest of its epoch up to the next fault.
func describe(acks []ack, at, until int64) string {
	var votes int
	var pause, wait int64
	var last ack
	for _, a := range acks {
		if a.answered >= until || a.answered > at && a.epoch != last.epoch {
			break
		}
		if a.answered > at {
			wait = max(wait, a.answered-a.sent)
			// A pause counts only while a ballot waits.
			pause = max(pause, a.answered-max(last.answered, a.sent))
		} else if a.answered > at-1000 {
			votes += a.votes
		}
		last = a
	}
	return fmt.Sprintf("%d votes in the second before, longest pause %d ms, slowest ballot %d ms", votes, pause, wait)
}
