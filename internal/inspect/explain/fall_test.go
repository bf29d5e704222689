package explain

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAScoreThatFellIsGivenItsCause(t *testing.T) {
	was := ledgertest.Params()
	scored := func(score uint64) *pb.HostRecord { return &pb.HostRecord{Claim: &pb.ClaimRecord{Score: score}} }
	for want, change := range map[string]func(*means, *pb.Params){
		"To claim 1000 again, it lacked":           func(m *means, p *pb.Params) { m.held = protocol.Stake(p, 500) },
		"cost of a unit rose from 1 to 2":          func(_ *means, p *pb.Params) { p.Cost = 2 },
		"shortened from 1m0s to 30s":               func(_ *means, p *pb.Params) { p.WorkMs /= 2 },
		"The puzzle changed":                       func(_ *means, p *pb.Params) { p.Puzzle = "argon2id" },
		"keeps back unless it runs with --restake": func(m *means, p *pb.Params) { m.host.Earnings = m.held - protocol.Stake(p, 500) },
		"So it did less work":                      func(*means, *pb.Params) {},
	} {
		now := proto.CloneOf(was)
		m := means{epoch: &pb.Epoch{Rules: protocol.Version3, Params: now}, host: scored(500), before: scored(1000), paramsBefore: was, held: ledgertest.Funds}
		change(&m, now)
		var told text
		told.lowScore(m)
		if said := strings.Join(told, " "); !strings.Contains(said, "fell from 1000 in the epoch before to 500") || !strings.Contains(said, want) {
			t.Errorf("%q is not in %q", want, said)
		}
	}
}
