package keeper

import (
	"slices"
	"testing"
)

func TestLobbyWakesTheLargestValidatorsFirstAndInTheEndAll(t *testing.T) {
	var l lobby
	duties := []int{5, 700, 60, 200, 35}
	var woken []<-chan struct{}
	for _, n := range duties {
		w, leave := l.join(n)
		defer leave()
		woken = append(woken, w)
	}
	_, leave := l.join(10_000)
	leave()
	awake := func() (found []int) {
		for i, w := range woken {
			select {
			case <-w:
				found = append(found, duties[i])
			default:
			}
		}
		return found
	}
	if l.releaseQuorum(); !slices.Equal(awake(), []int{700, 200}) {
		t.Errorf("a quorum woke those with %v duties", awake())
	}
	if l.release(); !slices.Equal(awake(), duties) {
		t.Errorf("a release left only those with %v duties awake", awake())
	}
}
