package admit

import (
	"fmt"
	"testing"
)

func TestStrangersBehindAnyNumberOfRelaysLeaveHalfOfTheKnownHostsPool(t *testing.T) {
	m := NewMemory(capacity)
	for i := range 16 {
		relay := m.Connect(fmt.Sprint("relay-", i), nil)
		relay.RecognizeRelay(Key{byte(i)})
		for grew := true; grew; {
			h := relay.NewHold()
			h.ForStrangers()
			grew = h.Grow(call)
		}
	}
	if full := m.Fullness(KnownHosts); full < 0.49 || full > 0.5 {
		t.Errorf("they hold %.3f of it", full)
	}
}
