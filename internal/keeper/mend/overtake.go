package mend

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/storage/archive"
)

// overtakeAfter is how long a donor has a file to itself at first. No speed is assumed: a slow copy goes on beside the second.
// If that is no quicker, the files are large for the link, and a donor gets twice the time that the second was given on top.
const overtakeAfter = 30 * time.Second

// takeOrOvertake is take, but also asks a second keeper if the donor is slow or stalls. Of two, one does not send drop by drop on purpose.
func (m *Mender) takeOrOvertake(ctx context.Context, from *donors, donor uint64, f archive.File, checks []archive.Check) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	taken := make(chan error, 1)
	stalled := make(chan struct{})
	source := watched(m.source(donor), sync.OnceFunc(func() {
		m.stalls.note(donor)
		close(stalled)
	}))
	go func() {
		defer cancel()
		err := m.take(ctx, from, donor, source, f, checks)
		if err == nil {
			m.stalls.forget(donor)
		}
		taken <- err
	}()
	select {
	case err := <-taken:
		return err
	case <-stalled:
	case <-time.After(overtakeAfter + 2*time.Duration(m.rivalTook.Load())):
	}
	_, live := m.Others()
	for _, rival := range slices.DeleteFunc(live, func(id uint64) bool { return id == donor }) {
		if ctx.Err() != nil {
			break
		}
		// A whole copy that nobody seconds overtakes too: a replay can vouch for it, and the donor may never answer.
		began := time.Now()
		rivalErr := m.take(ctx, from, rival, m.source(rival), f, checks)
		if errors.Is(rivalErr, context.Canceled) {
			m.rivalTook.Store(max(m.rivalTook.Load(), int64(time.Since(began))))
		}
		if rivalErr != nil && !errors.Is(rivalErr, errOneWord) {
			continue
		}
		cancel()
		donorErr := <-taken
		if errors.Is(donorErr, context.Canceled) {
			from.admit(rival)
			from.demote(donor)
		}
		if donorErr == nil {
			return nil
		}
		return rivalErr
	}
	return <-taken
}
