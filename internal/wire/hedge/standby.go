package hedge

import "time"

const (
	// mostPaths is a majority of five keepers, and so more than a site has.
	mostPaths = 3
	// connectionsAServer leaves a relay of the usual size room, even while half of the relays are down.
	connectionsAServer = 8000
	// Keepers answer every copy of a poll, however many relays there are. So only up to mostHostsOnAllPaths get the last path.
	mostHostsOnAllPaths = 10_000
)

// Paths returns how many servers get each host's urgent calls.
func Paths(hosts, servers int) int {
	wanted := mostPaths
	if hosts > mostHostsOnAllPaths {
		wanted--
	}
	return min(wanted, Choices(hosts, servers))
}

// Choices returns among how many of its first servers a host may choose its paths. Even one that all choose if they can then has room.
func Choices(hosts, servers int) int {
	return max(min(servers*connectionsAServer/max(hosts, 1), servers), 1)
}

// AllDials returns the time over which hosts spread the handshakes that can wait.
func AllDials(hosts int) time.Duration { return time.Duration(hosts) * queueAHost }
