package protocol

import (
	"kestrelgrid.example/assay/internal/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// ProposalHash returns what the operator signs to have keepers reshare for a
// roster, which then has no commits, or prepare for it, when it has them.
func ProposalHash(network []byte, r *pb.Roster) []byte {
	return canon.New("proposal").Bytes(network).Bytes(RosterHash(r)).Sum()
}

// RenewalHash returns what the operator signs to replace a keeper's certificate.
func RenewalHash(network []byte, certificatePEM string) []byte {
	return canon.New("renewal").Bytes(network).Text(certificatePEM).Sum()
}
