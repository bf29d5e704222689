package explain_test

import (
	"bytes"
	"iter"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/inspect/explain"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestASecondCommitteeThatSatBeforeAnUpgradeIsTold(t *testing.T) {
	const size, weight = 128, 1000
	epoch := &pb.Epoch{
		Rules: protocol.Version3, InheritedVotes: true, Params: ledgertest.Params(),
		Seal: &pb.Seal{Id: make([]byte, 32), Claims: 1, TotalWeight: weight}, Counts: &pb.Counts{Called: 1},
	}
	epoch.Params.EscalationSlots = size
	host := &pb.HostRecord{
		Name: "only", Seat: &pb.Seat{Weight: weight},
		Claim: &pb.ClaimRecord{Score: score, OpenedAt: 1, CalledAt: 2, SecondVotes: bytes.Repeat([]byte{protocol.SlotValid}, size)},
	}
	told := explain.Claim(epoch, host, nil, slices.Repeat([]*pb.Slot{{Name: "only"}}, size))
	duties, err := explain.Duties(epoch, host, func([]uint32) iter.Seq2[*pb.HostRecord, error] {
		return func(yield func(*pb.HostRecord, error) bool) { yield(host, nil) }
	})
	said := strings.Join(append(told, duties...), "\n")
	for _, phrase := range []string{`1 validator voted valid: "only" (128 slots)`, "second committee, 128 slots: it voted valid"} {
		if err != nil || !strings.Contains(said, phrase) {
			t.Errorf("%q is not said (%v) in:\n%s", phrase, err, said)
		}
	}
}
