package protocol

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// ParamsHash commits to an epoch's settings.
func ParamsHash(p *pb.Params) []byte {
	f := canon.New("params").Text(p.GetPuzzle()).Uint(uint64(p.GetCost())).Uint(p.GetMinScore()).Uint(uint64(p.GetMaxClaims())).
		Uint(uint64(p.GetWorkMs())).Uint(uint64(p.GetValidationMs())).Uint(uint64(p.GetEscalationMs())).
		Uint(p.GetFee()).Uint(p.GetBondFixed()).Uint(p.GetBondPerUnit()).Uint(p.GetRewardPerUnit()).
		Uint(uint64(p.GetEscalationSlots()))
	if p.GetPeriodMs() != 0 {
		f = f.Uint(uint64(p.GetPeriodMs()))
	}
	return moreOf(p).sum(f)
}

func optionalParamsHash(p *pb.Params) []byte {
	if p == nil {
		return nil
	}
	return ParamsHash(p)
}

// RosterHash commits to the keepers and their seed shares.
func RosterHash(r *pb.Roster) []byte {
	f := canon.New("roster").Uint(r.GetGeneration()).Uint(uint64(len(r.GetKeepers())))
	for _, k := range r.GetKeepers() {
		f = f.Uint(k.GetId()).Text(k.GetAddress()).Text(k.GetPeerAddress()).Bytes(slices.Concat(k.GetKey(), k.GetIdentity()))
	}
	f = f.Uint(uint64(len(r.GetCommits())))
	for _, commit := range r.GetCommits() {
		f = f.Bytes(commit)
	}
	return andEach(moreOf(r), r.GetKeepers()).sum(f)
}

// CheckpointHash commits to the whole state between two epochs, and through
// PreviousHash to all history.
func CheckpointHash(c *pb.Checkpoint) []byte {
	t := c.GetTotals()
	f := canon.New("checkpoint").Bytes(c.GetPreviousHash()).Uint(c.GetEpoch()).Uint(c.GetIndex()).Uint(uint64(c.GetStamp())).
		Bytes(ParamsHash(c.GetParams())).Bytes(RosterHash(c.GetRoster())).Uint(c.GetHoldEpoch()).
		Uint(t.GetCredited()).Uint(t.GetDebited()).Uint(t.GetRewarded()).Uint(t.GetFees()).Uint(t.GetBurnt()).
		Uint(c.GetFactCount()).Bytes(c.GetFactsHash()).Uint(uint64(len(c.GetAccounts())))
	f = slices.Grow(f, usualFieldBytes*(len(c.GetAccounts())+len(c.GetOrders())))
	for _, a := range c.GetAccounts() {
		f = f.Bytes(a.GetKey()).Text(a.GetName()).Uint(a.GetBalance()).Uint(a.GetBond()).Uint(a.GetWeight()).Uint(a.GetWeightedEpoch())
	}
	f = f.Uint(uint64(len(c.GetOrders())))
	for _, o := range c.GetOrders() {
		f = f.Text(o.GetId()).Bytes(o.GetContentHash()).Uint(o.GetEpoch())
	}
	if c.GetVersion() < Version2 {
		return f.Sum()
	}
	origin := c.GetTableOrigin()
	f = f.Uint(uint64(c.GetVersion())).Uint(uint64(c.GetDueAt())).
		Bytes(optionalParamsHash(origin.GetParams())).Uint(uint64(origin.GetCarriedEpochs()))
	for _, a := range c.GetAccounts() {
		f = f.Uint(a.GetUnpaid())
	}
	if holders := HoldersHash(c); holders != nil {
		f = f.Bytes(holders)
	}
	if len(c.GetCutoffs()) > 0 {
		f = f.Bytes(cutoffsHash(c.GetCutoffs()))
	}
	if next := c.GetNextRoster(); next != nil {
		f = f.Bytes(RosterHash(next))
	}
	if len(c.GetBackups()) > 0 {
		f = f.Bytes(backupsHash(c.GetBackups()))
	}
	return andEach(andEach(moreOf(c, t, origin), c.GetAccounts()), c.GetOrders()).sum(f)
}

func backupsHash(backups []*pb.Backup) []byte {
	f := canon.New("backups").Uint(uint64(len(backups)))
	for _, b := range backups {
		f = f.Uint(b.GetId()).Uint(b.GetKeeper()).Uint(b.GetIndex()).Uint(uint64(b.GetStamp())).Uint(b.GetEpoch())
	}
	return f.Sum()
}

func cutoffsHash(cutoffs []*pb.Cutoff) []byte {
	f := canon.New("cutoffs").Uint(uint64(len(cutoffs)))
	for _, c := range cutoffs {
		f = f.Text(c.GetSubject()).Uint(c.GetEpoch()).Uint(c.GetIndex())
	}
	return f.Sum()
}

// ClaimsHash commits to a sealed claim list, in its order.
func ClaimsHash(claims []*pb.Claim) []byte {
	f := canon.New("claims").Uint(uint64(len(claims)))
	f = slices.Grow(f, usualFieldBytes*len(claims))
	for _, c := range claims {
		f = f.Bytes(c.GetHost()).Uint(c.GetScore()).Bytes(c.GetRoot())
	}
	return andEach(more{}, claims).sum(f)
}

// SnapshotHash commits to all that a seal freezes before its seed exists.
func SnapshotHash(network []byte, s *pb.Seal) []byte {
	f := canon.New("snapshot").Bytes(network).Uint(s.GetEpoch()).Uint(uint64(s.GetAttempt())).Bytes(s.GetCheckpointHash()).
		Bytes(s.GetChallenge()).Bytes(s.GetParamsHash()).Bytes(s.GetTableHash()).Uint(s.GetTotalWeight()).
		Bytes(s.GetClaimsHash()).Uint(uint64(s.GetClaims())).Uint(uint64(s.GetKnownClaims()))
	return moreOf(s).sum(f)
}

