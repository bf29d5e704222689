package ledger_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestTheWorkPhaseCountsFromWhenKeepersHadTheChallenge(t *testing.T) {
	const workMs = 60_000
	type word struct {
		keeper uint64
		lateMs int64
	}
	for name, c := range map[string]struct {
		saidAfterMs int64
		words       []word
		wantMs      int64
	}{
		"the middle word of a majority":  {1000, []word{{1, 200}, {2, 400}, {3, 300}}, 300},
		"one keeper that overstates":     {5000, []word{{1, 2900}, {2, 10}, {3, 20}}, 0},
		"one keeper that understates":    {1000, []word{{1, 0}, {2, 400}, {3, 300}}, 300},
		"one keeper that speaks thrice":  {1000, []word{{1, 300}, {1, 300}, {1, 300}}, 0},
		"words after the first majority": {1000, []word{{1, 300}, {2, 300}, {3, 300}, {4, 900}, {5, 900}}, 300},
		"words on an earlier challenge":  {1000, []word{{1, -1}, {2, -1}, {3, 300}, {1, 300}, {2, 300}}, 300},
		"times that are yet to come":     {500, []word{{1, 900}, {2, 900}, {3, 900}}, 500},
		"a delay over a twentieth":       {9000, []word{{1, 8000}, {2, 8000}, {3, 8000}}, 3000},
		"words after the first quarter":  {workMs / 4, []word{{1, 300}, {2, 300}, {3, 300}}, 0},
	} {
		n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}, Tune: func(p *pb.Params) { p.WorkMs = workMs }})
		stamp := n.Open().Summary().GetWorkAt()
		n.Now = stamp + c.saidAfterMs
		for _, w := range c.words {
			command := ledgertest.Heartbeat(0, n.Now)
			command.GetHeartbeat().HadChallengeAt = stamp + w.lateMs
			n.LogAs(w.keeper, command)
		}
		equal(t, "work_at after "+name, n.Open().Summary().GetWorkAt(), stamp+c.wantMs)
		equal(t, "seal_at after "+name, n.Open().Summary().GetSealAt(), stamp+c.wantMs+workMs)
	}
}

func TestAMajorityThatGrowsPutsTheWorkOffOnlyOnce(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Keepers: 3, Weights: []uint64{score}, Tune: func(p *pb.Params) { p.WorkMs = 60_000 }})
	stamp := n.Open().Summary().GetWorkAt()
	n.Now = stamp + 1000
	say := func(keeper uint64, lateMs int64) {
		command := ledgertest.Heartbeat(0, n.Now)
		command.GetHeartbeat().HadChallengeAt = stamp + lateMs
		n.LogAs(keeper, command)
	}
	say(1, 200)
	say(2, 700)
	accept(t, n.Order(&pb.Order{Id: "add", Roster: ledgertest.Roster(2, 4)}))
	equal(t, "the join counts", join(n, 4, 2), true)
	say(4, 900)
	equal(t, "the challenge's stamp", protocol.ChallengeAt(n.Open().Summary()), stamp)
	equal(t, "work_at", n.Open().Summary().GetWorkAt(), stamp+200)
}
