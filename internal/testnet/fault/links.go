package fault

import (
	"slices"

	"kestrelgrid.example/assay/internal/testnet/proxy"
	"kestrelgrid.example/assay/internal/testnet/scenario"
)

// impair puts a fault's condition on every link between its victims and the
// keepers that are not among them. Victims stay connected to each other in a
// partition, but delay and loss reach those links too.
func (p *Player) impair(f scenario.Fault, victims []*Member) (undo func() error) {
	condition := proxy.Condition{Cut: f.Action == scenario.Partition, Delay: f.By.Duration, Loss: f.Rate}
	dialers := p.Keepers
	if f.Target.Kind == scenario.HostShare {
		dialers = victims
	}
	var lifts []func()
	for _, from := range dialers {
		for _, to := range p.Keepers {
			fromVictim, toVictim := slices.Contains(victims, from), slices.Contains(victims, to)
			if from != to && (fromVictim != toVictim || fromVictim && !condition.Cut) {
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
