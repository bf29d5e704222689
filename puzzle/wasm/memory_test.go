package wasm

import (
	"sync"
	"testing"
)

func TestThreadsThatTakeTurnsShareOneMemory(t *testing.T) {
	var stack memoryStack
	var turn sync.Mutex
	var threads sync.WaitGroup
	made := map[*memory]bool{}
	for range 1000 {
		threads.Go(func() {
			turn.Lock()
			defer turn.Unlock()
			m := stack.take()
			made[m] = true
			stack.put(m)
		})
	}
	threads.Wait()
	if len(made) != 1 {
		t.Errorf("%d memories were made", len(made))
	}
}
