// Command votes reads a run's history folder. For each epoch it prints what an
// accusation cost, and how much checking was done by the time of the verdicts.
package main

import (
	"fmt"
	"log"
	"os"
	"slices"

	"kestrelgrid.example/assay/internal/testnet/history"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: votes HISTORY")
	}
	h, err := history.Load(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	for _, e := range h.Epochs {
		if len(e.Ballots) > 0 {
			describe(e)
		}
	}
}

// describe holds for honest validators that vote in one round.
func describe(e *history.Epoch) {
	var facts []int64
	for _, at := range e.Observers[0].Facts() {
		facts = append(facts, at)
	}
	slices.Sort(facts)
	var valid, accusing, byMedian, byP99 float64
	for _, b := range e.Ballots {
		if b.Receipt == nil {
			continue
		}
		for _, choice := range b.GetChoices() {
			if choice == protocol.ChoiceValid {
				valid++
			} else {
				accusing++
			}
		}
		if b.AtUs < facts[len(facts)/2] {
			byMedian += float64(len(b.GetChoices()))
		}
		if b.AtUs < facts[len(facts)*99/100] {
			byP99 += float64(len(b.GetChoices()))
		}
	}
	all := valid + accusing
	fmt.Printf("epoch %d: %.0f%% of votes sent by the median fact, %.0f%% by the 99th percentile", e.Number, 100*byMedian/all, 100*byP99/all)
	if accusing > 0 {
		fmt.Printf("; %.0f accusations of %.3f samples each", accusing, (float64(e.Samples)-valid*puzzle.Samples)/accusing)
	}
	fmt.Println()
}
