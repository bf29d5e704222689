package protocol

import pb "kestrelgrid.example/assay/proto/assay/v1"

// Flooded reports whether a seal holds enough newcomers to slow known hosts
// down. Keepers and validators then give those a head start. It changes only
// the order of their work, and no rule of the record.
func Flooded(seal *pb.Seal) bool {
	const leastNewcomers, knownPerNewcomer = 256, 8
	known := KnownClaims(seal)
	return SealedClaims(seal)-known > max(leastNewcomers, known/knownPerNewcomer)
}

// HeadStartMs returns the longest that newcomers wait after the seed.
func HeadStartMs(p *pb.Params) int64 {
	const longestMs = 10_000
	return min(p.GetValidationMs()/12, longestMs)
}
