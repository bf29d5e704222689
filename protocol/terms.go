package protocol

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// SameAttempt reports whether two summaries are of one attempt at one epoch.
func SameAttempt(a, b *pb.Epoch) bool {
	return a.GetNumber() == b.GetNumber() && a.GetAttempt() == b.GetAttempt()
}

// SameWork reports whether a host computes the same outputs under both, for the same pay.
func SameWork(a, b *pb.Epoch) bool {
	sameClass := func(x, y *pb.ClassEpoch) bool {
		return x.GetName() == y.GetName() && proto.Equal(x.GetParams(), y.GetParams()) && x.GetPeakPace() == y.GetPeakPace()
	}
	return SameAttempt(a, b) && bytes.Equal(a.GetChallenge(), b.GetChallenge()) && proto.Equal(a.GetParams(), b.GetParams()) &&
		a.GetPeakPace() == b.GetPeakPace() && slices.EqualFunc(a.GetClasses(), b.GetClasses(), sameClass)
}

// SameTerms reports whether it also follows the same rules and timetable, up to the seal.
func SameTerms(a, b *pb.Epoch) bool {
	return SameWork(a, b) && a.GetRules() == b.GetRules() && a.GetVersion() == b.GetVersion() &&
		a.GetDueAt() == b.GetDueAt() && a.GetSealAt() == b.GetSealAt() && a.GetWideOpenings() == b.GetWideOpenings()
}

// FitOneRevision reports whether a summary can become a later one with no new revision. Only deadlines creep forward without one.
// Hosts of version 6 accuse a keeper whose answers do not, so the ledger must keep to this.
func FitOneRevision(was, later *pb.Epoch) bool {
	return SameTerms(was, later) && (was.GetSeal() == nil) == (later.GetSeal() == nil) && was.GetInheritedVotes() == later.GetInheritedVotes() &&
		was.GetMidpoint() <= later.GetMidpoint() && was.GetDeadline() <= later.GetDeadline()
}
