package protocol

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// A note is a claim that its host sends to every keeper just before the seal, and that gets no answer.
// It counts once two keepers have logged that they held it at seal_at. journal/closing-notes.md has the reasons.

const (
	// MaxNotes bounds the claims of one Notes command, and of one message between servers.
	MaxNotes = 1024
	// NotesAKeeper is how many of one host's notes a keeper may log for one seal_at.
	NotesAKeeper = 2
)

// KeepersForANote returns how many of some keepers must have logged a note. One of two is sound.
func KeepersForANote(keepers int) int { return min(keepers, 2) }

// NewNotes returns a keeper's word that it held some claims, all for an epoch's challenge, at that epoch's seal_at.
func NewNotes(keeper uint64, e *pb.Epoch, claims []*pb.Claim) *pb.Notes {
	notes := &pb.Notes{Keeper: keeper, Epoch: e.GetNumber(), Challenge: e.GetChallenge(), SealAt: e.GetSealAt()}
	notes.Claims = withChallenge(claims, 0, nil)
	return notes
}

// NotedClaims returns the claims of a keeper's word as their hosts signed them.
func NotedClaims(notes *pb.Notes) []*pb.Claim {
	return withChallenge(notes.GetClaims(), notes.GetEpoch(), notes.GetChallenge())
}

func withChallenge(claims []*pb.Claim, epoch uint64, challenge []byte) []*pb.Claim {
	copies := make([]*pb.Claim, len(claims))
	for i, claim := range claims {
		copies[i] = &pb.Claim{
			Epoch: epoch, Challenge: challenge, Host: claim.GetHost(), Score: claim.GetScore(), Root: claim.GetRoot(),
			Signature: claim.GetSignature(), Signer: claim.GetSigner(), KnowsNextRules: claim.GetKnowsNextRules(), Class: claim.GetClass(),
		}
	}
	return copies
}
