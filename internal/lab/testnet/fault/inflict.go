package fault

import (
	"context"
	"errors"
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/lab/testnet/meddle"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/lab/testnet/stall"
	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
)

// inflict begins a fault, and returns what undoes it. One that is never undone lasts until ctx ends.
func (p *Player) inflict(ctx context.Context, index int, f scenario.Fault, victims []*Member) (func() error, error) {
	switch {
	case f.Target.Kind == scenario.Bucket:
		p.Bucket.Fail(buckettest.Fault(f.Action))
		return func() error {
			p.Bucket.Fail(buckettest.None)
			return nil
		}, nil
	case f.Action.OnLinks():
		return p.impair(f, victims), nil
	case f.Action == scenario.MissRemoval:
		return p.missRemoval(ctx, index, victims[0])
	case f.Action == scenario.Starve:
		return starve(ctx, victims, f.Rate), nil
	case f.Action == scenario.Skew && f.OnHosts():
		// A host has no wall clock to move: it takes record time from keepers' answers.
		return func() error { return nil }, nil
	}
	begin, end := effect(index, f)
	return func() error { return together(victims, end) }, together(victims, begin)
}

// effect returns what a fault does to one victim, and what undoes that.
func effect(index int, f scenario.Fault) (begin, end func(*Member) error) {
	switch f.Action {
	case scenario.Pause:
		return (*Member).Pause, (*Member).Resume
	case scenario.Skew:
		return moveClock(f.By.Duration), moveClock(-f.By.Duration)
	case scenario.BlockLog:
		return func(m *Member) error { return m.Log.Block() }, func(m *Member) error { return m.Log.Unblock() }
	case scenario.CloseLog:
		return func(m *Member) error { return m.Log.Detach() }, func(m *Member) error { return m.Log.Reattach() }
	case scenario.HangDisk:
		return stalling(stall.Disk)
	case scenario.HangLoop:
		return stalling(stall.Loop)
	case scenario.Miscompute:
		return stalling(stall.Wrong)
	case scenario.PassAll:
		return stalling(stall.Lenient)
	case scenario.DropPosts:
		return stalling(meddle.DropPosts)
	case scenario.HoldNews:
		return stalling(meddle.HoldNews)
	case scenario.ForgeNews:
		return stalling(meddle.ForgeNews)
	}
	kill := func(m *Member) error {
		m.Kill()
		return spoilDisk(m, index, f.Action)
	}
	return kill, (*Member).Restart
}

func moveClock(by time.Duration) func(*Member) error {
	return func(m *Member) error { return m.Clock.Move(by) }
}

func stalling(part stall.Part) (begin, end func(*Member) error) {
	begin = func(m *Member) error { return m.Parts.Stall(part) }
	end = func(m *Member) error { return m.Parts.Release(part) }
	return begin, end
}

func starve(ctx context.Context, victims []*Member, share float64) (undo func() error) {
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan error, 1)
	go func() { ended <- together(victims, func(m *Member) error { return m.Starve(ctx, share) }) }()
	return func() error {
		cancel()
		return <-ended
	}
}

// together acts on all members at once, as a power cut does.
func together(members []*Member, do func(*Member) error) error {
	errs := make([]error, len(members))
	var all sync.WaitGroup
	for i, m := range members {
		all.Go(func() { errs[i] = do(m) })
	}
	all.Wait()
	return errors.Join(errs...)
}
