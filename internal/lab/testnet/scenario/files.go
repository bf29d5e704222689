package scenario

import (
	"cmp"
	"fmt"

	"kestrelgrid.example/assay/internal/wire/schedule"
)

// spareFiles is what a process needs for its own files, and for the hosts that an uneven spread brings it.
const spareFiles = 1000

// comfortable is how many connections one machine should make to one address. Linux tries
// half of its 28,000 outgoing ports first, and once those are taken every dial searches them all.
const comfortable = 10_000

// FitOpenFiles returns the scenario for processes that may each open limit files. If it has no relays, and
// its keepers cannot hold the hosts' connections, it is given enough. Any other shortfall is an error.
func (s *Scenario) FitOpenFiles(limit int) (*Scenario, error) {
	population := s.Populate()
	connections := population.Processes()
	if s.OwnConnections {
		connections = population.Weighted() * schedule.Paths(population.Weighted(), cmp.Or(s.Relays, s.Keepers))
	}
	room := max(limit-spareFiles, limit/2, 1)
	serversFor := func(connections int) int { return (connections-1)/min(room, comfortable) + 1 }
	advised, fitted := serversFor(connections), *s
	if s.Relays == 0 && s.Keepers < advised {
		fitted.Relays = advised + 1 // one may fail
	}
	needed := (connections + room - 1) / room
	var remedy string
	switch {
	case fitted.Relays > 0 && fitted.Relays < needed:
		remedy = fmt.Sprintf("%d relays cannot hold them: set relays = %d", s.Relays, advised+1)
	case population.Processes() < needed:
		remedy = fmt.Sprintf("%d swarms cannot hold them: set swarms = %d", s.Swarms, needed)
	case s.NeedsLinks(true) && 2*connections > room:
		remedy = "the runner cannot put delays or faults on them: use fewer hosts, or network.in_swarms for delays"
	default:
		return &fitted, nil
	}
	return nil, fmt.Errorf("hosts make %d connections, and a process may open %d files here, so %s, or set own_connections = false",
		connections, limit, remedy)
}
