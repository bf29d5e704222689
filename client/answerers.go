package client

import (
	"iter"
	"math/rand/v2"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// answerers yields the keepers that may answer an attempt's question, and notes each as asked. The order is random,
// apart from the one that is wanted first. But those come last in whose sites the call has asked one.
func (a *attempt) answerers(first uint64) iter.Seq[*pb.Keeper] {
	return func(yield func(*pb.Keeper) bool) {
		only, shunned := max(a.endpoint.keeper(), a.client.named), a.client.route.shunnedKeepers()
		keepers := slices.DeleteFunc(slices.Clone(a.client.Keepers()), func(k *pb.Keeper) bool {
			return only != 0 && k.GetId() != only || only == 0 && slices.Contains(shunned, k.GetId())
		})
		rand.Shuffle(len(keepers), func(i, j int) { keepers[i], keepers[j] = keepers[j], keepers[i] })
		slices.SortStableFunc(keepers, firstIf(func(k *pb.Keeper) bool { return k.GetId() == first }))
		for len(keepers) > 0 {
			at := a.run.askNext(keepers)
			if !yield(keepers[at]) {
				return
			}
			keepers = slices.Delete(keepers, at, at+1)
		}
	}
}

// askNext returns the place of the first of some keepers in whose site the call has asked none, or else 0. It notes that one as asked.
func (r *run) askNext(keepers []*pb.Keeper) int {
	sites := r.client.cluster.members.Load().sites
	r.mu.Lock()
	defer r.mu.Unlock()
	at := max(slices.IndexFunc(keepers, func(k *pb.Keeper) bool {
		site := protocol.SiteOfKeeper(sites, k.GetId())
		return !slices.ContainsFunc(r.askedKeepers, func(id uint64) bool { return id == k.GetId() || site != "" && site == protocol.SiteOfKeeper(sites, id) })
	}), 0)
	r.askedKeepers = append(r.askedKeepers, keepers[at].GetId())
	return at
}
