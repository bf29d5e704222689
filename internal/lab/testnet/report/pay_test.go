package report

import (
	"math"
	"testing"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/history/historytest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A voter's score of 1,000 nets voterPay in a calm epoch, and the silent host's nets silentPay.
const (
	calmScore, calmFee  = 1000, 500
	voterPay, silentPay = 9500, 7500
	calmPay             = (historytest.Validators-1)*voterPay + silentPay
	victim              = 2
)

// calmHistory returns a history in which every host is paid in full, and the payouts of its second epoch.
func calmHistory(t *testing.T) (h *history.History, payouts []*pb.Payout) {
	h = historytest.New(t)
	for _, e := range h.Epochs {
		summary, hosts := e.Settled()
		summary.Params.Fee, summary.Params.RewardPerUnit, summary.Params.WorkMs = calmFee, 10, 10_000
		payouts = nil
		for i, host := range hosts[:historytest.Validators] {
			h.Roles[uint32(i)].Scores = map[uint64]uint64{1: calmScore}
			host.Payout = &pb.Payout{Fee: calmFee, Pace: calmScore, Weight: calmScore, SlotsOwed: 10, SlotsDone: 10}
			payouts = append(payouts, host.GetPayout())
		}
		payouts[historytest.Silent].SlotsDone = 0
		setRewards(payouts)
	}
	h.Roles[historytest.Colluder].Behaviour = ""
	return h, payouts
}

func setRewards(payouts []*pb.Payout) {
	for _, p := range payouts {
		p.Reward = protocol.Reward(10, p.GetPace(), p.GetWeight(), p.GetSlotsDone(), p.GetSlotsOwed())
	}
}

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > 1e-6 {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func TestAPlantedLossIsReportedInFull(t *testing.T) {
	for name, c := range map[string]struct {
		plant func(all []*pb.Payout)
		lost  float64
		by    Causes
	}{
		"none":           {func([]*pb.Payout) {}, 0, Causes{}},
		"a lost raise":   {func(all []*pb.Payout) { all[victim].Pace = 750 }, 2500, Causes{Margin: 2500}},
		"late votes":     {func(all []*pb.Payout) { all[victim].SlotsDone = 5 }, 1000, Causes{Votes: 1000}},
		"earlier weight": {func(all []*pb.Payout) { all[victim].Weight = 800 }, 400, Causes{Weight: 400}},
		"no claim":       {func(all []*pb.Payout) { all[victim].Pace, all[victim].Fee = 0, 0 }, voterPay, Causes{Claim: voterPay}},
		"no opening":     {func(all []*pb.Payout) { all[victim].Pace, all[victim].Fee = 0, 1000 }, voterPay + 1000, Causes{Claim: voterPay + 1000}},
		"a burnt bond":   {func(all []*pb.Payout) { all[victim].Burnt = 3000 }, 3000, Causes{Claim: 3000}},
		"a lost raise, while the silent host is excused": {
			func(all []*pb.Payout) { all[victim].Pace, all[historytest.Silent].SlotsOwed = 900, 0 }, 1000, Causes{Margin: 1000},
		},
	} {
		h, payouts := calmHistory(t)
		c.plant(payouts)
		setRewards(payouts)
		r := New(h)
		near(t, name+", the epoch before", r.Epochs[0].HonestPayLost, 0)
		near(t, name, r.Epochs[1].HonestPayLost, c.lost/calmPay)
		near(t, name+", the worst host", r.Epochs[1].HonestPayLostWorst, min(c.lost/voterPay, 1))
		same(t, name+", by cause", r.HonestPayLostBy, c.by)
		near(t, name+", over the run", r.HonestPayLost, c.lost/calmPay/2)
	}
}

func TestWhatTheScenarioTakesFromAHostIsNoLoss(t *testing.T) {
	for name, takeOut := range map[string]func(*history.Role){
		"killed":      func(r *history.Role) { r.EpochsOut = []uint64{2} },
		"offline":     func(r *history.Role) { r.Behaviour = "offline" },
		"cannot open": func(r *history.Role) { r.Behaviour = "cannot_open" },
		"lazy":        func(r *history.Role) { r.Behaviour = "lazy" },
	} {
		h, payouts := calmHistory(t)
		takeOut(h.Roles[victim])
		payouts[victim].Reset()
		same(t, name, New(h).Epochs[1].Pay, Pay{HonestPay: calmPay - voterPay, HonestCalmPay: calmPay - voterPay})
	}
	h, payouts := calmHistory(t)
	h.Roles[victim].EpochsOut, payouts[victim].Weight = []uint64{1}, 800
	setRewards(payouts)
	same(t, "the weight that it lost while it was out", New(h).Epochs[1].HonestPayLost, 0)
}

func TestSteadyWorkIsOwedAllButTheTimeThatCalmPostsTake(t *testing.T) {
	// The challenge takes 245 ms, of which 125 come out of the 10 s. The closing post leaves 100 ms, and one and a half posts of at most 410 ms,
	// by a clock that is 100 ms behind.
	for postMs, score := range map[int64]int64{300: 942, 410: 926, 5000: 926} {
		h, _ := calmHistory(t)
		h.Roles[victim].Steady = &history.SteadyWork{HostDelayUs: 100_000, KeeperDelayUs: 40_000}
		for _, claim := range h.Epochs[1].Claims {
			claim.TookUs = postMs * usPerMs
		}
		same(t, "calm pay", New(h).Epochs[1].HonestCalmPay, calmPay-10*(calmScore-score))
	}
}

func TestANotesShortTripRaisesWhatSteadyWorkIsOwedAndALongOneLowersNothing(t *testing.T) {
	for tripMs, score := range map[int64]int64{0: 926, 200: 942, 5000: 926} {
		h, _ := calmHistory(t)
		h.Roles[victim].Steady = &history.SteadyWork{HostDelayUs: 100_000, KeeperDelayUs: 40_000}
		note := &history.Event{Host: victim, Kind: &history.Event_Noted{Noted: &history.Claimed{TripUs: tripMs * usPerMs}}}
		for _, claim := range h.Epochs[1].Claims {
			claim.TookUs = 410 * usPerMs
		}
		h.Epochs[1].Notes = append(h.Epochs[1].Notes, note)
		same(t, "calm pay", New(h).Epochs[1].HonestCalmPay, calmPay-10*(calmScore-score))
	}
}

func TestASteadyHostsLossIsSplitByWhenItBeganAndWhichPostCounted(t *testing.T) {
	// With no delays a calm host hears after 25 ms and leaves 175 ms, so it scores 980. This one hears 500 ms late, and posts 2 s early.
	const sealed, sentAtMs = 747, 7995
	for raised, want := range map[uint64]Causes{sealed: {Challenge: 500, Margin: 1830}, 930: {Challenge: 500, LostRaise: 1830}} {
		h, payouts := calmHistory(t)
		h.Roles[victim].Steady, payouts[victim].Pace = new(history.SteadyWork), sealed
		setRewards(payouts)
		summary, hosts := h.Epochs[1].Settled()
		hosts[victim].Claim.Score = sealed
		post := func(score uint64, afterMs int64) *history.Event {
			claimed := &history.Event_Claimed{Claimed: &history.Claimed{Score: score}}
			return &history.Event{Host: victim, AtUs: (summary.GetWorkAt() + afterMs) * usPerMs, TookUs: 50 * usPerMs, Kind: claimed}
		}
		h.Epochs[1].Claims = []*history.Event{post(sealed, sentAtMs), post(raised, 9825)}
		same(t, "causes", New(h).Epochs[1].HonestPayLostBy, want)
	}
}

func TestTheWorstWaitRunsFromAPostsFirstTryToItsLast(t *testing.T) {
	h, _ := calmHistory(t)
	try := func(host uint32, atS int64) *history.Event {
		return &history.Event{
			Host: host, AtUs: atS * usPerS, TookUs: usPerS, Refusal: pb.Reason_REASON_UNAVAILABLE,
			Kind: &history.Event_Claimed{Claimed: &history.Claimed{Score: calmScore + 1}},
		}
	}
	const cutOff = victim + 1
	h.Roles[cutOff].EpochsOut = []uint64{1}
	h.Epochs[0].Claims = append(h.Epochs[0].Claims, try(victim, 10), try(cutOff, 10), try(victim, 12), try(cutOff, 50))
	same(t, "worst wait", New(h).WorstAckMS, 3000)
}