// SealID hashes a snapshot with its seed. Samples and committees follow from it.
func SealID(network []byte, s *pb.Seal) []byte {
	return canon.New("seal").Bytes(SnapshotHash(network, s)).Bytes(s.GetSeed()).Sum()
}

// BeaconMessage returns what keepers sign together for the purpose, epoch,
// attempt and state hash that s names.
func BeaconMessage(network []byte, s *pb.Share) []byte {
	tag := "challenge"
	switch s.GetPurpose() {
	case pb.Purpose_PURPOSE_SEED:
		tag = "seed"
	case pb.Purpose_PURPOSE_MOMENT:
		tag = "moment"
	}
	return canon.New(tag).Bytes(network).Uint(s.GetEpoch()).Uint(uint64(s.GetAttempt())).Bytes(s.GetStateHash()).Sum()
}

// CheckSeal refuses a seal whose seed is not the keepers' signature of its snapshot, or whose ID is not its own.
func CheckSeal(network *pb.Network, s *pb.Seal) error {
	id := NetworkID(network)
	if !bytes.Equal(s.GetId(), SealID(id, s)) {
		return errors.New("the seal does not match its ID")
	}
	if err := CheckParts(s); err != nil {
		return err
	}
	signed := &pb.Share{Purpose: pb.Purpose_PURPOSE_SEED, Epoch: s.GetEpoch(), Attempt: s.GetAttempt(), StateHash: SnapshotHash(id, s)}
	if err := beacon.Verify(network.GetGroupKey(), BeaconMessage(id, signed), s.GetSeed()); err != nil {
		return fmt.Errorf("the seal's seed is not the keepers': %w", err)
	}
	return nil
}

// FactHash commits to one verdict, resolution or settlement.
func FactHash(network []byte, f *pb.Fact) []byte {
	listed := canon.New("fact").Bytes(network).Uint(f.GetSeq()).Uint(f.GetEpoch()).Uint(uint64(f.GetOutcome())).Uint(uint64(f.GetBasis())).
		Uint(uint64(f.GetStamp())).Bytes(f.GetHost()).Uint(uint64(f.GetClaim())).Uint(f.GetScore()).
		Uint(uint64(f.GetValidSlots())).Uint(uint64(f.GetInvalidSlots())).Bytes(f.GetDigest())
	return moreOf(f).sum(listed)
}

// ChainFact extends the hash chain over all facts by one.
func ChainFact(network, chain []byte, f *pb.Fact) []byte {
	return canon.New("fact-chain").Bytes(chain).Bytes(FactHash(network, f)).Sum()
}

// ChainPayout extends the hash chain over a settlement's payouts by one host's.
func ChainPayout(chain, host []byte, p *pb.Payout) []byte {
	f := canon.New("payout").Bytes(chain).Bytes(host).Uint(p.GetFee()).Uint(p.GetReward()).Uint(p.GetBurnt()).Uint(p.GetNextWeight()).
		Uint(p.GetSlotsOwed()).Uint(p.GetSlotsDone()).Uint(uint64(p.GetOffence())).Uint(uint64(p.GetOffenceClaim())).
		Uint(p.GetBalance()).Uint(p.GetBond())
	var left uint64
	if p.GetLeft() {
		left = 1
	}
	rules3 := p.GetPace()|p.GetWeight()|p.GetBackPay()|p.GetWrongVotes() != 0
	if rules3 || left|p.GetEarned()|p.GetUnpaid() != 0 {
		f = f.Uint(p.GetEarned()).Uint(p.GetUnpaid()).Uint(left)
	}
	if rules3 {
		f = f.Uint(p.GetPace()).Uint(p.GetWeight()).Uint(p.GetBackPay())
	}
	if p.GetWrongVotes() > 0 {
		f = f.Uint(p.GetWrongVotes())
	}
	return moreOf(p).sum(f)
}

// Accepted reports whether an outcome says that a claim is accepted.
func Accepted(o pb.Outcome) bool {
	return o == pb.Outcome_OUTCOME_PASSED || o == pb.Outcome_OUTCOME_UPHELD || o == pb.Outcome_OUTCOME_ACCEPTED
}

// Final reports whether an outcome says for good whether a claim is accepted.
func Final(o pb.Outcome) bool {
	return Accepted(o) || o == pb.Outcome_OUTCOME_FAILED || o == pb.Outcome_OUTCOME_REJECTED || o == pb.Outcome_OUTCOME_ABANDONED
}

// ClaimFacts is a message with the facts of one claim, such as a ClaimRecord.
type ClaimFacts interface {
	GetAcceptance() *pb.Fact
	GetVerdict() *pb.Fact
	GetResolution() *pb.Fact
}

// FinalFact returns the first fact that made a claim final, or nil if it is not final yet.
func FinalFact(c ClaimFacts) *pb.Fact {
	for _, f := range []*pb.Fact{c.GetAcceptance(), c.GetVerdict(), c.GetResolution()} {
		if Final(f.GetOutcome()) {
			return f
		}
	}
	return nil
}

// ClaimAccepted reports whether a claim is final, and accepted.
func ClaimAccepted(c ClaimFacts) bool { return Accepted(FinalFact(c).GetOutcome()) }

// IsVerdict reports whether an outcome is a verdict, not a resolution or settlement.
func IsVerdict(o pb.Outcome) bool {
	return o == pb.Outcome_OUTCOME_PASSED || o == pb.Outcome_OUTCOME_FAILED || o == pb.Outcome_OUTCOME_UNDECIDED
}
