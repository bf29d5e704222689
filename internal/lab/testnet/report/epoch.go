package report

import (
	"slices"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Epoch is the figures of one settled epoch.
type Epoch struct {
	Epoch uint64 `json:"epoch"`
	// OutageS is what outages added to its windows.
	OutageS float64 `json:"outage_s"`
	// Attempts is above 1 if outages made the work phase start again.
	Attempts int `json:"attempts"`
	// Honest claims are those whose work was done, whatever their hosts do as validators.
	Honest Claims `json:"honest"`
	Fake   Claims `json:"fake"`
	// HonestHostsWithoutClaim counts hosts that were to claim and have no claim in the seal.
	HonestHostsWithoutClaim int         `json:"honest_hosts_without_claim"`
	OpenAfterSettlement     int         `json:"open_after_settlement"`
	HonestHostsPunished     int         `json:"honest_hosts_punished"`
	CheatsPunished          int         `json:"cheats_punished"`
	AttackerWeightShare     WeightShare `json:"attacker_weight_share"`
	ValidatorChecks         uint64      `json:"validator_checks"`
	ValidatorSamples        uint64      `json:"validator_samples"`
	KeeperSamples           uint64      `json:"keeper_samples"`
	// KeeperSampleShare is the share of the opened claims' samples that keepers ran.
	KeeperSampleShare float64 `json:"keeper_sample_share"`
	// KeeperCPUMSPerHost is all keepers' CPU time from the seal until 99% of the claims were final, for each claim.
	KeeperCPUMSPerHost float64 `json:"keeper_cpu_ms_per_host"`
	Ballots            int     `json:"ballots"`
	// Fates counts votes by what their receipt or refusal said.
	Fates map[string]int `json:"fates"`
	Times
	Pay
	// ArchiveBytesPerHost is the size of each of the epoch's files in a keeper's archive, for each sealed claim.
	ArchiveBytesPerHost map[archive.Part]int64 `json:"archive_bytes_per_host,omitempty"`
	KeepersReadBack     int                    `json:"keepers_read_back"`
	// HonestHostsShortOfReward counts hosts that meant to do every duty, and were paid for fewer than they owed.
	HonestHostsShortOfReward int  `json:"honest_hosts_short_of_reward"`
	DutiesExcused            bool `json:"duties_excused"`
	// HonestClaimsShutOut counts the sealed claims that the scenario kept from being opened.
	HonestClaimsShutOut int `json:"honest_claims_shut_out"`
	// AcceptedWeightShare is that of the hosts whose claims were accepted.
	AcceptedWeightShare WeightShare `json:"accepted_weight_share"`
	// TableRule says how the next weight table was made.
	TableRule string `json:"table_rule"`
	// HostsLeft counts goodbyes.
	HostsLeft int `json:"hosts_left"`
}

// Claims counts claims by outcome. Claims is Refused plus the three verdicts,
// and Undecided is the three resolutions.
type Claims struct {
	Claims int `json:"claims"`
	// Refused claims were posted and are not in the seal.
	Refused   int `json:"refused"`
	Passed    int `json:"passed"`
	Failed    int `json:"failed"`
	Undecided int `json:"undecided"`
	Upheld    int `json:"upheld"`
	Rejected  int `json:"rejected"`
	Abandoned int `json:"abandoned"`
	// ResolvedBy counts resolutions by how they were reached.
	ResolvedBy map[string]int `json:"resolved_by"`
}

// WeightShare is some hosts' share of the epoch's table and of the next.
type WeightShare struct {
	Before float64 `json:"before"`
	After  float64 `json:"after"`
}

// settled is what one epoch's figures are worked out from.
type settled struct {
	run     *history.History
	events  *history.Epoch
	roles   map[string]*history.Role
	summary *pb.Epoch
	hosts   []*pb.HostRecord
}

func (s settled) sumUp() Epoch {
	e := Epoch{
		Epoch: s.events.Number, Attempts: int(s.summary.GetAttempt()) + 1, OutageS: float64(s.summary.GetOutageMs()) / 1000,
		Honest: Claims{ResolvedBy: map[string]int{}}, Fake: Claims{ResolvedBy: map[string]int{}},
		ValidatorChecks: s.events.Checks, ValidatorSamples: s.events.Samples, KeeperSamples: s.summary.GetCounts().GetKeeperSamples(),
		AttackerWeightShare: s.share(s.colludes),
		AcceptedWeightShare: s.share(func(h *pb.HostRecord) bool { return history.Accepted(h.GetClaim()) }),
		Ballots:             len(s.events.Ballots), Fates: s.fates(), Times: s.times(), Pay: s.pay(),
		KeepersReadBack: s.events.KeepersReadBack(),
		DutiesExcused:   s.summary.GetDutiesExcused(), TableRule: pb.Word(s.summary.GetTableRule()),
	}
	e.KeeperSampleShare, e.KeeperCPUMSPerHost = s.keeperSampleShare(), s.keeperCPUPerClaim()
	s.countClaims(&e)
	for _, h := range s.hosts {
		e.countLosses(s.roles[string(h.GetKey())], h.GetPayout())
		if h.GetPayout().GetLeft() {
			e.HostsLeft++
		}
	}
	return e
}

// dutiesUndone are the honest behaviours with which the scenario itself leaves duties undone.
var dutiesUndone = []scenario.Behaviour{
	scenario.Silent, scenario.Offline, scenario.Rogue, scenario.CannotClaim, scenario.CannotOpen,
}

func (e *Epoch) countLosses(role *history.Role, payout *pb.Payout) {
	switch b := role.BehaviourIn(e.Epoch); {
	case payout.GetBurnt() > 0 && role.Cheats(e.Epoch):
		e.CheatsPunished++
	case payout.GetBurnt() > 0:
		e.HonestHostsPunished++
	case role.Cheats(e.Epoch) || slices.Contains(dutiesUndone, b):
	case payout.GetSlotsDone() < payout.GetSlotsOwed():
		e.HonestHostsShortOfReward++
	}
}

func (s settled) countClaims(e *Epoch) {
	kind := func(role *history.Role) *Claims {
		if role.Works(e.Epoch) {
			return &e.Honest
		}
		return &e.Fake
	}
	sealed, posted := map[*history.Role]bool{}, map[*history.Role]bool{}
	for _, h := range s.hosts {
		if c, role := h.GetClaim(), s.roles[string(h.GetKey())]; c != nil {
			sealed[role] = true
			kind(role).add(c)
			if role.BehaviourIn(e.Epoch) == scenario.CannotOpen {
				e.HonestClaimsShutOut++
			}
			if history.Closing(c) == nil {
				e.OpenAfterSettlement++
			}
		}
	}
	for _, event := range s.events.Claims {
		posted[s.run.Roles[event.GetHost()]] = true
	}
	for _, role := range s.run.Roles {
		if sealed[role] {
			continue
		}
		if posted[role] {
			kind(role).Claims++
			kind(role).Refused++
		}
		if role.ShouldClaim(e.Epoch) {
			e.HonestHostsWithoutClaim++
		}
	}
}

func (c *Claims) add(claim *pb.ClaimRecord) {
	c.Claims++
	counts := map[pb.Outcome]*int{
		pb.Outcome_OUTCOME_PASSED: &c.Passed, pb.Outcome_OUTCOME_FAILED: &c.Failed, pb.Outcome_OUTCOME_UNDECIDED: &c.Undecided,
		pb.Outcome_OUTCOME_UPHELD: &c.Upheld, pb.Outcome_OUTCOME_REJECTED: &c.Rejected, pb.Outcome_OUTCOME_ABANDONED: &c.Abandoned,
	}
	for _, fact := range []*pb.Fact{claim.GetVerdict(), claim.GetResolution()} {
		if count := counts[fact.GetOutcome()]; count != nil {
			*count++
		}
	}
	if resolution := claim.GetResolution(); resolution != nil {
		c.ResolvedBy[pb.Word(resolution.GetBasis())]++
	}
}

func (s settled) colludes(h *pb.HostRecord) bool {
	return s.roles[string(h.GetKey())].GetBehaviour() == string(scenario.Collude)
}

// share returns the share of the weight that is held by the chosen hosts, in the class where that is largest.
func (s settled) share(chosen func(*pb.HostRecord) bool) WeightShare {
	of := func(weight func(*pb.HostRecord) uint64) float64 {
		held, total := map[string]float64{}, map[string]float64{}
		for _, h := range s.hosts {
			total[h.GetClass()] += float64(weight(h))
			if chosen(h) {
				held[h.GetClass()] += float64(weight(h))
			}
		}
		var largest float64
		for class := range held {
			largest = max(largest, held[class]/max(total[class], 1))
		}
		return largest
	}
	return WeightShare{
		Before: of(func(h *pb.HostRecord) uint64 { return h.GetSeat().GetWeight() }),
		After:  of(func(h *pb.HostRecord) uint64 { return h.GetPayout().GetNextWeight() }),
	}
}

func (s settled) fates() map[string]int {
	var counted [256]int
	fates := map[string]int{}
	for _, b := range s.events.Ballots {
		for _, fate := range b.Receipt.GetFates() {
			counted[fate]++
		}
		switch {
		case b.Receipt != nil:
		case b.Refusal == pb.Reason_REASON_UNSPECIFIED:
			fates["unanswered"] += b.Len()
		default:
			fates[pb.Word(b.Refusal)] += b.Len()
		}
	}
	for fate, n := range counted {
		if n > 0 {
			fates[pb.Word(pb.Fate(fate))] += n
		}
	}
	return fates
}
