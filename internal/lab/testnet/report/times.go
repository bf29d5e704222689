package report

import (
	"math"
	"slices"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Times are an epoch's timings. Those in seconds run from the entry that froze the snapshot.
type Times struct {
	// HonestFinalS is when the observer received the first fact that made each honest claim final.
	HonestFinalS Spread `json:"honest_final_s"`
	// HonestVerdictS is when it received each one's verdict.
	HonestVerdictS Spread `json:"honest_verdict_s"`
	// AckMS is how long a validator waited for a receipt, retries included.
	AckMS Spread `json:"ack_ms"`
	// ClaimAckMS and OpeningAckMS are how long hosts waited for those posts, until they got an answer or gave up.
	// WorstAckMS is the longest such wait, ballots included. All three are of the hosts that Pay covers.
	ClaimAckMS   Spread  `json:"claim_ack_ms"`
	OpeningAckMS Spread  `json:"opening_ack_ms"`
	WorstAckMS   float64 `json:"worst_ack_ms"`
	// BallotSentS is when validators sent their ballots, by their own clocks.
	BallotSentS Spread `json:"ballot_sent_s"`
	// The rest are stamps on the record, and show where the time went.
	SeedS         float64 `json:"seed_s"`
	HonestOpenedS Spread  `json:"honest_opened_s"`
	DeadlineS     float64 `json:"deadline_s"`
	SettledS      float64 `json:"settled_s"`
	// ClockOffsetMS is how far record time was ahead of the observer's clock.
	// HonestFinalS and HonestVerdictS are too low by as much.
	ClockOffsetMS float64 `json:"clock_offset_ms"`
}

// Spread sums up a set of values. Each percentile is the least value that so many are at or below.
type Spread struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// spreadOf sorts values in microseconds, and sums them up in a unit of so many microseconds.
func spreadOf(values []int64, unit float64) Spread {
	if len(values) == 0 {
		return Spread{}
	}
	slices.Sort(values)
	percentile := func(p int) float64 {
		return math.Round(float64(values[(p*len(values)+99)/100-1])/unit*1000) / 1000
	}
	return Spread{P50: percentile(50), P99: percentile(99), Max: percentile(100)}
}

const (
	usPerMs = 1000
	usPerS  = 1e6
)

func (s settled) times() Times {
	sealedUs := s.summary.GetSealedAt() * usPerMs
	since := func(stamp int64) float64 { return float64(stamp*usPerMs-sealedUs) / usPerS }
	arrived := s.arrivals()
	// No client can have had a fact before it was made, whatever its clock says.
	received := func(fact *pb.Fact) int64 { return max(arrived[fact.GetSeq()], fact.GetStamp()*usPerMs) - sealedUs }
	var final, verdict, opened []int64
	for _, h := range s.hosts {
		c := h.GetClaim()
		if c == nil || !s.roles[string(h.GetKey())].Works(s.events.Number) {
			continue
		}
		if fact := protocol.FinalFact(c); fact != nil {
			final = append(final, received(fact))
		}
		if fact := c.GetVerdict(); fact != nil {
			verdict = append(verdict, received(fact))
		}
		if c.GetOpenedAt() != 0 {
			opened = append(opened, c.GetOpenedAt()*usPerMs-sealedUs)
		}
	}
	var sent []int64
	for _, b := range s.events.Ballots {
		if b.Receipt != nil {
			sent = append(sent, b.AtUs-sealedUs)
		}
	}
	claims, openings, ballots := s.postWaits()
	return Times{
		ClaimAckMS: claims, OpeningAckMS: openings, WorstAckMS: max(claims.Max, openings.Max, ballots.Max),
		BallotSentS:  spreadOf(sent, usPerS),
		HonestFinalS: spreadOf(final, usPerS), HonestVerdictS: spreadOf(verdict, usPerS),
		AckMS: spreadOf(s.waits(), usPerMs), HonestOpenedS: spreadOf(opened, usPerS),
		SeedS: since(s.summary.GetSeedAt()), DeadlineS: since(s.summary.GetDeadline()), SettledS: since(s.summary.GetSettledAt()),
		ClockOffsetMS: spreadOf(s.clockOffsets(), usPerMs).P50,
	}
}

// arrivals returns when each fact had reached every observer, by its seq.
func (s settled) arrivals() map[uint64]int64 {
	arrived := map[uint64]int64{}
	for _, o := range s.events.Observers {
		for fact, at := range o.Facts() {
			arrived[fact.GetSeq()] = max(arrived[fact.GetSeq()], at)
		}
	}
	return arrived
}

// waits returns how long each ballot took from its first sending to its first receipt.
func (s settled) waits() []int64 {
	var waits []int64
	failed := map[uint64]int64{}
	for _, b := range s.events.Ballots {
		switch {
		case b.GetFlaw() != history.Flaw_FLAW_UNSPECIFIED:
		case b.Refusal != pb.Reason_REASON_UNSPECIFIED:
			failed[b.GetHash()] += b.TookUs
		case b.Receipt != nil:
			waits = append(waits, failed[b.GetHash()]+b.TookUs)
		}
	}
	return waits
}

func (s settled) clockOffsets() []int64 {
	var offsets []int64
	for _, o := range s.events.Observers {
		for _, e := range o.EpochReads {
			if now := e.GetEpochRead().GetNow(); now != 0 {
				offsets = append(offsets, now*usPerMs-(e.GetAtUs()+e.EndUs())/2)
			}
		}
	}
	return offsets
}
