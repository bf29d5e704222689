// Package cast is what the fault check's programs share: the hosts' roles, and how they record their calls.
package cast

import (
	"encoding/csv"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
)

// Role is how a host behaves. It is the start of its name, as in silent-7.
type Role string

// The roles. Real and Leaver hosts are `assay host` processes, and a crowd plays the others.
const (
	Honest  Role = "honest"
	Real    Role = "real"
	Leaver  Role = "leaver"
	Silent  Role = "silent"  // never votes
	Fickle  Role = "fickle"  // does not vote in every third epoch
	Vanish  Role = "vanish"  // does not open its claim in every other epoch
	Late    Role = "late"    // votes after the deadline
	Rogue   Role = "rogue"   // sends each ballot with zero tags, twice as it is, with other tags, and for other slots
	Fake    Role = "fake"    // does none of its work
	Inflate Role = "inflate" // does nine tenths of it
	Lazy    Role = "lazy"    // guesses the outputs
	Cartel  Role = "cartel"  // in every third epoch, from the first, votes with the outputs that cheats open
)

// RoleOf returns the role of the named host.
func RoleOf(name string) Role {
	role, _, _ := strings.Cut(name, "-")
	return Role(role)
}

// Pads reports whether the role's claims are false.
func (r Role) Pads() bool { return r == Fake || r == Inflate }

// Behaviour returns the role as the checkers know it.
func (r Role) Behaviour() scenario.Behaviour {
	return map[Role]scenario.Behaviour{
		Honest: scenario.Honest, Real: scenario.Honest, Leaver: history.MayLeave, Silent: scenario.Silent, Fickle: scenario.Silent,
		Vanish: scenario.CannotOpen, Late: scenario.Slow, Rogue: scenario.Rogue,
		Fake: scenario.Fake, Inflate: scenario.Fake, Lazy: scenario.Lazy, Cartel: scenario.Collude,
	}[r]
}

// Host is a row of a run's hosts.csv.
type Host struct {
	Name  string
	Score uint64
}

// Hosts reads a run's hosts.
func Hosts(dir string) ([]Host, error) {
	file, err := os.Open(filepath.Join(dir, "hosts.csv"))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil {
		return nil, err
	}
	var hosts []Host
	for _, row := range rows[1:] {
		score, err := strconv.ParseUint(row[1], 10, 64)
		if err != nil {
			return nil, err
		}
		hosts = append(hosts, Host{row[0], score})
	}
	return hosts, nil
}

const (
	// Owner is the account that owns the machines of `watch`.
	Owner = "owner"
	// TrapMark stands where a module of package wasmtest has the number of the unit on which it traps.
	TrapMark = "trap on:"
)
