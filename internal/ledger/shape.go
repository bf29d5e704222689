package ledger

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"kestrelgrid.example/assay/internal/ledger/bank"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// checkShape refuses a command whose sizes are wrong, so that the rules can rely on them.
func checkShape(cmd *pb.Command) error {
	switch kind := cmd.GetKind().(type) {
	case *pb.Command_Claim:
		return checkCommitment(kind.Claim.GetHost(), kind.Claim.GetScore(), kind.Claim.GetRoot())
	case *pb.Command_Notes:
		return checkNotesShape(kind.Notes)
	case *pb.Command_Opening:
		return checkOpeningShape(kind.Opening)
	case *pb.Command_Ballot:
		return checkBallotShape(kind.Ballot)
	case *pb.Command_Goodbye:
		return cmp.Or(bank.CheckKey(kind.Goodbye.GetHost()), checkPause(kind.Goodbye), checkMove(kind.Goodbye))
	case *pb.Command_Ruling:
		return checkRulingShape(kind.Ruling)
	case *pb.Command_Call, *pb.Command_Join, *pb.Command_Confirmation, *pb.Command_Backup, *pb.Command_Readiness, *pb.Command_Closing:
		return nil
	case *pb.Command_Heartbeat:
		if h := kind.Heartbeat; h.GetSince() < 0 || h.GetSince() > h.GetUntil() {
			return malformed("a heartbeat from %d to %d runs backwards", h.GetSince(), h.GetUntil())
		}
		return nil
	case *pb.Command_Share:
		if p := kind.Share.GetPurpose(); p != pb.Purpose_PURPOSE_CHALLENGE && p != pb.Purpose_PURPOSE_SEED && p != pb.Purpose_PURPOSE_MOMENT {
			return malformed("a share is of the moment, the challenge or the seed, not of purpose %d", p)
		}
		return nil
	case *pb.Command_Order:
		return checkOrderShape(kind.Order)
	case *pb.Command_Instruction:
		return bank.CheckInstructionShape(kind.Instruction)
	case *pb.Command_Enrolment:
		return bank.CheckEnrolmentShape(kind.Enrolment)
	case *pb.Command_OwnerOrder:
		return bank.CheckOwnerOrderShape(kind.OwnerOrder)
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
	return bank.CheckKey(host)
}

func checkOpeningShape(o *pb.Opening) error {
	layout := puzzle.Compact
	if size := puzzle.Samples * layout.OutputSize(); len(o.GetOutputs()) != size || len(o.GetProof()) > layout.MaxProofSize() {
		return malformed("an opening has %d bytes of outputs and at most %d of proof", size, layout.MaxProofSize())
	}
	return checkCommitment(o.GetHost(), o.GetScore(), o.GetRoot())
}

func checkBallotShape(b *pb.Ballot) error {
	votes := b.GetVotes()
	switch {
	case len(b.GetClaims())+len(b.GetChoices())+len(b.GetChecks()) > 0:
		return protocol.ErrOutdatedHost
	case len(votes) == 0:
		return malformed("the ballot is empty")
	case len(votes)%vote.Size != 0:
		return malformed("a vote has %d bytes, so %d bytes are no whole number of votes", vote.Size, len(votes))
	case len(votes) > protocol.MaxVotes*vote.Size:
		return pb.Refuse(pb.Reason_REASON_LIMIT, "a ballot holds at most %d votes, not %d; split it", protocol.MaxVotes, len(votes)/vote.Size)
	case len(b.GetBriefsHash()) != sha256.Size:
		return malformed("a ballot's briefs_hash has %d bytes, not %d", sha256.Size, len(b.GetBriefsHash()))
	case !vote.Sorted(votes):
		return malformed("a ballot's votes must be in rising order of claim and slot, with none twice")
	}
	return cmp.Or(checkRound(b.GetRound()), bank.CheckKey(b.GetValidator()))
}

func checkRulingShape(r *pb.Ruling) error {
	switch {
	case len(r.GetClean()) != vote.SamplesSize || r.GetScope() != pb.Scope_SCOPE_UNSPECIFIED || len(r.GetRightOutput())+len(r.GetOpenedOutput()) > 0:
		return malformed("a ruling has %d bytes of clean samples, and neither a scope nor outputs", vote.SamplesSize)
	case r.GetSample() >= puzzle.Samples || r.GetWrong() && vote.ParseSamples(r.GetClean()).Has(int(r.GetSample())):
		return malformed("sample %d cannot be the ruling's wrong one", r.GetSample())
	case r.GetGivesUp() && (r.GetWrong() || !vote.ParseSamples(r.GetClean()).Empty()):
		return malformed("a ruling that gives up has no clean or wrong sample")
	}
	return nil
}

func checkOrderShape(o *pb.Order) error {
	if err := protocol.CheckName(o.GetId()); err != nil {
		return malformed("the order's ID: %v", err)
	}
	if n := len(o.GetTransfers()); n > protocol.MaxTransfers {
		return pb.Refuse(pb.Reason_REASON_LIMIT, "an order holds at most %d transfers, not %d; split it", protocol.MaxTransfers, n)
	}
	for _, t := range o.GetTransfers() {
		if err := bank.CheckIdentity(t.GetHost(), t.GetName()); err != nil {
			return err
		}
	}
	if err := cmp.Or(checkLeaveOut(o), checkOrderedClass(o), bank.CheckOrderShape(o), checkListedBackups(o.GetListBackups())); err != nil {
		return err
	}
	if err := cmp.Or(checkPeakReset(o), checkGoLiveShape(o)); err != nil {
		return err
	}
	if o.GetKeeps() != "" && !protocol.CanKeep(o.GetKeeps()) {
		return malformed("an order keeps the operator key, the recovery or a class, not %.80q", o.GetKeeps())
	}
	if o.GetRecall() != nil {
		return malformed("no order has a recall: the keepers have put back all that earlier rules forgot")
	}
	if o.GetUpgrade() != nil && o.GetUpgrade().GetEpoch() == 0 {
		return malformed("an upgrade needs its first epoch")
	}
	if o.GetEarnings() && o.GetDeposit() {
		return malformed("an order cannot have both earnings and deposit")
	}
	if n := len(o.GetListHash()); n != 0 && n != sha256.Size {
		return malformed("a list_hash has %d bytes, not %d", sha256.Size, n)
	}
	if key := o.GetPaymentsKey(); len(key) > 0 && len(key) != ed25519.PublicKeySize {
		return malformed("a payments key has %d bytes, not %d", ed25519.PublicKeySize, len(key))
	}
	if o.GetRoster() != nil {
		if err := protocol.CheckKeepers(o.GetRoster().GetKeepers()); err != nil {
			return err
		}
	}
	if err := checkOrderedModule(o); err != nil {
		return err
	}
	if o.GetSetsParams() > 0 && (o.GetParams() == nil || len(o.GetReplacesParams()) == 0) {
		return malformed("sets_params needs params and replaces_params")
	}
	if o.GetParams() != nil {
		return protocol.CheckParams(o.GetParams())
	}
	if o.GetAtOnce() {
		return malformed("at_once needs params")
	}
	return nil
}

func checkLeaveOut(o *pb.Order) error {
	rows := o.GetLeaveOut()
	for i, row := range rows {
		if o.GetSkipShort() || int(row) >= len(o.GetTransfers()) || i > 0 && row <= rows[i-1] {
			return malformed("leave_out lists transfers of the order in rising order, and cannot go with skip_short")
		}
	}
	return nil
}

func checkRound(round uint32) error {
	if round != protocol.FirstRound && round != protocol.SecondRound {
		return malformed("the round is 1 or 2, not %d", round)
	}
	return nil
}

func malformed(format string, args ...any) error {
	return pb.Refuse(pb.Reason_REASON_MALFORMED, format, args...)
}

// checkRightsUnder refuses a grant of a right that some rules do not know.
func checkRightsUnder(rules uint32, commands ...*pb.Command) error {
	isLater := func(right pb.Right) bool { return right/protocol.FieldsAVersion > pb.Right(rules) } //nolint:gosec // a version is small
	for _, cmd := range commands {
		for _, g := range cmd.GetOrder().GetGrants() {
			if at := slices.IndexFunc(g.GetRights(), isLater); at >= 0 {
				return malformed("rules %d have no right %q", rules, protocol.RightName(g.GetRights()[at]))
			}
		}
	}
	return nil
}

func wrongKey(format string, args ...any) error {
	return pb.Refuse(pb.Reason_REASON_WRONG_KEY, format, args...)
}
