package tournament

import (
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/assay/protocol"
)

// Strategies returns every strategy but honest play.
func Strategies() []Strategy {
	return slices.Concat(falseClaims(), engineBugs(), dustAndDelay(), votes(), keyChanges(), floods(), excuses(), underAPool())
}

const (
	// eventEpoch is when a single flood, outage or change of settings comes.
	eventEpoch = 4
	// lateBy is how long the log takes to freeze the snapshot, in a late raise's favour.
	lateBy = 30 * time.Second
	// hugeScore outbids every machine.
	hugeScore = 1 << 28
)

var (
	once            = Epochs{eventEpoch, eventEpoch}
	silence         = []Move{{Silent: true}}
	called          = Events{SecondCommittees: true}
	calledOnAModule = Events{SecondCommittees: true, OnModule: true}
	smallFakes      = Fakes{Score: protocol.DefaultParams().GetMinScore()}
	manyFakes       = Fakes{Score: smallFakes.Score, InEveryPlace: true}
)

func falseClaims() (all []Strategy) {
	for _, percent := range []uint64{1, 5, 10, 100} {
		all = append(all, Strategy{Name: fmt.Sprintf("padding %d%%", percent), PadPercent: percent})
	}
	return append(all, []Strategy{
		{Name: "padding 1%, backed", PadPercent: 1, Colludes: true},
		{Name: "padding 1%, opened late", PadPercent: 1, Colludes: true, OpensAt: PastMidpoint},
		{Name: "padding 1%, only the lucky opened", PadPercent: 1, Colludes: true, OpensOnlyLucky: true},
		{Name: "padding 1%, as dust, only the lucky opened", PadPercent: 1, Split: Dust, OpensOnlyLucky: true},
		{Name: "padding 5%, only the lucky opened", PadPercent: 5, Colludes: true, OpensOnlyLucky: true},
		{
			Name: "padding 1%, only the lucky opened, all others kept from voting", PadPercent: 1, Colludes: true,
			OpensOnlyLucky: true, Flood: Flood{From: Voting, Share: 1},
		},
		{Name: "fakes, opened and backed", Fakes: smallFakes, Colludes: true},
		{Name: "fakes, unopened", Fakes: smallFakes, OpensOnlyLucky: true},
		{Name: "huge fakes in every place, unopened", Fakes: Fakes{Score: hugeScore, InEveryPlace: true}, OpensOnlyLucky: true},
	}...)
}

func dustAndDelay() []Strategy {
	return []Strategy{
		{Name: "all machines under one key", Split: Pooled, Expect: Gains},
		{Name: "three keys a machine", Split: InThree},
		{Name: "dust", Split: Dust},
		{Name: "dust, opened at the midpoint", Split: Dust, OpensAt: AtMidpoint},
		{Name: "dust, opened at the midpoint, abstaining", Split: Dust, OpensAt: AtMidpoint, Then: silence},
		{Name: "dust, opened at the deadline", Split: Dust, OpensAt: AtDeadline},
		{Name: "dust, opened at the last moment", Split: Dust, OpensAt: AtAbandonment},
		{Name: "dust, opened at the last moment, abstaining", Split: Dust, OpensAt: AtAbandonment, Then: silence},
		{Name: "dust and fakes, opened at the last moment", Split: Dust, Fakes: manyFakes, OpensAt: AtAbandonment},
		{Name: "dust, opened past the midpoint, second committees", Split: Dust, OpensAt: PastMidpoint, Events: called},
		{Name: "raising with no margin", RaisesLast: true, Expect: Gains},
		{Name: "late notes, with a faulty keeper", Late: Late{By: lateBy, Keepers: 1}, Expect: Ties},
		{Name: "late notes, with a faulty keeper and an early dummy", Late: Late{By: lateBy, Keepers: 1, Dummy: true}, Expect: Ties},
		{Name: "opening at the midpoint", OpensAt: AtMidpoint, Expect: Ties},
		{Name: "opening at the deadline", OpensAt: AtDeadline, Expect: Ties},
		{Name: "opening at the last moment", OpensAt: AtAbandonment, Expect: Ties},
	}
}

