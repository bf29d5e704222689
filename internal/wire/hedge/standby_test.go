package hedge

import "testing"

func TestOnlyASmallNetworkGetsAThirdPath(t *testing.T) {
	for crowd, want := range map[Crowd]int{
		{0, 1}: 1, {25, 2}: 2, {25, 5}: 3, {10_000, 5}: 3, {10_001, 50}: 2, {100_000, 25}: 2, {100_000, 24}: 1,
	} {
		if got := Paths(crowd.Hosts, crowd.Servers); got != want {
			t.Errorf("%+v: %d paths, not %d", crowd, got, want)
		}
	}
}
