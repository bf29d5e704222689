package protocol

import (
	"bytes"
	"errors"
	"iter"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Part is one class's run of a sealed list, and its stretch of the weight line.
type Part struct {
	Class      string
	ParamsHash []byte
	// The first KnownClaims of its Claims are by known hosts.
	FirstClaim, Claims, KnownClaims uint32
	Stretch                         committee.Seat
	// Small is set if it has no committees.
	Small bool
}

// Has reports whether a claim is of this class.
func (p Part) Has(claim uint32) bool { return claim-p.FirstClaim < p.Claims }

// Known reports whether a claim is by a known host of this class.
func (p Part) Known(claim uint32) bool { return claim-p.FirstClaim < p.KnownClaims }

// Parts yields each class's part of a seal, in order.
func Parts(s *pb.Seal) iter.Seq[Part] {
	return func(yield func(Part) bool) {
		p := Part{
			Class: MainClass, ParamsHash: s.GetParamsHash(), Claims: s.GetClaims(), KnownClaims: s.GetKnownClaims(),
			Stretch: committee.Seat{Weight: s.GetTotalWeight()}, Small: s.GetSmall(),
		}
		for _, c := range s.GetClasses() {
			if !yield(p) {
				return
			}
			p = Part{
				Class: c.GetName(), ParamsHash: c.GetParamsHash(), FirstClaim: p.FirstClaim + p.Claims, Claims: c.GetClaims(), KnownClaims: c.GetKnownClaims(),
				Stretch: committee.Seat{Offset: p.Stretch.Offset + p.Stretch.Weight, Weight: c.GetTotalWeight()}, Small: c.GetSmall(),
			}
		}
		yield(p)
	}
}

// PartOf returns a class's part of a seal. It is empty if there is no such class.
func PartOf(s *pb.Seal, class string) Part {
	for p := range Parts(s) {
		if p.Class == class {
			return p
		}
	}
	return Part{}
}

// PartWith returns the part of a seal that has a claim. It is empty if there is no such claim.
func PartWith(s *pb.Seal, claim uint32) Part {
	for p := range Parts(s) {
		if p.Has(claim) {
			return p
		}
	}
	return Part{}
}

// SealedClaims returns how many claims a seal has in all classes.
func SealedClaims(s *pb.Seal) (claims uint32) {
	for p := range Parts(s) {
		claims += p.Claims
	}
	return claims
}

// KnownClaims returns how many of those are by known hosts.
func KnownClaims(s *pb.Seal) (claims uint32) {
	for p := range Parts(s) {
		claims += p.KnownClaims
	}
	return claims
}

// SealedWeight returns the length of a seal's whole weight line.
func SealedWeight(s *pb.Seal) (weight uint64) {
	for p := range Parts(s) {
		weight += p.Stretch.Weight
	}
	return weight
}

// Escalated returns at least how many claims committees have left undecided. In a small class, every claim is so.
func Escalated(e *pb.Epoch) uint32 {
	undecided := e.GetCounts().GetUndecided()
	for p := range Parts(e.GetSeal()) {
		if p.Small {
			undecided -= min(undecided, p.Claims)
		}
	}
	return undecided
}

// hasParts reports whether a seal says more than one of a network without classes does.
func hasParts(s *pb.Seal) bool { return len(s.GetClasses()) > 0 || s.GetSmall() }

// SealList completes a seal with the hash of its list. What it says of classes goes into claims_hash,
// which hosts from before classes take as it is. So those can still check the seal, and go on in the main class.
func SealList(s *pb.Seal, listHash []byte) {
	s.ClaimsHash = listHash
	if hasParts(s) {
		s.ListHash = listHash
		s.ClaimsHash = partsHash(s)
	}
}

func partsHash(s *pb.Seal) []byte {
	f := canon.New("sealed-classes").Bytes(s.GetListHash()).Uint(oneIf(s.GetSmall())).Uint(uint64(len(s.GetClasses())))
	for _, c := range s.GetClasses() {
		f = f.Text(c.GetName()).Bytes(c.GetParamsHash()).Uint(uint64(c.GetClaims())).Uint(uint64(c.GetKnownClaims())).
			Uint(c.GetTotalWeight()).Uint(oneIf(c.GetSmall()))
	}
	return f.Sum()
}

// CheckParts refuses a seal that says of classes what its claims_hash does not cover.
func CheckParts(s *pb.Seal) error {
	if hasParts(s) && !bytes.Equal(s.GetClaimsHash(), partsHash(s)) {
		return errors.New("the seal's classes are not those that were sealed")
	}
	return nil
}
