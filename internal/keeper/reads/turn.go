package reads

import (
	"cmp"
	"context"
	"sync"

	"kestrelgrid.example/assay/internal/keeper/health"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/serve/admit"
)

// reach must be called before each read of an epoch, from any goroutine.
type reach = func(epoch uint64) error

// readInTurn runs read in its turn, so that look-ups leave cores for posts. Once it reaches an epoch
// in the bucket, it gives up that turn for another kind, so a slow bucket holds up no other look-up.
func readInTurn[T any](ctx context.Context, s *Service, read func(reach) (T, error)) (none T, _ error) {
	bounded, release := s.Health.UntilLagging(ctx)
	defer release()
	leave := func() {}
	enter := func(gate *admit.Gate) error {
		leave()
		leave = func() {}
		if serve.EnterWithinShare(bounded, gate) != nil {
			return cmp.Or(ctx.Err(), s.Health.Unavailable())
		}
		leave = gate.Leave
		return nil
	}
	if err := enter(s.Readers); err != nil {
		return none, err
	}
	changeTurns := sync.OnceValue(func() error {
		if err := serve.ReachBucket(ctx); err != nil {
			return err
		}
		return enter(s.BucketReaders)
	})
	return health.UnlessLagging(s.Health, func() (T, error) {
		defer func() { leave() }()
		answer, err := read(func(epoch uint64) error {
			if !s.Core.InBucket(epoch) {
				return nil
			}
			return changeTurns()
		})
		return answer, s.Health.HaltIfCorrupt(err)
	})
}
