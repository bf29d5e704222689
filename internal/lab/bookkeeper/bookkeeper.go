// Package bookkeeper reads a run's feed and books as a market's back end would, and writes them to the history.
package bookkeeper

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	listPause = 2 * time.Second
	// patience is how long the feed gets to reach the last epoch, once the faults are over.
	patience = time.Minute
)

// Record is a history's file.
type Record interface {
	Write(...*history.Event)
	Now() int64
}

// Bookkeeper is one reader.
type Bookkeeper struct {
	name   string
	client *client.Client
	record Record

	stop    context.CancelFunc
	running sync.WaitGroup
	// settled is the last epoch whose books the feed has given.
	settled atomic.Uint64
	onPage  wake.Signal
	failed  chan error
}

// Start begins to read. The name tells a run's bookkeepers apart. The caller must Stop it.
func Start(ctx context.Context, name string, c *client.Client, record Record) *Bookkeeper {
	b := &Bookkeeper{name: name, client: c.Share(client.Options{Spread: []byte(name)}), record: record, failed: make(chan error, 1)}
	ctx, b.stop = context.WithCancel(ctx)
	b.running.Go(func() { b.failed <- b.follow(ctx) })
	b.running.Go(func() {
		for wake.Sleep(ctx, listPause, nil) {
			b.listAccounts(ctx)
		}
	})
	return b
}

// Stop returns once nothing more is written.
func (b *Bookkeeper) Stop() {
	b.stop()
	b.running.Wait()
}

// Await waits for the feed to give an epoch's books, and records a breach if it does not.
func (b *Bookkeeper) Await(epoch uint64) {
	if err := b.await(epoch); err != nil {
		what := fmt.Sprintf("the %s feed gave %d of %d epochs: %v", b.name, b.settled.Load(), epoch, err)
		b.record.Write(history.NewBreach(b.record.Now(), "books", what))
	}
}

func (b *Bookkeeper) await(epoch uint64) error {
	giveUp := time.After(patience)
	for page := b.onPage.Wait(); b.settled.Load() < epoch; page = b.onPage.Wait() {
		select {
		case <-page:
		case err := <-b.failed:
			return err
		case <-giveUp:
			return context.DeadlineExceeded
		}
	}
	return nil
}

func (b *Bookkeeper) follow(ctx context.Context) error {
	for page, err := range b.client.Feed(ctx, proof.Cursor{}, 0) {
		if err != nil {
			return err
		}
		read := &history.FeedRead{Follower: b.name}
		for _, item := range page {
			read.Items = append(read.Items, item.FeedItem)
		}
		b.record.Write(&history.Event{AtUs: b.record.Now(), Kind: &history.Event_FeedRead{FeedRead: read}})
		b.settled.Store(page[len(page)-1].Next().GetEpoch() - 1)
		b.onPage.Fire()
	}
	return nil
}

// listAccounts records nothing of a failure, which promises nothing.
func (b *Bookkeeper) listAccounts(ctx context.Context) {
	list, err := b.client.AllAccounts(ctx, &pb.ListAccountsRequest{All: true})
	if err != nil {
		return
	}
	read := &history.BooksRead{Books: list.GetBooks()}
	for _, a := range list.GetAccounts() {
		read.Held += a.GetBalance() + a.GetBond() + a.GetStaked()
	}
	b.record.Write(&history.Event{AtUs: b.record.Now(), Kind: &history.Event_BooksRead{BooksRead: read}})
}
