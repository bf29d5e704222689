package protocol_test

import (
	"testing"

	"kestrelgrid.example/assay/protocol"
)

func TestKeepersToActivate(t *testing.T) {
	for keepers, want := range map[int]int{1: 1, 2: 2, 3: 2, 4: 3, 5: 4, 6: 5, 7: 5} {
		if got := protocol.KeepersToActivate(keepers); got != want {
			t.Errorf("%d keepers need %d, want %d", keepers, got, want)
		}
	}
}
