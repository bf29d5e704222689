package replica

import (
	"context"
	"sync"
)

// batchesAhead bounds the entries that are read and not yet applied. It is enough to keep
// the cores busy, and few enough that they are read in nearly the state in which they are applied.
const batchesAhead = 16

// readAhead passes the batches on in their order, and starts to read each.
func (r *Runner) readAhead(ctx context.Context, ahead chan<- Batch) error {
	var readers sync.WaitGroup
	defer readers.Wait()
	return r.batches.Serve(ctx, func(batches []Batch) error {
		for _, b := range batches {
			if entry, ok := proposalOf(b.entry); ok && r.cfg.ReadAhead != nil {
				// If this goroutine has not started when the entry's turn comes, the applying one reads it.
				b.read = sync.OnceValue(func() any { return r.cfg.ReadAhead(entry) })
				readers.Go(func() { b.read() })
			}
			select {
			case ahead <- b:
			case <-ctx.Done():
				return nil
			}
		}
		return nil
	})
}

func (r *Runner) apply(ctx context.Context, ahead <-chan Batch) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case b := <-ahead:
			if err := b.Run(r.cfg.Machine); err != nil {
				return err
			}
			r.with(func(n *Node) { n.Applied(b) })
		}
	}
}
