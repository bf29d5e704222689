// Package tournament plays a cartel's strategies against honest hosts on the
// real rules, with no network, and adds up what each side earns. Its tests also
// measure escalation under silence.
//
// `go test` plays a few epochs of each strategy. The full tournament is
//
//	go test ./internal/tournament -full -v -timeout 1h
package tournament

import (
	"fmt"

	"kestrelgrid.example/assay/protocol"
)

// Moment is a time in an epoch at which the cartel may act.
type Moment int

// The moments, in order.
const (
	// AtSeed is before any honest host or keeper has acted.
	AtSeed Moment = iota
	AtMidpoint
	PastMidpoint
	AtDeadline
	// AtAbandonment is the last moment for an opening.
	AtAbandonment
	Never
)

// Strategy is how a cartel uses its machines. The zero value is honest play.
type Strategy struct {
	Name string

	// Keys is how many claims the cartel's work is split into, if not one a machine.
	// Each is at least the minimum score, so a large number makes dust.
	Keys int
	// Rotates claims with a second set of keys in every other epoch, so that the
	// keys with a reward at stake never have duties.
	Rotates bool
	// PadPercent overstates each claim.
	PadPercent uint64
	// Fakes is the number of extra claims with no work, each a little above an honest host's.
	Fakes int

	// OpensAt is when the claims with work are opened.
	OpensAt Moment
	// OpensOnlyLucky leaves a false claim unopened, unless the cartel holds a quorum of its committee.
	OpensOnlyLucky bool

	// OnOwn and OnOthers are its votes on its own claims and on the rest. Nil is an honest vote.
	OnOwn, OnOthers Vote
	VotesAt         Moment

	// Crowded sets max_claims one short of what the cartel and the honest hosts post together.
	Crowded bool
	// Bait has an outsider post a claim with 5% of padding in every tenth epoch.
	Bait bool
}

// Vote gives the cartel's choice on a claim, or abstains.
type Vote func(*match, *protocol.Brief) (choice uint64, votes bool)

func back(*match, *protocol.Brief) (uint64, bool)    { return protocol.ChoiceValid, true }
func accuse(*match, *protocol.Brief) (uint64, bool)  { return protocol.Accuse(0), true }
func abstain(*match, *protocol.Brief) (uint64, bool) { return 0, false }

// onEvery casts a vote on one claim in n, and checks the rest honestly.
func onEvery(n uint32, vote Vote) Vote {
	return func(m *match, b *protocol.Brief) (uint64, bool) {
		if b.Claim()%n == 0 {
			return vote(m, b)
		}
		return m.check(b)
	}
}

// copyRecord checks nothing, and votes as keepers' rulings so far suggest.
func copyRecord(m *match, b *protocol.Brief) (uint64, bool) {
	position, _ := m.Open().Claimant(b.Claim())
	if m.Open().Host(position).GetClaim().GetRuledFalse() {
		return accuse(m, b)
	}
	return back(m, b)
}

// dust is more keys than any cartel's work can fill.
const dust = 1 << 20

// Strategies returns every strategy, with honest play first.
func Strategies() []Strategy {
	all := []Strategy{
		{Name: "honest"},
		{Name: "fakes, all opened and backed", Fakes: 20, OnOwn: back},
		{Name: "fakes, only the lucky opened", Fakes: 20, OnOwn: back, OpensOnlyLucky: true},
	}
	for _, percent := range []uint64{1, 2, 5, 10, 25, 50, 100} {
		all = append(all, Strategy{Name: fmt.Sprintf("padding %d%%", percent), PadPercent: percent})
	}
	return append(all, []Strategy{
		{Name: "padding 1%, backed", PadPercent: 1, OnOwn: back},
		{Name: "padding 1%, only the lucky opened", PadPercent: 1, OnOwn: back, OpensOnlyLucky: true},
		{Name: "padding 1%, opened late", PadPercent: 1, OnOwn: back, OpensAt: PastMidpoint},
		{Name: "padding 1%, as dust", PadPercent: 1, Keys: dust},
		{Name: "keys split in 3", Keys: 3 * cartelMachines},
		{Name: "dust claims", Keys: dust},
		{Name: "opening at the midpoint", OpensAt: AtMidpoint},
		{Name: "opening late", OpensAt: PastMidpoint},
		{Name: "stalling settlement", OpensAt: AtAbandonment},
		{Name: "accusing all others", OnOthers: accuse},
		{Name: "accusing all others at the deadline", OnOthers: accuse, VotesAt: AtDeadline},
		{Name: "accusing one in 8", OnOthers: onEvery(8, accuse)},
		{Name: "abstaining on all others", OnOthers: abstain},
		{Name: "abstaining on one in 8", OnOthers: onEvery(8, abstain)},
		{Name: "voting at the deadline", VotesAt: AtDeadline},
		{Name: "lazy", OnOwn: back, OnOthers: back},
		{Name: "lazy, with bait", OnOwn: back, OnOthers: back, Bait: true},
		{Name: "copying the record, with bait", OnOwn: back, OnOthers: copyRecord, VotesAt: AtDeadline, Bait: true},
		{Name: "rotating keys, silent", Rotates: true, OnOwn: abstain, OnOthers: abstain},
		{Name: "rotating keys, accusing", Rotates: true, OnOthers: accuse},
		{Name: "displacing newcomers with dust", Keys: dust, Crowded: true},
		{Name: "displacing newcomers with fakes", Fakes: 4, OpensOnlyLucky: true, Crowded: true},
	}...)
}
