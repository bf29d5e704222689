package explorer

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// factsACall is how many streamed facts count as one call of the budget.
const factsACall = 2048

// fact is what pages need of a verdict or resolution. The zero fact is none.
type fact struct {
	Outcome pb.Outcome
	Basis   pb.Basis
	// AfterMs is its time from the seal.
	AfterMs        int64
	claim          uint32
	Valid, Invalid uint32
}

// factLog holds an epoch's facts in order. Each is fetched once.
type factLog struct {
	mu    sync.Mutex
	facts []fact
}

// facts returns exactly the verdicts and resolutions that a summary counts, so
// they are as complete as the quorum read that gave the summary.
func (r *record) facts(ctx context.Context, e *pb.Epoch) ([]fact, error) {
	n := e.GetCounts()
	want := int(n.GetPassed() + n.GetFailed() + n.GetUndecided() + n.GetUpheld() + n.GetRejected() + n.GetAbandoned())
	log := &r.detail(e).facts
	log.mu.Lock()
	defer log.mu.Unlock()
	for len(log.facts) < want {
		if err := r.spend(ctx, func() error { return r.fetchFacts(ctx, e, log, min(want, len(log.facts)+factsACall)) }); err != nil {
			return nil, err
		}
	}
	return log.facts[:want:want], nil
}

func (r *record) fetchFacts(ctx context.Context, e *pb.Epoch, log *factLog, upTo int) error {
	for f, err := range r.client.Facts(ctx, e.GetFirstFact()+uint64(len(log.facts))) {
		if err != nil {
			return err
		}
		if f.GetEpoch() != e.GetNumber() || f.GetClaim() >= e.GetSeal().GetClaims() || int(f.GetOutcome()) >= len(marks) {
			return fmt.Errorf("fact %d is not of a claim of epoch %d", f.GetSeq(), e.GetNumber())
		}
		if log.facts = append(log.facts, newFact(e, f)); len(log.facts) == upTo {
			break
		}
	}
	return nil
}

func newFact(e *pb.Epoch, f *pb.Fact) fact {
	return fact{
		Outcome: f.GetOutcome(), Basis: f.GetBasis(), AfterMs: max(f.GetStamp()-e.GetSealedAt(), 0),
		claim: f.GetClaim(), Valid: f.GetValidSlots(), Invalid: f.GetInvalidSlots(),
	}
}

// standing is where one claim stands.
type standing struct{ Verdict, Resolution fact }

// Outcome returns the claim's latest outcome, which is unspecified until it has a verdict.
func (s standing) Outcome() pb.Outcome { return cmp.Or(s.Resolution.Outcome, s.Verdict.Outcome) }

// sealed is all that is known of an epoch's claims and hosts.
type sealed struct {
	facts  []fact
	claims []standing
	// census is nil while the first is being taken.
	census *census
}

// study calls use with an epoch. That takes time and memory in proportion to
// its hosts, so only a few pages do it at once.
func (r *record) study(ctx context.Context, e *pb.Epoch, use func(sealed)) error {
	hosts, err := r.census(e)
	if err != nil {
		return err
	}
	facts, err := r.facts(ctx, e)
	if err != nil {
		return err
	}
	if r.studying.Acquire(ctx, 1) != nil {
		return errBusy
	}
	defer r.studying.Release(1)
	use(sealed{facts, standings(e, facts), hosts})
	return nil
}

// standings returns each sealed claim's standing, by index.
func standings(e *pb.Epoch, facts []fact) []standing {
	all := make([]standing, e.GetSeal().GetClaims())
	for _, f := range facts {
		if protocol.IsVerdict(f.Outcome) {
			all[f.claim].Verdict = f
		} else {
			all[f.claim].Resolution = f
		}
	}
	return all
}
