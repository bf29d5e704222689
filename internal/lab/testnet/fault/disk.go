package fault

import (
	"context"
	"fmt"
	"os"
	"time"

	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
)

// copyLead is the least time between taking a copy and rolling back to it.
const copyLead = 500 * time.Millisecond

// copyPath returns where the copy for one rollback is kept.
func copyPath(m *Member, index int) string { return fmt.Sprintf("%s.before-fault-%d", m.Data, index+1) }

// copyDisks copies the data folder of each keeper that a rollback might hit,
// in the middle of the work phase or, for an early fault, just before it.
func (p *Player) copyDisks(ctx context.Context, index int, f scenario.Fault) error {
	timing := p.Scenario.Timing
	at := scenario.Moment{Anchor: scenario.Work, Offset: min(timing.Work.Duration/2, timing.SinceWork(f.At)-copyLead)}
	if err := p.await(ctx, f.Epoch, at); err != nil {
		return err
	}
	for _, m := range p.Keepers {
		if f.Target.Kind == scenario.OneKeeper && uint64(f.Target.Keeper) != m.Keeper {
			continue
		}
		if err := m.Frozen(func() error { return os.CopyFS(copyPath(m, index), os.DirFS(m.Data)) }); err != nil {
			return fmt.Errorf("copy the disk of %s: %w", m.Name, err)
		}
	}
	return nil
}

func (p *Player) dropCopies(index int) {
	for _, m := range p.Keepers {
		os.RemoveAll(copyPath(m, index))
	}
}

// spoilDisk does to a dead keeper's data folder what the action calls for.
func spoilDisk(m *Member, index int, action scenario.Action) error {
	if !action.SpoilsDisk() {
		return nil
	}
	return m.Frozen(func() error {
		if err := os.RemoveAll(m.Data); err != nil {
			return err
		}
		if action == scenario.Wipe {
			return os.Mkdir(m.Data, 0o700)
		}
		return os.Rename(copyPath(m, index), m.Data)
	})
}
