package mend

import (
	"context"
	"errors"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/storage/archive"
)

// overtakeAfter is how long a donor has a file to itself. No speed is assumed: a slow copy goes on beside the second.
const overtakeAfter = 30 * time.Second

// takeOrOvertake is take, but also asks a second keeper if the donor is slow. Of two, one does not send drop by drop on purpose.
func (m *Mender) takeOrOvertake(ctx context.Context, from *donors, donor uint64, f archive.File, checks []archive.Check) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	taken := make(chan error, 1)
	go func() {
		defer cancel()
		taken <- m.take(ctx, from, donor, f, checks)
	}()
	select {
	case err := <-taken:
		return err
	case <-time.After(overtakeAfter):
	}
	_, live := m.Others()
	for _, rival := range slices.DeleteFunc(live, func(id uint64) bool { return id == donor }) {
		if ctx.Err() == nil && m.take(ctx, from, rival, f, checks) == nil {
			cancel()
			if err := <-taken; errors.Is(err, context.Canceled) {
				from.demote(donor)
			}
			return nil
		}
	}
	return <-taken
}
