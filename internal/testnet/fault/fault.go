// Package fault plays a scenario's faults on a running test network.
package fault

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/internal/testnet/monitor"
	"kestrelgrid.example/assay/internal/testnet/process"
	"kestrelgrid.example/assay/internal/testnet/proxy"
	"kestrelgrid.example/assay/internal/testnet/scenario"
	"kestrelgrid.example/assay/internal/testnet/skew"
)

// Member is a keeper or a host process, as faults see it.
type Member struct {
	*process.Node
	Keeper uint64     // 0 for a host process
	Data   string     // a keeper's data folder
	Clock  *skew.File // a keeper's, if the scenario moves it
	// Links are the paths on which it dials each keeper, by ID. They exist if the scenario needs them.
	Links map[uint64]*proxy.Link
}

// Player plays faults.
type Player struct {
	Scenario *scenario.Scenario
	Keepers  []*Member
	Hosts    []*Member // the processes that a hosts: target chooses among
	Monitor  *monitor.Monitor
	// Say reports a fault as it begins and ends.
	Say func(format string, args ...any)
}

// Play returns once every fault has begun and each that has an end is undone.
func (p *Player) Play(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for i, f := range p.Scenario.Faults {
		group.Go(func() error {
			if err := p.play(ctx, i, f); err != nil {
				return fmt.Errorf("fault %d: %w", i+1, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (p *Player) play(ctx context.Context, index int, f scenario.Fault) error {
	if f.Action == scenario.Rollback {
		defer p.dropCopies(index)
		if err := p.copyDisks(ctx, index, f); err != nil {
			return err
		}
	}
	if err := p.await(ctx, f.Epoch, f.At); err != nil {
		return err
	}
	victims, err := p.choose(ctx, f.Target, p.Scenario.Random("fault", index))
	if err != nil {
		return err
	}
	p.Say("fault %d: %s %s (%s)", index+1, f.Action, f.Target, names(victims))
	undo, err := p.inflict(index, f, victims)
	if err != nil || f.For == nil {
		return err
	}
	select {
	case <-time.After(f.For.Duration):
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	p.Say("fault %d: undone", index+1)
	return undo()
}

func (p *Player) inflict(index int, f scenario.Fault, victims []*Member) (undo func() error, err error) {
	each := func(do func(*Member) error) func() error {
		return func() error { return together(victims, do) }
	}
	switch {
	case f.Action.OnLinks():
		return p.impair(f, victims), nil
	case f.Action == scenario.Pause:
		return each((*Member).Resume), together(victims, (*Member).Pause)
	case f.Action == scenario.Skew && f.Target.Kind == scenario.HostShare:
		// A host has no wall clock to move: it takes record time from keepers' answers.
		return func() error { return nil }, nil
	case f.Action == scenario.Skew:
		back := each(func(m *Member) error { return m.Clock.Move(-f.By.Duration) })
		return back, together(victims, func(m *Member) error { return m.Clock.Move(f.By.Duration) })
	}
	return each((*Member).Restart), together(victims, func(m *Member) error {
		m.Kill()
		return spoilDisk(m, index, f.Action)
	})
}

// together acts on all members at once, as a power cut does.
func together(members []*Member, do func(*Member) error) error {
	results := make(chan error)
	for _, m := range members {
		go func() { results <- do(m) }()
	}
	var err error
	for range members {
		err = errors.Join(err, <-results)
	}
	return err
}

func names(members []*Member) string {
	const most = 8
	if len(members) > most {
		return fmt.Sprintf("%d processes", len(members))
	}
	list := make([]string, len(members))
	for i, m := range members {
		list[i] = m.Name
	}
	return strings.Join(list, ", ")
}
