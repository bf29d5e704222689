package scenario

import "fmt"

// spareFiles is what a process needs for its own files, and for the hosts that an uneven spread brings it.
const spareFiles = 1000

// CheckOpenFiles refuses a scenario whose connections do not fit processes that may each open limit files.
func (s *Scenario) CheckOpenFiles(limit int) error {
	population := s.Populate()
	connections := population.Processes()
	if s.OwnConnections {
		connections = population.Weighted()
	}
	room := max(limit-spareFiles, limit/2, 1)
	needed := (connections + room - 1) / room
	servers, kind := s.Keepers, "keepers"
	if s.Relays > 0 {
		servers, kind = s.Relays, "relays"
	}
	problem := fmt.Sprintf("hosts make %d connections, and a process may open %d files here", connections, limit)
	switch {
	case servers < needed:
		return fmt.Errorf("%s, so %d %s cannot hold them: set relays = %d, or own_connections = false", problem, servers, kind, needed+1)
	case population.Processes() < needed:
		return fmt.Errorf("%s, so %d swarms cannot hold them: set swarms = %d, or own_connections = false", problem, s.Swarms, needed)
	case s.NeedsLinks(true) && 2*connections > room:
		return fmt.Errorf("%s, so the runner cannot put delays or faults on them: use fewer hosts, or set own_connections = false", problem)
	}
	return nil
}
