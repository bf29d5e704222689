// Timeline prints a row of CSV for each honest claim of a run's first epoch, for table.py.
//
//	timeline HISTORY
//
// Times are seconds from the end of the work, and empty for what never happened. Stamps are by the record's
// clock, and the rest by that of the host's or the observer's machine.
package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const usPerMs, usPerS = 1000, 1e6

// moments are one host's, in Unix microseconds.
type moments struct {
	openingSent, openingAnswered int64
	// These have an entry for each round.
	firstBallotSent, lastBallotAnswered [protocol.SecondRound + 1]int64
	ballots                             int
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: timeline HISTORY")
	}
	if err := write(os.Args[1], csv.NewWriter(os.Stdout)); err != nil {
		log.Fatal(err)
	}
}

func write(folder string, out *csv.Writer) error {
	run, err := history.Skim(folder)
	if err != nil {
		return err
	}
	epoch, err := run.Epochs[0].Whole()
	if err != nil {
		return err
	}
	summary, records := epoch.Settled()
	if summary == nil {
		return errors.New("the epoch was not seen to settle")
	}
	since := func(us int64) string {
		if us == 0 {
			return ""
		}
		return strconv.FormatFloat(float64(us-summary.GetSealAt()*usPerMs)/usPerS, 'f', 3, 64)
	}
	stamp := func(ms int64) string { return since(ms * usPerMs) }
	indexOf := map[string]uint32{}
	for index, role := range run.Roles {
		indexOf[string(role.GetKey())] = index
	}
	hosts, seen := momentsOf(epoch, run.Hosts), arrivals(epoch)
	fmt.Printf("# seal_at=%.3f sealed=%s seed=%s\n", float64(summary.GetSealAt())*usPerMs/usPerS, stamp(summary.GetSealedAt()), stamp(summary.GetSeedAt()))
	rows := [][]string{{
		"host", "place", "score", "speed", "delay_ms", "ballots", "opening_sent", "opened", "opening_answered", "first_sent", "first_answered",
		"called", "second_sent", "second_answered", "final", "seen", "votes", "rulings",
	}}
	for _, record := range records {
		index, claim := indexOf[string(record.GetKey())], record.GetClaim()
		role, final := run.Roles[index], protocol.FinalFact(claim)
		if final == nil || !role.Works(epoch.Number) {
			continue
		}
		m := hosts[index]
		rows = append(rows, []string{
			fmt.Sprint(index), fmt.Sprint(claim.GetIndex()), fmt.Sprint(claim.GetScore()), fmt.Sprint(role.ScoreIn(epoch.Number)),
			fmt.Sprint(role.GetSteady().GetHostDelayUs() / usPerMs), fmt.Sprint(m.ballots),
			since(m.openingSent), stamp(claim.GetOpenedAt()), since(m.openingAnswered),
			since(m.firstBallotSent[protocol.FirstRound]), since(m.lastBallotAnswered[protocol.FirstRound]), stamp(claim.GetCalledAt()),
			since(m.firstBallotSent[protocol.SecondRound]), since(m.lastBallotAnswered[protocol.SecondRound]),
			stamp(final.GetStamp()), since(seen[final.GetSeq()]), fmt.Sprint(votesFor(claim)), fmt.Sprint(len(claim.GetRulings())),
		})
	}
	return out.WriteAll(rows)
}

func momentsOf(epoch *history.Epoch, count int) []moments {
	hosts := make([]moments, count)
	for _, e := range epoch.Openings {
		m := &hosts[e.GetHost()]
		m.openingSent = earliest(m.openingSent, e.GetAtUs())
		if e.OK() {
			m.openingAnswered = earliest(m.openingAnswered, e.EndUs())
		}
	}
	for _, b := range epoch.Ballots {
		if b.Receipt == nil {
			continue
		}
		m, round := &hosts[b.Host], b.GetRound()
		m.ballots++
		m.firstBallotSent[round] = earliest(m.firstBallotSent[round], b.AtUs)
		m.lastBallotAnswered[round] = max(m.lastBallotAnswered[round], b.AtUs+b.TookUs)
	}
	return hosts
}

// earliest takes 0 for no time yet.
func earliest(held, at int64) int64 {
	if held == 0 {
		return at
	}
	return min(held, at)
}

// arrivals returns when the observer got each fact, by its seq.
func arrivals(epoch *history.Epoch) map[uint64]int64 {
	arrived := map[uint64]int64{}
	for _, o := range epoch.Observers {
		for fact, at := range o.Facts() {
			arrived[fact.GetSeq()] = earliest(arrived[fact.GetSeq()], at)
		}
	}
	return arrived
}

// votesFor counts the slots of the first committee that voted.
func votesFor(claim *pb.ClaimRecord) (votes int) {
	for _, mark := range claim.GetFirstVotes() {
		if mark != 0 {
			votes++
		}
	}
	return votes
}
