package statements

import (
	"bytes"
	"sync"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/support/panics"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// SumsPage is what some accounts' lines add up to.
type SumsPage struct {
	Accounts []*pb.LineSums
	// Next is the key at which the next page starts, or nil.
	Next      []byte
	LinesRead int
}

// Sum adds up the lines of archived epochs, for at most size accounts from a key on. reach is that of a Search.
func (x *Index) Sum(first, last uint64, from protocol.Key, size int, reach func(epoch uint64) error) (page SumsPage, _ error) {
	var lock sync.Mutex
	sums := epochs.Sums{}
	take := func(line *pb.Line) {
		lock.Lock()
		defer lock.Unlock()
		sums.AddLine(line)
		page.LinesRead++
	}
	read := func(b epochs.Books) error {
		until, err := b.EachAmount(from, size, take)
		lock.Lock()
		defer lock.Unlock()
		page.Next = epochs.EarlierBound(page.Next, until)
		return err
	}
	// Epochs on disk take a core each, so only the waits for a bucket overlap.
	var reading errgroup.Group
	if !x.record.Store().Moved(first) {
		reading.SetLimit(1)
	}
	for number := first; number <= last; number++ {
		reading.Go(func() error {
			if err := reach(number); err != nil {
				return err
			}
			return panics.Catch(func() error { return x.readBooks(span{number, 1}, read) })
		})
	}
	if err := reading.Wait(); err != nil {
		return page, err
	}
	for _, key := range sums.Keys() {
		if page.Next != nil && bytes.Compare(key[:], page.Next) >= 0 {
			break
		}
		if len(page.Accounts) == size {
			page.Next = key[:]
			break
		}
		page.Accounts = append(page.Accounts, sums.Message(key))
	}
	return page, nil
}
