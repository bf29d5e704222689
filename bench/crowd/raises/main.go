// Command raises shows, from a run's history, when hosts sent their last raises, how long those took, and which were sealed.
//
//	bench/crowd/crowd.py ./assay --keep run && go run ./bench/crowd/raises run/net/history
package main

import (
	"cmp"
	"fmt"
	"log"
	"os"
	"slices"

	"kestrelgrid.example/assay/internal/lab/history"
)

// rungs is how many of each host's last raises are shown.
const rungs = 4

// rung is what all hosts' raises of one place, counted from the last, came to.
type rung struct {
	leadsMs, tookMs []int64
	notes, sealed   int
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: raises HISTORY")
	}
	run, err := history.Load(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	for i, r := range rungsOf(run, run.Epochs[0]) {
		fmt.Printf("raise -%d: notes=%d sealed=%d | ms before seal_at %s | ms to an answer %s\n", i+1, r.notes, r.sealed, spread(r.leadsMs), spread(r.tookMs))
	}
}

func rungsOf(run *history.History, epoch *history.Epoch) (all [rungs]rung) {
	summary, records := epoch.Settled()
	sealed := map[string]uint64{}
	for _, h := range records {
		sealed[string(h.GetKey())] = h.GetClaim().GetScore()
	}
	raises := slices.Concat(epoch.Claims, epoch.Notes)
	slices.SortFunc(raises, func(a, b *history.Event) int { return cmp.Compare(b.GetAtUs(), a.GetAtUs()) })
	seen := map[uint32]int{}
	for _, e := range raises {
		place := seen[e.GetHost()]
		seen[e.GetHost()]++
		if place >= rungs {
			continue
		}
		r := &all[place]
		r.leadsMs, r.tookMs = append(r.leadsMs, summary.GetSealAt()-e.GetAtUs()/1000), append(r.tookMs, e.GetTookUs()/1000)
		if e.GetNoted() != nil {
			r.notes++
		}
		if cmp.Or(e.GetClaimed(), e.GetNoted()).GetScore() == sealed[string(run.Roles[e.GetHost()].GetKey())] {
			r.sealed++
		}
	}
	return all
}

// spread gives the 10th, 50th and 90th percentiles.
func spread(values []int64) string {
	if len(values) == 0 {
		return "-"
	}
	slices.Sort(values)
	return fmt.Sprint(values[len(values)/10], "/", values[len(values)/2], "/", values[len(values)*9/10])
}
