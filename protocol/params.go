package protocol

import (
	"cmp"
	"encoding/hex"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

// Limits on single commands. With MaxClaims, MaxRate and puzzle.MaxScore, no
// weight total, bond or reward can overflow.
const (
	MaxClaims          = 1 << 20
	MaxRate            = 1 << 20
	MaxFixedAmount     = 1 << 60
	MaxEscalationSlots = 1024
	// MaxRaises is how often a host may post its claim in each quarter of a work phase.
	MaxRaises = 8
	// MaxVotes is the most votes in one ballot.
	MaxVotes = 4096
	// MaxClaimants bounds the claims that one ListHosts call names.
	MaxClaimants = 500
	// MaxAccounts bounds the hosts of one GetAccounts call. That many of the longest names fit a look-up.
	MaxAccounts = 25
	// MaxTransfers is the most transfers in one order.
	MaxTransfers = 10_000
	// MaxNameSize bounds host names and order IDs, in bytes.
	MaxNameSize = 128
	// OrderEpochs is how long a signed order stays valid.
	OrderEpochs = 1440
	// RecentEpochs is how long after its last accepted claim a host counts as known.
	RecentEpochs = 4

	minPhase = 100 * time.Millisecond
	maxPhase = 7 * 24 * time.Hour
)

// DefaultParams returns the production settings. The bond is two epochs'
// reward, so a false vote costs a key that has no claim at stake.
func DefaultParams() *pb.Params {
	phase := (10 * time.Minute).Milliseconds()
	p := &pb.Params{
		Puzzle: puzzle.KindChain, Cost: 65_536, MinScore: 65_536, MaxClaims: 200_000,
		WorkMs: phase, ValidationMs: phase, EscalationMs: phase,
		BondFixed: 10_000, BondPerUnit: 20, RewardPerUnit: 10,
		EscalationSlots: committee.SecondSlots,
	}
	p.Fee = DefaultFee(p)
	return p
}

// DefaultFee returns the fee that suits the other settings: the reward of 1,600
// samples, which covers a claim's first committee and keepers. Where the minimum score is
// small it is less, so that it stays under a tenth of any claim's reward.
func DefaultFee(p *pb.Params) uint64 {
	const samples, leastScoreForAll = 1_600, 16_384
	return p.GetRewardPerUnit() * samples * min(p.GetMinScore(), leastScoreForAll) / leastScoreForAll
}

// PeriodMs returns the time from one epoch's beginning to the next one's.
func PeriodMs(p *pb.Params) int64 {
	return cmp.Or(p.GetPeriodMs(), p.GetWorkMs()+p.GetValidationMs()+p.GetEscalationMs())
}

// CheckParams reports the first setting that is out of range.
func CheckParams(p *pb.Params) error {
	if err := checkPuzzle(p); err != nil {
		return err
	}
	leastBond := uint64(1)
	if p.GetShadow() {
		if !proto.Equal(p, ShadowParams(p)) {
			return malformed("in shadow the fee, bonds, reward and pool are 0")
		}
		leastBond = 0
	}
	shortest, longest := uint64(minPhase.Milliseconds()), uint64(maxPhase.Milliseconds())
	for _, s := range []struct {
		name             string
		value, low, high uint64
	}{
		{"min_score", p.GetMinScore(), 1, puzzle.MaxScore},
		{"max_claims", uint64(p.GetMaxClaims()), 1, MaxClaims},
		{"small_below", uint64(p.GetSmallBelow()), 0, MaxClaims},
		{"work_ms", uint64(max(p.GetWorkMs(), 0)), shortest, longest},
		{"validation_ms", uint64(max(p.GetValidationMs(), 0)), shortest, longest},
		{"escalation_ms", uint64(max(p.GetEscalationMs(), 0)), shortest, longest},
		{"fee", p.GetFee(), 0, MaxFixedAmount},
		{"bond_fixed", p.GetBondFixed(), leastBond, MaxFixedAmount},
		{"bond_per_unit", p.GetBondPerUnit(), 0, MaxRate},
		{"reward_per_unit", p.GetRewardPerUnit(), 0, MaxRate},
		{"reward_pool", p.GetRewardPool(), 0, MaxFixedAmount},
	} {
		if s.value < s.low || s.value > s.high {
			return malformed("%s must be from %d to %d", s.name, s.low, s.high)
		}
	}
	if period := uint64(p.GetPeriodMs()); period != 0 && (period < shortest || period > 3*longest) {
		return malformed("period_ms must be 0, or from %d to %d", shortest, 3*longest)
	}
	if slots := p.GetEscalationSlots(); slots != 0 && (slots < committee.Slots || slots > MaxEscalationSlots) {
		return malformed("escalation_slots must be 0, or from %d to %d", committee.Slots, MaxEscalationSlots)
	}
	return checkSurprise(p)
}

// The rounds of voting.
const (
	FirstRound  = 1
	SecondRound = 2
)

// NewDraw returns the draws of one round of a sealed epoch, or nil if it has no such round.
func NewDraw(e *pb.Epoch, round uint32) committee.Draws {
	slots := CommitteeSize(e, round)
	if slots == 0 {
		return nil
	}
	seal, draws := e.GetSeal(), committee.Draws{}
	for part := range Parts(seal) {
		if !part.Small {
			draws = append(draws, committee.NewClassDraw(seal.GetId(), round, part.FirstClaim, int(part.Claims), slots, part.Stretch))
		}
	}
	return draws
}

// CommitteeSize returns how many slots an epoch's committees have in a round.
func CommitteeSize(e *pb.Epoch, round uint32) int {
	ordered := int(e.GetParams().GetEscalationSlots())
	switch {
	case round == FirstRound:
		return committee.Slots
	case ordered == 0 || RulesOf(e) < Version3 || e.GetInheritedVotes():
		return ordered
	}
	return committee.SecondSlots
}

// Known reports whether a host had a claim accepted in one of the RecentEpochs before an epoch.
func Known(weightedEpoch, epoch uint64) bool {
	return weightedEpoch > 0 && epoch-weightedEpoch < RecentEpochs
}

// Key is a host's public key, in a form that can index a map.
type Key = [32]byte

// ParseKey reads a host's key from hex. No name parses as a key.
func ParseKey(text string) (Key, bool) {
	key, err := hex.DecodeString(text)
	if err != nil || len(key) != len(Key{}) {
		return Key{}, false
	}
	return Key(key), true
}

// CheckName reports why text cannot be a host's name or an order's ID.
func CheckName(text string) error {
	if text == "" || len(text) > MaxNameSize || !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
		return malformed("%.140q must be 1 to %d bytes of text with no control characters", text, MaxNameSize)
	}
	if _, isKey := ParseKey(text); isKey {
		return malformed("%q could be taken for a key", text)
	}
	return nil
}

// Held reports whether the operator's hold is on an epoch, so that it does not begin if it is still waiting.
func Held(e *pb.Epoch) bool { return e.GetHoldEpoch() != 0 && e.GetNumber() >= e.GetHoldEpoch() }

// KeptWaiting reports whether an epoch has not begun, and the operator's hold keeps it so.
func KeptWaiting(e *pb.Epoch) bool { return e.GetPhase() == pb.Phase_PHASE_WAITING && Held(e) }
