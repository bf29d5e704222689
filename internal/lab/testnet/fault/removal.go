package fault

import (
	"context"
	"errors"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/lab/testnet/monitor"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/protocol"
)

// missRemoval has a keeper removed while the victim is cut off. The undoing makes the victim part of a bare majority, until the epoch is settled.
func (p *Player) missRemoval(ctx context.Context, index int, victim *Member) (undo func() error, err error) {
	others := slices.DeleteFunc(shuffled(p.Keepers, p.Scenario.Random("removal", index)), func(m *Member) bool { return m == victim })
	leaver, staying := others[0], others[1:]
	reconnect := p.impair(scenario.Fault{Action: scenario.Partition}, []*Member{victim})
	for err := p.Remove(ctx, leaver.Keeper); err != nil; err = p.Remove(ctx, leaver.Keeper) {
		if p.Say("fault %d: %v", index+1, err); !wake.Sleep(ctx, time.Second, nil) {
			return nil, err
		}
	}
	err = p.Monitor.Await(ctx, func(view monitor.View) bool {
		return !slices.ContainsFunc(staying, func(m *Member) bool { return len(view.Keepers[m.Keeper].GetMembers()) != len(others) })
	})
	return func() error {
		// The leader goes first, so that the victim must count an election.
		leader := p.Monitor.View().Leader()
		if i := slices.IndexFunc(staying, func(m *Member) bool { return m.Keeper == leader }); i > 0 {
			staying[0], staying[i] = staying[i], staying[0]
		}
		lost := staying[:len(others)-protocol.Majority(len(others))]
		p.Say("fault %d: %s is removed; kill %s", index+1, leaver.Name, names(lost))
		restart, err := p.inflict(ctx, index, scenario.Fault{Action: scenario.Kill}, lost)
		open := min(p.Monitor.View().Open.GetNumber(), p.Scenario.Epochs)
		isSettled := func(view monitor.View) bool {
			return view.Open.GetNumber() > open && len(view.Keepers[victim.Keeper].GetMembers()) == len(others)
		}
		if err := errors.Join(err, reconnect(), p.Monitor.Await(ctx, isSettled)); err != nil {
			return err
		}
		areBack := func(view monitor.View) bool {
			return !slices.ContainsFunc(lost, func(m *Member) bool { return !view.Ready(m.Keeper) })
		}
		return errors.Join(restart(), p.Monitor.Await(ctx, areBack))
	}, err
}
