package rules2

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// CheckShape refuses a command whose sizes are wrong, so that the rules can rely on them.
func CheckShape(version uint32, cmd *pb.Command) error {
	if version < protocol.Version2 && needsRules2(cmd) || needsRules3(cmd) {
		return malformed("rules %d have no such command", version)
	}
	switch kind := cmd.GetKind().(type) {
	case *pb.Command_Claim:
		return checkCommitment(kind.Claim.GetHost(), kind.Claim.GetScore(), kind.Claim.GetRoot())
	case *pb.Command_Opening:
		o := kind.Opening
		if len(o.GetOutputs()) != puzzle.Samples*puzzle.OutputSize || len(o.GetProof()) > puzzle.Wide.MaxProofSize() {
			return malformed("an opening has %d bytes of outputs and at most %d of proof", puzzle.Samples*puzzle.OutputSize, puzzle.Wide.MaxProofSize())
		}
		return checkCommitment(o.GetHost(), o.GetScore(), o.GetRoot())
	case *pb.Command_Ballot:
		return checkBallotShape(version, kind.Ballot)
	case *pb.Command_Goodbye:
		return checkKey(kind.Goodbye.GetHost())
	case *pb.Command_Ruling:
		r := kind.Ruling
		if from, to := SamplesOf(r); int(r.GetSample()) < from || int(r.GetSample()) >= min(to, puzzle.Samples) {
			return malformed("sample %d is outside the ruling's scope", r.GetSample())
		}
		return nil
	case *pb.Command_Share:
		if p := kind.Share.GetPurpose(); p != pb.Purpose_PURPOSE_CHALLENGE && p != pb.Purpose_PURPOSE_SEED {
			return malformed("a share is of the challenge or the seed, not of purpose %d", p)
		}
		return nil
	case *pb.Command_Order:
		return checkOrderShape(kind.Order)
	}
	return malformed("the command is empty")
}

func checkCommitment(host []byte, score uint64, root []byte) error {
	if len(root) != sha256.Size {
		return malformed("a root has %d bytes, not %d", sha256.Size, len(root))
	}
	if score == 0 || score > puzzle.MaxScore {
		return malformed("a score is from 1 to %d, not %d", uint64(puzzle.MaxScore), score)
	}
	return checkKey(host)
}

func checkBallotShape(version uint32, b *pb.Ballot) error {
	votes := len(b.GetClaims())
	switch {
	case votes == 0:
		return malformed("the ballot is empty")
	case votes > protocol.MaxVotes:
		return pb.Refuse(pb.Reason_REASON_LIMIT, "a ballot holds at most %d votes, not %d; split it", protocol.MaxVotes, votes)
	case len(b.GetChoices()) != votes:
		return malformed("the ballot has %d claims and %d choices; they must be as many", votes, len(b.GetChoices()))
	case version < protocol.Version2:
		if len(b.GetChecks()) != votes {
			return malformed("the ballot has %d claims and %d checks; they must be as many", votes, len(b.GetChecks()))
		}
	case len(b.GetChecks()) > 0:
		return malformed("a ballot of rules 2 has no checks")
	case len(b.GetBriefsHash()) != sha256.Size:
		return malformed("a ballot's briefs_hash has %d bytes, not %d", sha256.Size, len(b.GetBriefsHash()))
	}
	return cmp.Or(checkRound(b.GetRound()), checkKey(b.GetValidator()))
}

func checkRound(round uint32) error {
	if round != protocol.FirstRound && round != protocol.SecondRound {
		return malformed("the round is 1 or 2, not %d", round)
	}
	return nil
}

func checkKey(key []byte) error {
	if len(key) != ed25519.PublicKeySize {
		return malformed("a host's key has %d bytes, not %d", ed25519.PublicKeySize, len(key))
	}
	return nil
}

func malformed(format string, args ...any) error {
	return pb.Refuse(pb.Reason_REASON_MALFORMED, format, args...)
}
