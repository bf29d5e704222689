package admit

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
)

func TestOneHoldOfTheLockServesAllWhoWaitAndAPanicGoesToItsOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers, unlucky = 100, 7
		unlocked, holds := make(chan struct{}), 0
		relay := NewRelay(1, func(read func(int)) {
			<-unlocked
			holds++
			read(1000)
		})
		var got [callers]any
		var all sync.WaitGroup
		for i := range callers {
			all.Go(func() {
				defer func() {
					if cause := recover(); cause != nil {
						got[i] = cause
					}
				}()
				_ = relay.Read(t.Context(), func(state int) {
					if i == unlucky {
						panic("unlucky")
					}
					got[i] = state + i
				})
			})
			synctest.Wait()
		}
		gone, leave := context.WithCancel(t.Context())
		leave()
		if err := relay.Read(gone, func(int) { t.Error("a read ran for a caller that had left") }); !errors.Is(err, context.Canceled) {
			t.Errorf("a caller that left got %v", err)
		}
		close(unlocked)
		all.Wait()
		for i, result := range got {
			if i == unlucky && result != "unlucky" || i != unlucky && result != 1000+i {
				t.Errorf("caller %d got %v", i, result)
			}
		}
		if holds != 1 {
			t.Errorf("the lock was taken %d times", holds)
		}
	})
}
