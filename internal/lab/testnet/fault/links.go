package fault

import (
	"slices"

	"kestrelgrid.example/assay/internal/lab/testnet/proxy"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
)

// impair puts a fault's condition on the links that it reaches.
func (p *Player) impair(f scenario.Fault, victims []*Member) (undo func() error) {
	condition := proxy.Condition{
		Cut: f.Action == scenario.Partition || f.Action == scenario.Mute, Drop: f.Action == scenario.Isolate, Delay: f.By.Duration, Loss: f.Rate,
	}
	var lifts []func()
	for _, from := range slices.Concat(p.Keepers, p.Hosts, p.Crowds) {
		fromVictim := slices.Contains(victims, from)
		for _, link := range from.RelayLinks {
			if fromVictim {
				lifts = append(lifts, link.Impose(condition))
			}
		}
		for _, to := range p.Keepers {
			if from != to && reaches(f.Action, from, fromVictim, slices.Contains(victims, to)) {
				lifts = append(lifts, from.Links[to.Keeper].Impose(condition))
			}
		}
	}
	return func() error {
		for _, lift := range lifts {
			lift()
		}
		return nil
	}
}

// reaches reports whether an action affects the link on which a member dials a keeper.
// Only isolation parts keepers from hosts, and only a partition spares the links among its victims.
func reaches(action scenario.Action, from *Member, fromVictim, toVictim bool) bool {
	switch {
	case action == scenario.Isolate:
		return fromVictim || toVictim
	case from.Keeper == 0 || action == scenario.Mute:
		return fromVictim
	case action == scenario.Partition:
		return fromVictim != toVictim
	}
	return fromVictim || toVictim
}
