package scenario

import (
	"slices"
	"testing"
)

func TestAFaultPutsItsHostsOutForTheEpochsThatItTouches(t *testing.T) {
	const network = "epochs = 4\nswarms = 4\ntiming = {work = '10s', validation = '10s', escalation = '10s'}\nhosts = {count = 8}\n"
	for keys, want := range map[string][]uint64{
		"at = 'seal', action = 'kill', for = '5s'":       {2},
		"at = 'seal', action = 'partition', for = '25s'": {2, 3},
		"at = 'work-1s', action = 'pause', for = '5s'":   {1, 2},
		"at = 'seal', action = 'kill'":                   {2, 3, 4},
		"at = 'seal', action = 'hang_disk'":              nil,
	} {
		s, err := Parse([]byte(network+"fault = [{epoch = 2, target = 'hosts:25%', "+keys+"}]"), "")
		if err != nil {
			t.Fatal(err)
		}
		struck := s.HostVictims(0, s.Swarms)[0]
		out, spared := s.Populate().EpochsOut(struck), s.Populate().EpochsOut((struck+1)%s.Swarms)
		if !slices.Equal(out, want) || len(spared) > 0 {
			t.Errorf("%s puts its victim out in epochs %v, and another process in %v", keys, out, spared)
		}
	}
}
