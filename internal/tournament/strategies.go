package tournament

import (
	"fmt"
	"slices"
)

// Strategies returns every strategy but honest play.
func Strategies() []Strategy {
	return slices.Concat(falseClaims(), dustAndDelay(), votes(), keyChanges(), floods(), outages())
}

// eventEpoch is when a single flood, outage or change of cost comes. Weights are scores by then.
const eventEpoch = 4

var (
	once       = Epochs{eventEpoch, eventEpoch}
	costChange = Events{CostDoublesIn: eventEpoch}
	silence    = []Move{{Silent: true}}
)

func falseClaims() (all []Strategy) {
	for _, percent := range []uint64{1, 5, 10, 100} {
		all = append(all, Strategy{Name: fmt.Sprintf("padding %d%%", percent), PadPercent: percent})
	}
	return append(all, []Strategy{
		{Name: "padding 1%, backed", PadPercent: 1, OnOwn: back},
		{Name: "padding 1%, opened late", PadPercent: 1, OnOwn: back, OpensAt: PastMidpoint},
		{Name: "padding 1%, only the lucky opened", PadPercent: 1, OnOwn: back, OpensOnlyLucky: true},
		{Name: "padding 1%, as dust, only the lucky opened", PadPercent: 1, Split: Dust, OpensOnlyLucky: true},
		{Name: "padding 5%, only the lucky opened", PadPercent: 5, OnOwn: back, OpensOnlyLucky: true},
		{
			Name: "padding 1%, only the lucky opened, all others kept from voting", PadPercent: 1, OnOwn: back,
			OpensOnlyLucky: true, Flood: Flood{From: Voting, Share: 1},
		},
		{Name: "fakes, opened and backed", Fakes: SmallFakes, OnOwn: back},
		{Name: "fakes, unopened", Fakes: SmallFakes, OpensOnlyLucky: true},
		{Name: "huge fakes in every place, unopened", Fakes: HugeFakes, OpensOnlyLucky: true},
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
		{Name: "dust and fakes, opened at the last moment", Split: Dust, Fakes: ManyFakes, OpensAt: AtAbandonment},
		{Name: "opening at the midpoint", OpensAt: AtMidpoint, Expect: Ties},
		{Name: "opening at the deadline", OpensAt: AtDeadline, Expect: Ties},
		{Name: "opening at the last moment", OpensAt: AtAbandonment, Expect: Ties},
	}
}

func votes() []Strategy {
	return []Strategy{
		{Name: "accusing all others", OnOthers: accuse},
		{Name: "accusing one in 8 at the deadline", OnOthers: onEvery(8, accuse), VotesAt: AtDeadline},
		{Name: "abstaining", Then: silence},
		{Name: "abstaining on all others", OnOthers: abstain},
		{Name: "abstaining on one in 8", OnOthers: onEvery(8, abstain)},
		{Name: "voting at the deadline", VotesAt: AtDeadline, Expect: Ties},
		{Name: "lazy", OnOwn: back, OnOthers: back, Expect: Ties},
		{Name: "lazy, with bait", OnOwn: back, OnOthers: back, Bait: true},
		{
			Name: "copying the record, with bait", OnOwn: back, OnOthers: copyRecord, VotesAt: AtDeadline, Bait: true,
			Expect: Ties,
		},
	}
}

func keyChanges() []Strategy {
	// With a goodbye in every epoch, keys claim and never get weight or duties.
	hoard := func(epochs int) []Move { return slices.Repeat([]Move{{Keys: 1, Leaves: true, Silent: true}}, epochs) }
	first, second := Move{Retires: true}, Move{Keys: 1, Retires: true}
	return []Strategy{
		{Name: "two sets of keys, serving", Then: []Move{{}, {Keys: 1}}, Expect: Ties},
		{Name: "two sets, serving, with goodbyes", Then: []Move{first, second}, Expect: Ties},
		{Name: "two sets, abstaining", Then: []Move{{Silent: true}, {Keys: 1, Silent: true}}},
		{
			Name: "two sets, abstaining, with goodbyes",
			Then: []Move{{Retires: true, Silent: true}, {Keys: 1, Retires: true, Silent: true}},
		},
		{Name: "two sets, accusing", Then: []Move{{}, {Keys: 1}}, OnOthers: accuse},
		{Name: "fresh keys, serving", First: []Move{{}}, Then: []Move{{Fresh: true}}, Expect: Ties},
		{Name: "fresh keys, abstaining", First: []Move{{}}, Then: []Move{{Fresh: true, Silent: true}}},
		{Name: "fresh keys from epoch 1, abstaining", Then: []Move{{Fresh: true, Silent: true}}},
		{Name: "flipping the table's rule, serving", Then: []Move{first, {Keys: 1}, second, {}}, Expect: Ties},
		{
			Name: "flipping the table's rule, shirking when paid up", Shirks: true, Expect: Ties,
			First: []Move{{Leaves: true}, second}, Then: []Move{{}, first, {Keys: 1}, second},
		},
		{Name: "new keys once, the paid-up old ones shirking", Shirks: true, Expect: Ties, Then: []Move{{Keys: 1}}},
		{
			Name: "flipping the table's rule, abstaining in blends",
			Then: []Move{first, {Keys: 1, Silent: true}, second, {Silent: true}},
		},
		{Name: "working every other epoch", Then: []Move{{}, {Idle: true}}},
		{Name: "goodbye in every epoch", Then: []Move{{Leaves: true}}},
		{
			Name: "goodbye in every epoch, then one blend", First: []Move{{Leaves: true}},
			Then: slices.Concat(hoard(5), []Move{{Keys: 1}, {}, {Keys: 1, Retires: true, Leaves: true}}),
		},
		{Name: "goodbye in every epoch, while the table is in other units", First: hoard(7), Then: []Move{second}},
		{
			Name: "goodbye in every epoch, until the cost changes", Events: Events{CostDoublesIn: 8},
			First: slices.Concat([]Move{{Leaves: true}}, hoard(6)), Then: []Move{second},
		},
	}
}

func floods() []Strategy {
	const justUnderABlend = 0.19
	flood := func(name string, from Step, share float64, in Epochs, events Events) Strategy {
		return Strategy{Name: name, Flood: Flood{from, share, in}, Events: events, Expect: Ties}
	}
	// The old keys seem shut out too, while their machines claim under new ones.
	withNewKeys := func(s Strategy) Strategy {
		s.First, s.Then = make([]Move, s.Flood.In.First-1), []Move{{Keys: 1}}
		return s
	}
	return []Strategy{
		flood("all kept from claiming, once", Claiming, 1, once, Events{}),
		flood("all kept from claiming, in epoch 1", Claiming, 1, Epochs{1, 1}, Events{}),
		flood("all kept from claiming, at a change of cost", Claiming, 1, once, costChange),
		flood("all kept from claiming, for 4 epochs", Claiming, 1, Epochs{eventEpoch, eventEpoch + 3}, Events{}),
		flood("all kept from claiming, always", Claiming, 1, Epochs{}, Events{}),
		flood("half kept from claiming, once", Claiming, 0.5, once, Events{}),
		flood("a fifth kept from claiming, once", Claiming, justUnderABlend, once, Events{}),
		withNewKeys(flood("counted twice: new keys, all kept from claiming, once", Claiming, 1, once, Events{})),
		withNewKeys(flood("counted twice: the same, in epoch 1", Claiming, 1, Epochs{1, 1}, Events{})),
		flood("all kept from opening, once", Opening, 1, once, Events{}),
		flood("all kept from opening, in epoch 1", Opening, 1, Epochs{1, 1}, Events{}),
		flood("all kept from opening, at a change of cost", Opening, 1, once, costChange),
		flood("all kept from voting, once", Voting, 1, once, Events{}),
		flood("all kept from raising, once", Raising, 1, once, Events{}),
		flood("all kept from raising, in epoch 1", Raising, 1, Epochs{1, 1}, Events{}),
		flood("all kept from raising, at a change of cost", Raising, 1, once, costChange),
	}
}

func outages() []Strategy {
	// A work phase can have this many short outages without starting again.
	const most = 29
	longest := Events{Outages: most, OutagesIn: once}
	after, twice := Epochs{eventEpoch + 1, eventEpoch + 1}, Epochs{eventEpoch, eventEpoch + 1}
	flood := func(name string, from Step, in Epochs, outages int, outagesIn Epochs) Strategy {
		events := Events{Outages: outages, OutagesIn: outagesIn}
		return Strategy{Name: name, Flood: Flood{from, 1, in}, Events: events, Expect: Ties}
	}
	return []Strategy{
		{Name: "raising with no margin", RaisesLast: true, Expect: Gains},
		{Name: "working through an outage in every epoch", WorksOn: true, Events: Events{Outages: 1}, Expect: Ties},
		{Name: "working through 1 outage", WorksOn: true, Events: Events{Outages: 1, OutagesIn: once}, Expect: Ties},
		{Name: "working through 29 outages", WorksOn: true, Events: longest, Expect: Ties},
		flood("all kept from claiming, after 4 outages", Claiming, after, 4, once),
		flood("all kept from claiming, during 4 outages", Claiming, once, 4, once),
		flood("all kept from claiming, during 29 outages", Claiming, once, most, once),
		flood("all kept from claiming, in the second epoch with 4 outages", Claiming, after, 4, twice),
		flood("all kept from raising, during 4 outages", RaisingInOvertime, once, 4, once),
		flood("all kept from raising, during 29 outages", RaisingInOvertime, once, most, once),
	}
}
