package fault

import (
	"context"
	"math/rand/v2"
	"slices"

	"kestrelgrid.example/assay/internal/lab/testnet/monitor"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/protocol"
)

// choose returns the victims of the fault with an index, waiting for an election if it depends on the leader.
func (p *Player) choose(ctx context.Context, index int) ([]*Member, error) {
	t, rng := p.Scenario.Faults[index].Target, p.Scenario.Random("fault", index)
	switch t.Kind {
	case scenario.All, scenario.Bucket:
		return p.Keepers, nil
	case scenario.OneKeeper:
		return p.Keepers[t.Keeper-1 : t.Keeper], nil
	case scenario.HostShare:
		var victims []*Member
		for _, process := range p.Scenario.HostVictims(index, len(p.Hosts)) {
			victims = append(victims, p.Hosts[process])
		}
		return victims, nil
	case scenario.CheckersOf:
		return p.Keepers[t.Keeper-1].Checkers, nil
	case scenario.CheckerShare:
		var victims []*Member
		for _, k := range p.Keepers {
			victims = append(victims, shuffled(k.Checkers, rng)[:t.Share(len(k.Checkers))]...)
		}
		return victims, nil
	case scenario.Relay:
		return shuffled(p.Relays, rng)[:1], nil
	}
	var ranked []*Member
	err := p.Monitor.Await(ctx, func(view monitor.View) bool {
		ranked = p.rank(view, rng)
		return ranked != nil
	})
	switch {
	case err != nil:
		return nil, err
	case t.Kind == scenario.Leader:
		return ranked[:1], nil
	case t.Kind == scenario.Follower:
		return ranked[1:2], nil
	}
	return ranked[:protocol.Majority(len(ranked))], nil
}

// rank returns the leader, then the healthy followers in random order, then the
// rest, so that a fault is not wasted on a keeper that is already out. It
// returns nil while there is no leader.
func (p *Player) rank(view monitor.View, rng *rand.Rand) []*Member {
	leader := view.Leader()
	if leader == 0 || !p.Keepers[leader-1].Running() {
		return nil
	}
	place := func(m *Member) int {
		switch {
		case m.Keeper == leader:
			return 0
		case m.Running() && view.Ready(m.Keeper):
			return 1
		}
		return 2
	}
	ranked := shuffled(p.Keepers, rng)
	slices.SortStableFunc(ranked, func(a, b *Member) int { return place(a) - place(b) })
	return ranked
}

func shuffled(members []*Member, rng *rand.Rand) []*Member {
	members = slices.Clone(members)
	rng.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return members
}
