package explorer

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sort"
	"sync"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// factsACall is how many streamed facts count as one call of the budget.
const factsACall = 2048

// errStillReading is for a page whose time ran out. The facts read so far are kept, so a later try gets further.
var errStillReading = pb.Refuse(pb.Reason_REASON_OVERLOADED, "this epoch's verdicts are still being read")

// fact is what pages need of an acceptance, verdict or resolution. The zero fact is none.
type fact struct {
	Outcome pb.Outcome
	Basis   pb.Basis
	// AfterMs is its time from the seal.
	AfterMs        int64
	claim          uint32
	Valid, Invalid uint32
	// soFar counts the epoch's facts up to this one.
	soFar progress
}

// progress is how far an epoch's facts have come, in the terms of a summary.
type progress struct {
	// outcomes counts verdicts and resolutions, and accepted the claims that are.
	outcomes, accepted uint32
}

func (p progress) reaches(q progress) bool {
	return p.outcomes >= q.outcomes && p.accepted >= q.accepted
}

// factLog holds an epoch's facts in order. Each is fetched once.
type factLog struct {
	mu       sync.Mutex
	facts    []fact
	soFar    progress
	accepted protocol.Bitmap
	// claimants is filled in for each claim that has a fact.
	claimants []claimant
}

type claimant struct {
	key   protocol.Key
	score uint64
}

func progressOf(e *pb.Epoch) progress {
	n := e.GetCounts()
	return progress{n.GetPassed() + n.GetFailed() + n.GetUndecided() + n.GetUpheld() + n.GetRejected() + n.GetAbandoned(), n.GetAccepted()}
}

// heldFacts returns the open epoch's facts that the explorer has read, or that the keeper which answers has.
func (r *record) heldFacts(ctx context.Context, e *pb.Epoch) []fact {
	if own := r.head().status.GetEpoch(); own.GetNumber() == e.GetNumber() {
		// If that keeper fails too, the page needs time to show those that were read before.
		ctx, cancel := context.WithTimeout(ctx, heldTimeout/2)
		defer cancel()
		_, _ = r.facts(ctx, own)
	}
	log := &r.details.of(e).facts
	log.mu.Lock()
	defer log.mu.Unlock()
	return slices.Clip(log.facts)
}

// facts returns exactly the facts that a summary counts, so they are as
// complete as the quorum read that gave the summary.
func (r *record) facts(ctx context.Context, e *pb.Epoch) ([]fact, error) {
	want := progressOf(e)
	if want == (progress{}) {
		return nil, nil
	}
	log := &r.details.of(e).facts
	log.mu.Lock()
	defer log.mu.Unlock()
	for !log.soFar.reaches(want) {
		err := r.read(ctx, func(ctx context.Context, c *client.Client) error { return r.extend(ctx, c, e, log, want) })
		if err != nil && ctx.Err() != nil {
			return nil, errStillReading
		}
		if err != nil {
			return nil, err
		}
	}
	end := 1 + sort.Search(len(log.facts), func(i int) bool { return log.facts[i].soFar.reaches(want) })
	return log.facts[:end:end], nil
}

// extend adds the next facts to a log, unless a witness has others.
func (r *record) extend(ctx context.Context, c *client.Client, e *pb.Epoch, log *factLog, want progress) error {
	cursor := e.GetFirstFact() + uint64(len(log.facts))
	next, err := fetchFacts(c.Facts(ctx, cursor), e, &factLog{soFar: log.soFar, accepted: slices.Clone(log.accepted)}, want)
	if err != nil {
		return err
	}
	agrees := func(ctx context.Context, witness *client.Client) (bool, error) {
		return startsWith(witness.Facts(ctx, cursor), next)
	}
	if r.isGainsaid(ctx, agrees) {
		return errNoQuorum
	}
	for _, f := range next {
		log.add(e, newFact(e, f))
		host := &log.claimants[f.GetClaim()]
		copy(host.key[:], f.GetHost())
		host.score = f.GetScore()
	}
	return nil
}

// fetchFacts returns facts until there are enough for one call, or they take a scratch log as far as is wanted.
func fetchFacts(stream iter.Seq2[*pb.Fact, error], e *pb.Epoch, scratch *factLog, want progress) (facts []*pb.Fact, _ error) {
	for f, err := range stream {
		if err != nil {
			return nil, err
		}
		if f.GetEpoch() != e.GetNumber() || f.GetClaim() >= protocol.SealedClaims(e.GetSeal()) || markOf(f.GetOutcome()) == (mark{}) {
			return nil, fmt.Errorf("fact %d is not of a claim of epoch %d", f.GetSeq(), e.GetNumber())
		}
		facts = append(facts, f)
		scratch.add(e, newFact(e, f))
		if len(facts) == factsACall || scratch.soFar.reaches(want) {
			break
		}
	}
	return facts, nil
}

func startsWith(stream iter.Seq2[*pb.Fact, error], facts []*pb.Fact) (bool, error) {
	for f, err := range stream {
		if err != nil || !proto.Equal(f, facts[0]) {
			return false, err
		}
		if facts = facts[1:]; len(facts) == 0 {
			break
		}
	}
	return true, nil
}

func (l *factLog) add(e *pb.Epoch, f fact) {
	if l.accepted == nil {
		l.accepted = protocol.NewBitmap(int(protocol.SealedClaims(e.GetSeal())))
		l.claimants = make([]claimant, protocol.SealedClaims(e.GetSeal()))
	}
	if f.Outcome != pb.Outcome_OUTCOME_ACCEPTED {
		l.soFar.outcomes++
	}
	if protocol.Accepted(f.Outcome) && !l.accepted.Has(f.claim) {
		l.accepted.Add(f.claim)
		l.soFar.accepted++
	}
	f.soFar = l.soFar
	l.facts = append(l.facts, f)
}

func newFact(e *pb.Epoch, f *pb.Fact) fact {
	return fact{
		Outcome: f.GetOutcome(), Basis: f.GetBasis(), AfterMs: max(f.GetStamp()-e.GetSealedAt(), 0),
		claim: f.GetClaim(), Valid: f.GetValidSlots(), Invalid: f.GetInvalidSlots(),
	}
}

// standing is where one claim stands.
type standing struct {
	Verdict, Resolution fact
	// covered is set if it was accepted before its verdict.
	covered bool
}

// Outcome returns the claim's latest outcome, which is unspecified until it has a fact.
func (s standing) Outcome() pb.Outcome {
	if s.covered && s.Verdict.Outcome == pb.Outcome_OUTCOME_UNSPECIFIED {
		return pb.Outcome_OUTCOME_ACCEPTED
	}
	return cmp.Or(s.Resolution.Outcome, s.Verdict.Outcome)
}

// standings returns each sealed claim's standing, by index.
func standings(e *pb.Epoch, facts []fact) []standing {
	all := make([]standing, protocol.SealedClaims(e.GetSeal()))
	for _, f := range facts {
		switch {
		case f.Outcome == pb.Outcome_OUTCOME_ACCEPTED:
			all[f.claim].covered = true
		case protocol.IsVerdict(f.Outcome):
			all[f.claim].Verdict = f
		default:
			all[f.claim].Resolution = f
		}
	}
	return all
}
