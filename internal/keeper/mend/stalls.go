package mend

import (
	"context"
	"io"
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/storage/archive"
)

const (
	// A donor has stalled once it has sent nothing for stallAfter.
	stallAfter = 5 * time.Second
	// stallMemory is as long as a keeper runs on a hung disk.
	stallMemory = 5 * time.Minute
)

// stalls has the donors that have lately left a request unanswered. One whose disk hangs is still live,
// so each file and each refill would otherwise wait for it anew.
type stalls struct{ until sync.Map }

func (s *stalls) note(keeper uint64)   { s.until.Store(keeper, time.Now().Add(stallMemory)) }
func (s *stalls) forget(keeper uint64) { s.until.Delete(keeper) }

func (s *stalls) has(keeper uint64) bool {
	until, noted := s.until.Load(keeper)
	return noted && time.Now().Before(until.(time.Time))
}

// watched returns a source that calls onStall whenever it has been waited for too long.
func watched(source archive.Source, onStall func()) archive.Source {
	return func(ctx context.Context, f archive.File) (io.ReadCloser, error) {
		timer := time.AfterFunc(stallAfter, onStall)
		defer timer.Stop()
		body, err := source(ctx, f)
		if err != nil {
			return nil, err
		}
		return watchedBody{body, timer}, nil
	}
}

type watchedBody struct {
	io.ReadCloser
	timer *time.Timer
}

func (b watchedBody) Read(p []byte) (int, error) {
	b.timer.Reset(stallAfter)
	defer b.timer.Stop()
	return b.ReadCloser.Read(p)
}
