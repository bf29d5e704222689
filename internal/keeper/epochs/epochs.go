// Package epochs reads any epoch through one interface, and lays settled ones
// out in the archive.
package epochs

import (
	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/proof/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Epoch reads one epoch, open or settled, as one keeper has it. What an open
// epoch lacks may already be on other keepers, so confirm an absence by a
// quorum read. Results must not be modified.
//
// Until the seed exists, every method but Summary, Facts and Weights refuses with
// REASON_NOT_SEALED. What is not there is refused with REASON_NOT_FOUND.
type Epoch interface {
	Summary() *pb.Epoch
	// Host returns the part of a host, given its name or its key in hex.
	Host(host string) (*pb.HostRecord, error)
	// Claimants returns the host that made each of some claims of the sealed list.
	Claimants(claims []uint32) ([]*pb.HostRecord, error)
	// Hosts returns up to limit hosts in order of key, from the first at or after from.
	Hosts(from []byte, limit int) ([]*pb.HostRecord, error)
	// Facts returns up to limit of the epoch's facts, from the given seq on.
	Facts(from uint64, limit int) ([]*pb.Fact, error)
	Seats() (*Seats, error)
	// Weights calls use with the table that the settlement left. It refuses with REASON_TOO_EARLY until then.
	Weights(use func(*weights.Table) error) error
}

// Seats is a sealed weight table with its hosts' names.
type Seats struct {
	Table *committee.Table
	// Name returns the name of the host in a row of the table.
	Name func(row int) string
}

// NoHost is the refusal for a host that has no part in an epoch.
func NoHost(epoch uint64, host string) error {
	return pb.Refuse(pb.Reason_REASON_NOT_FOUND, "host %.140q has neither weight nor a claim in epoch %d", host, epoch)
}

// NoClaim is the refusal for an index past an epoch's sealed claim list.
func NoClaim(epoch uint64, claim uint32) error {
	return pb.Refuse(pb.Reason_REASON_NOT_FOUND, "epoch %d has no claim %d", epoch, claim)
}
