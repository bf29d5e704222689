package promise_test

import (
	"sync"
	"testing"

	"kestrelgrid.example/assay/internal/lab/sim"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// withWeights returns the first schedule whose last epoch began with proven weights. About one in 16 does.
func withWeights(t *testing.T) func() (sim.Result, error) {
	const seeds = 300
	for seed := range uint64(seeds) {
		schedule := sync.OnceValues(func() (sim.Result, error) { return sim.RunWithClasses(seed, nil) })
		if p := patientOf(t, schedule); p.proofBefore() != nil && p.headBefore() != nil {
			return schedule
		}
	}
	t.Fatalf("none of %d schedules has proven weights before its last epoch", seeds)
	return nil
}

// headBefore returns the head of the weights that the last epoch began with.
func (p patient) headBefore() *pb.WeightsHead {
	summary, _ := p.Epochs[len(p.Epochs)-2].Settled()
	return summary.GetWeights()
}

// proofBefore returns a proof that a key began the last epoch with weight.
func (p patient) proofBefore() *pb.WeightProof {
	for _, proven := range p.WeightProofs {
		if proven.GetTable().GetHead().GetEpoch() == p.Number-1 && proven.GetRow().GetKey() == nil && proven.GetRow().GetWeight() > 0 {
			return proven
		}
	}
	return nil
}

func TestProvenWeightsAreJudged(t *testing.T) {
	testmode.Full(t)
	schedule := withWeights(t)
	expectOf(t, func(t *testing.T) patient { return patientOf(t, schedule) }, "weights", []ailment{
		{"no head", "has no head", func(p patient) { p.summary.Weights = nil }},
		{"another root", "not that of its last checkpoint", func(p patient) { p.headBefore().Root[0]++ }},
		{"another table", "sealed with another table", func(p patient) { p.headBefore().TableHash[0]++ }},
		{"another total", "was signed with", func(p patient) { p.headBefore().Classes[0].TotalWeight++ }},
		{"a proof of another history", "under another head", func(p patient) { p.proofBefore().Table.Head.Root[0]++ }},
		{"a false weight", "votes with", func(p patient) { p.proofBefore().Row.Weight++ }},
		{"a false absence", "was proven to have 0", func(p patient) { p.proofBefore().Row.Key = []byte{1} }},
		{"a false owner", "to have the row", func(p patient) { p.proofBefore().Row.Owner = []byte{1} }},
	})
}
