package stage

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"al.essio.dev/pkg/shellescape"

	"kestrelgrid.example/assay/internal/setup"
)

// DefaultPort is the API port of a keeper whose address has none.
const DefaultPort = 7400

// ParseAddresses reads HOST or HOST:PORT. The peer port follows the API's.
func ParseAddresses(text string) (setup.Addresses, error) {
	withPort := text
	if !strings.Contains(text, ":") {
		withPort = fmt.Sprintf("%s:%d", text, DefaultPort)
	}
	host, number, _ := net.SplitHostPort(withPort) // a mistake leaves both empty
	port, err := strconv.Atoi(number)
	if err != nil || host == "" || port < 1 || port > 65534 {
		return setup.Addresses{}, fmt.Errorf("%q is not HOST or HOST:PORT with a port from 1 to 65534", text)
	}
	return setup.Addresses{API: withPort, Peer: net.JoinHostPort(host, strconv.Itoa(port+1))}, nil
}

// Script holds the shell commands that play a stage, in the order of their use.
type Script struct {
	Keepers  []string `json:"keepers"`
	Relays   []string `json:"relays"`
	Checkers []string `json:"checkers,omitempty"`
	Swarms   []string `json:"swarms"`
	Observer string   `json:"observer"`
	Release  string   `json:"release"`
	Check    string   `json:"check"`
}

// Script returns the commands for machines on which program starts assay.
func (st *Stage) Script(program string) Script {
	line := func(args ...string) string { return shellescape.QuoteCommand(append([]string{program}, args...)) }
	script := Script{
		Relays:   []string{},
		Observer: line(st.ObserverArgs()...),
		Release:  line("stage", "release", string(st.Folder)),
		Check:    line("check", st.Folder.History()),
	}
	for _, k := range st.Network.GetKeepers() {
		script.Keepers = append(script.Keepers, line(st.KeeperArgs(k.GetId())...))
		script.Checkers = append(script.Checkers, slices.Repeat([]string{line(st.CheckerArgs(k.GetId())...)}, st.Scenario.Checkers)...)
	}
	for _, relay := range st.Network.GetRelays().GetRelays() {
		script.Relays = append(script.Relays, line(st.RelayArgs(relay.GetId())...))
	}
	for i := range st.Scenario.Populate().Processes() {
		script.Swarms = append(script.Swarms, line(st.SwarmArgs(i)...))
	}
	return script
}

func (s Script) String() string {
	return fmt.Sprintf(`# 1. Start each keeper on its own machine, and any relays and checkers. The same line restarts it.
%s

# 2. Start the hosts, on any machines. Each line prints "ready".
%s

# 3. Start the observer. It prints "ready", and exits once the last epoch is settled.
%s

# 4. When all are ready, let epoch 1 begin.
%s

# 5. When the observer has exited, stop the hosts with SIGTERM, copy every machine's
#    history files into one folder, and check the promises.
%s
`, strings.Join(slices.Concat(s.Keepers, s.Relays, s.Checkers), "\n"), strings.Join(s.Swarms, "\n"), s.Observer, s.Release, s.Check)
}
