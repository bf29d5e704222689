package relay

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"kestrelgrid.example/assay/internal/support/bounded"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// sendSpares copies a batch's closing posts to as many other keepers as make a majority with the first.
// There would be no time to notice that the first is lost. journal/spare-copies.md has the reasons.
func (b *batcher) sendSpares(first *uplink, batch *pb.ForwardRequest) {
	spares := &pb.ForwardRequest{Token: batch.GetToken(), Revision: batch.GetRevision(), Spare: true}
	for _, q := range batch.GetQuestions() {
		if isClosingPost(q) {
			spares.Questions = append(spares.Questions, q)
		}
	}
	if len(spares.GetQuestions()) == 0 {
		return
	}
	for _, u := range b.relay.restOfMajority(first) {
		go func() { _ = b.exchange(u.calls.Load(), u, spares, func(uint32, outcome) {}) }() // only the first keeper answers
	}
}

func isClosingPost(q *pb.Question) bool {
	if q.GetProcedure() != api.NodeServicePostClaimProcedure {
		return false
	}
	r := new(pb.PostClaimRequest)
	return bounded.Small.Unmarshal(q.GetRequest(), r) == nil && r.GetClosing()
}

// restOfMajority returns the keepers in the best condition that make a majority with a given one.
func (r *Relay) restOfMajority(first *uplink) []*uplink {
	keepers := *r.keepers.Load()
	others := slices.DeleteFunc(slices.Clone(keepers), func(u *uplink) bool { return u == first })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	slices.SortStableFunc(others, func(a, b *uplink) int { return cmp.Compare(a.rank(), b.rank()) })
	return others[:len(keepers)/2]
}
