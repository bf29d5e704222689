package backup

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// savePoint returns a function that puts a store back as it is now.
func savePoint(store *buckettest.Server) func() {
	files := map[string][]byte{}
	for _, path := range store.Paths() {
		files[path] = store.Get(path)
	}
	return func() {
		for _, path := range store.Paths() {
			store.Set(path, nil)
		}
		for path, content := range files {
			store.Set(path, content)
		}
	}
}

func TestWhicheverCallToTheStoreFailsABackupKeepsAllThatWasConfirmed(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	m, ctx := newMarket(t), t.Context()
	early := m.debit("first")
	m.settle(1)
	late := m.debit("second")
	stream := func(url, data string) error {
		s := m.streamTo(url, data)
		_ = s.CopyEpochs(ctx, listing()) // a feeder appends all the same
		_, err := s.Append(ctx, m.logOf(data), listing())
		return err
	}
	verify := func(url, data string) error {
		b, err := OpenOrCreate(url, data, m.Network, m.Genesis)
		if err != nil {
			return err
		}
		b.patience = 0
		return errors.Join(b.Update(ctx, data, 1), b.Verify(ctx), b.Compare(ctx, data), b.Close())
	}
	for name, job := range map[string]func(url, data string) error{"stream": stream, "verify": verify} {
		for _, mishap := range buckettest.Mishaps {
			t.Run(name+" "+string(mishap), func(t *testing.T) {
				t.Parallel()
				store := new(buckettest.Server)
				url := bucketServedBy(t, store.ServeHTTP)
				get(0, stream(url, early))
				putBack := savePoint(store)
				for request, heal := range store.FailEachCall(mishap) {
					putBack()
					err := job(url, late)
					heal()
					orders := fmt.Sprint(booksIn(t, url).GetOrders())
					if !strings.Contains(orders, `"first"`) || err == nil && !strings.Contains(orders, `"second"`) || isDamage(err) {
						t.Errorf("request %d failed, and the backup has the orders %s (%v)", request, orders, err)
					}
					if err := errors.Join(stream(url, late), verify(url, late)); err != nil {
						t.Errorf("after request %d failed, the next try gives %v", request, err)
					}
				}
			})
		}
	}
}