func votes() []Strategy {
	return []Strategy{
		{Name: "abstaining", Then: silence},
		{Name: "abstaining, second committees", Then: silence, Events: called},
		{Name: "abstaining in second committees alone", SkipsCalls: true, OpensAt: PastMidpoint, Events: called, Expect: Ties},
		{Name: "abstaining on all others", OnOthers: abstain},
		{Name: "abstaining on one in 8", OnOthers: onEvery(8, abstain)},
		{Name: "dust, abstaining on all others", Split: Dust, Colludes: true, OnOthers: abstain},
		{Name: "calling all others false", OnOthers: callFalse},
		{Name: "lazy", Colludes: true, OnOthers: guess},
		{Name: "lazy, second committees", Colludes: true, OnOthers: guess, Events: called},
		{Name: "lazy on one in 8", OnOthers: onEvery(8, guess)},
		{Name: "lazy, with bait", Colludes: true, OnOthers: guess, Bait: true},
		{Name: "copying tags", Colludes: true, OnOthers: guess, CopiesTags: true, VotesAt: AtDeadline},
		{Name: "copying the record, with bait", Colludes: true, OnOthers: copyRecord, VotesAt: AtDeadline, Bait: true},
		{Name: "sharing its own outputs", Colludes: true, Expect: Ties},
		{Name: "voting at the deadline", VotesAt: AtDeadline, Expect: Ties},
		{Name: "voting just after the deadline", VotesAt: PastDeadline},
		{Name: "guessing just after the deadline", Colludes: true, OnOthers: guess, VotesAt: PastDeadline},
	}
}

func keyChanges() []Strategy {
	stay := func(epochs int, move Move) []Move { return slices.Repeat([]Move{move}, epochs) }
	return []Strategy{
		{Name: "two sets of keys, serving", Then: []Move{{}, {Keys: 1}}},
		{Name: "two sets, serving, with goodbyes", Then: []Move{{Retires: true}, {Keys: 1, Retires: true}}},
		{Name: "two sets, the idle one silent", Shirks: true, Then: []Move{{}, {Keys: 1}}},
		{Name: "two sets, abstaining", Then: []Move{{Silent: true}, {Keys: 1, Silent: true}}},
		{Name: "fresh keys, serving", Then: []Move{{Fresh: true}}},
		{Name: "fresh keys, the fading ones silent", Shirks: true, Then: []Move{{Fresh: true}}},
		{Name: "new keys once, the fading ones silent", Shirks: true, Then: []Move{{Keys: 1}}},
		{Name: "new keys every 5 epochs, the fading ones silent", Shirks: true, Then: append(stay(5, Move{}), stay(5, Move{Keys: 1})...)},
		{Name: "working every other epoch", Then: []Move{{}, {Idle: true}}},
		{Name: "goodbye in every epoch", Then: []Move{{Leaves: true}}},
		{Name: "goodbye and back, every 5 epochs", Then: append(stay(4, Move{}), Move{Leaves: true})},
	}
}

// floods returns the strategies whose flood lasts. SingleFloods returns more, which flood for one epoch.
func floods() []Strategy {
	flood := func(name string, from Step, in Epochs) Strategy {
		return Strategy{Name: name, Flood: Flood{From: from, Share: 1, In: in}, Expect: Ties}
	}
	return []Strategy{
		flood("all kept from claiming, once", Claiming, once),
		flood("all kept from claiming, for 4 epochs", Claiming, Epochs{eventEpoch, eventEpoch + 3}),
		flood("all kept from claiming, always", Claiming, Epochs{First: eventEpoch}),
		flood("all kept from raising, once", Raising, once),
		flood("all kept from opening, once", Opening, once),
		flood("all kept from voting, once", Voting, once),
	}
}

// SingleFloods returns the ways that are known to gain weight from flooding one epoch, under some events.
func SingleFloods(epoch int, events Events) []Strategy {
	flood := func(name string, f Flood, moves ...Move) Strategy {
		f.In = Epochs{epoch, epoch}
		s := Strategy{Name: name, Flood: f, Events: events, Then: []Move{{}}}
		// The moves lead up to the flood, and the last is made in its epoch.
		s.First = append(make([]Move, epoch), moves...)[len(moves):]
		return s
	}
	claiming, raising := Flood{From: Claiming, Share: 1}, Flood{From: Raising, Share: 1}
	token := flood("all kept from claiming, one token claim", claiming, Move{Token: true})
	token.Split = Pooled
	all := []Strategy{
		flood("all kept from claiming", claiming),
		flood("all kept from opening", Flood{From: Opening, Share: 1}),
		flood("all kept from raising", raising),
		flood("all kept from raising in overtime", Flood{From: RaisingInOvertime, Share: 1}),
		flood("all kept from claiming, new keys", claiming, Move{Keys: 1}),
		flood("all kept from raising, new keys", raising, Move{Keys: 1}),
		flood("all kept from claiming, after a token claim", claiming, Move{Token: true}, Move{}),
		flood("all kept from claiming, after an idle epoch", claiming, Move{Idle: true}, Move{}),
		token,
	}
	for _, percent := range []int{5, 30, 60} {
		name := fmt.Sprintf("%d%% kept from raising, the rest from claiming", percent)
		all = append(all, flood(name, Flood{From: Raising, Share: float64(percent) / 100, RestFrom: Claiming}))
	}
	return all
}
