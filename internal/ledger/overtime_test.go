package ledger_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/protocol"
)

// paceOfTwoKeys returns what a machine of 100 units a second gets, if it spends the time that an outage adds under a second key.
func paceOfTwoKeys(t *testing.T, rules uint32, fromMs, untilMs int64) (pace uint64) {
	n := ledgertest.New(t, ledgertest.Config{Rules: rules, Weights: []uint64{window / 10, 0}})
	began := n.Open().Summary().GetWorkAt()
	n.RunTo(began + fromMs)
	n.Outage(untilMs - fromMs)
	n.RunTo(began + window - 2000)
	accept(t, n.Hosts[0].Claim(window/10, window/10))
	keys := n.Hosts[:1]
	if addedMs := n.Open().Summary().GetOutageMs(); addedMs > 0 {
		keys = n.Hosts
		n.RunTo(began + window - 2000 + addedMs)
		accept(t, n.Hosts[1].Claim(uint64(addedMs/10), uint64(addedMs/10)))
	}
	n.Seal()
	for _, h := range keys {
		accept(t, h.Open())
	}
	settled := n.Settle()
	for _, h := range keys {
		pace += h.In(settled).GetPayout().GetPace()
	}
	return pace
}

func TestAnOutageWellBeforeTheSealPaysNoSecondKey(t *testing.T) {
	equal(t, "rules 5 pay more", paceOfTwoKeys(t, protocol.Version5, 10_000, 40_000) > window/10, true)
	equal(t, "the pace", paceOfTwoKeys(t, protocol.Version6, 10_000, 40_000), window/10)
}

func TestAnOutageNearTheSealAddsOnlyTheTimeToComeBack(t *testing.T) {
	ledgertest.EachRules(t, protocol.Version6, func(t *testing.T, rules uint32) {
		if pace := paceOfTwoKeys(t, rules, 20_000, 50_000); pace > window/10*109/100 {
			t.Errorf("two keys have a pace of %d, and one has %d", pace, window/10)
		}
	})
}

// Keepers that return report a few milliseconds apart, which the record can take for one more outage.
func TestAFlickerAfterAnOutageEndsNoRow(t *testing.T) {
	ledgertest.Since(t, protocol.Version7)
	for servedMs, attempt := range map[int64]int{1000: 1, 6000: 0} {
		n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}})
		n.RunTo(n.Open().Summary().GetWorkAt() + 30_000)
		n.Outage(40_000)
		n.RunTo(n.Now + 5)
		n.Outage(4)
		n.RunTo(n.Now + servedMs)
		n.Outage(40_000)
		equal(t, "the attempt", int(n.Open().Summary().GetAttempt()), attempt)
	}
}

func TestOutagesWithNoTimeToPostBetweenThemCountAsOne(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	for servedMs, attempt := range map[int64]int{1000: 1, 6000: 0} {
		n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}})
		n.RunTo(n.Open().Summary().GetWorkAt() + 30_000)
		n.Outage(40_000)
		n.RunTo(n.Now + servedMs)
		n.Outage(40_000)
		equal(t, "the attempt", int(n.Open().Summary().GetAttempt()), attempt)
	}
}
