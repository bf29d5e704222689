package hedge

import "time"

// mostHostsAServer leaves a relay of the usual size room for two connections a host, even while half of the relays are down.
const mostHostsAServer = 4000

// RoomForStandbys reports whether each host may keep a connection to a second server.
func RoomForStandbys(hosts, servers int) bool {
	return servers > 1 && hosts <= servers*mostHostsAServer
}

// AllDials returns the time over which hosts spread the handshakes that can wait.
func AllDials(hosts int) time.Duration { return time.Duration(hosts) * queueAHost }
