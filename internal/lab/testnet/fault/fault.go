// Package fault plays a scenario's faults on a running test network.
package fault

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/testnet/monitor"
	"kestrelgrid.example/assay/internal/lab/testnet/process"
	"kestrelgrid.example/assay/internal/lab/testnet/proxy"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/lab/testnet/skew"
	"kestrelgrid.example/assay/internal/lab/testnet/stall"
	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Member is a keeper, a relay, a checker or a host process, as faults see it.
type Member struct {
	*process.Node
	Keeper   uint64     // 0 for any but a keeper
	Data     string     // a keeper's data folder
	Clock    *skew.File // a keeper's, if the scenario moves it
	Checkers []*Member  // a keeper's

	// The rest exist if the scenario needs them. Links are the paths on which it dials each keeper, by ID.
	Links      map[uint64]*proxy.Link
	RelayLinks []*proxy.Link
	Log        *process.LogPipe
	Parts      *stall.Switch
}

// Player plays faults.
type Player struct {
	Scenario *scenario.Scenario
	Keepers  []*Member
	Relays   []*Member
	Hosts    []*Member // the processes that a hosts: target chooses among
	Crowds   []*Member // the processes that run only fakes
	Bucket   *buckettest.Server
	Monitor  *monitor.Monitor
	// Remove orders a keeper's removal.
	Remove func(ctx context.Context, keeper uint64) error
	// Say reports a fault as it begins and ends.
	Say func(format string, args ...any)
}

// Record is Play, and also writes the faults to a history in dir.
func (p *Player) Record(ctx context.Context, dir string, network *pb.Network) error {
	record, err := history.Create(dir, &history.Start{
		Process: "faults", Network: network, Epochs: p.Scenario.Epochs, Hosts: uint32(p.Scenario.Populate().Len()),
	})
	if err != nil {
		return err
	}
	if faulty := p.Scenario.FaultyKeeper(); faulty != 0 {
		event := history.NewFault(record.Now(), "a keeper's checkers will pass all claims")
		event.GetFault().FaultyKeeper = faulty
		record.Write(event)
	}
	recording := *p
	recording.Say = func(format string, args ...any) {
		record.Write(history.NewFault(record.Now(), fmt.Sprintf(format, args...)))
		p.Say(format, args...)
	}
	return cmp.Or(recording.Play(ctx), record.Close())
}

// Play returns once every fault has begun and each that has an end is undone.
// The others last until ctx ends.
func (p *Player) Play(ctx context.Context) error {
	group, playing := errgroup.WithContext(ctx)
	for i, f := range p.Scenario.Faults {
		group.Go(func() error {
			if err := p.play(playing, ctx, i, f); err != nil {
				return fmt.Errorf("fault %d: %w", i+1, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// play plays one fault. If that is never undone, it lasts until run ends.
func (p *Player) play(ctx, run context.Context, index int, f scenario.Fault) error {
	if f.Action == scenario.Rollback {
		defer p.dropCopies(index)
		if err := p.copyDisks(ctx, index, f); err != nil {
			return err
		}
	}
	if err := p.await(ctx, f.Epoch, f.At); err != nil {
		return err
	}
	victims, err := p.choose(ctx, index)
	if err != nil {
		return err
	}
	p.Say("fault %d: %s %s (%s)", index+1, f.Action, f.Target, names(victims))
	undo, err := p.inflict(run, index, f, victims)
	if err != nil || f.For == nil {
		return err
	}
	if !wake.Sleep(ctx, f.For.Duration, nil) {
		return context.Cause(ctx)
	}
	p.Say("fault %d: undone", index+1)
	return undo()
}

// CheckersOf returns the checkers of some keepers.
func CheckersOf(keepers []*Member) (checkers []*Member) {
	for _, k := range keepers {
		checkers = append(checkers, k.Checkers...)
	}
	return checkers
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
