package record

import (
	"encoding/csv"
	"os"
	"path/filepath"
	"strconv"
	"strings"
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

// VotesTruly reports whether all that the role signs comes from its own right checks.
func (r Role) VotesTruly() bool { return r != Lazy && r != Cartel && r != Rogue }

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

// Each of the traders' orders that is meant to succeed moves 1 from the account Source to the account Counter.
const (
	Source  = "till-source"
	Counter = "till-counter"
	// TillFunds is what the two hold together.
	TillFunds = 1_000_000_000
	// Till starts the IDs of those orders, and of the one that funds the two accounts.
	Till = "till-"
)

const (
	// Owner is the account that owns the machines of `watch`.
	Owner = "owner"
	// Stolen starts the ID of each order that is signed by a key that may not give it.
	Stolen = "stolen-"
	// TrapMark stands where a module of package wasmtest has the number of the unit on which it traps.
	TrapMark = "trap on:"
)
