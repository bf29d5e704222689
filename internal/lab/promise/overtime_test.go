package promise_test

import (
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/history/historytest"
	"kestrelgrid.example/assay/internal/lab/promise"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// An outage of a minute has put the seal off when a claim comes, 100 ms after seal_at. Another then puts it off again.
func TestAClaimBetweenTwoOutagesCountsAtOneTime(t *testing.T) {
	const outageMs, lateMs, secondMs, graceMs = 60_000, 100, 3000, 2999
	for earlierMs, right := range map[int64]bool{-lateMs: false, -1: false, 0: true, 1: false, lateMs: false} {
		p := newPatient(t)
		p.summary.SealAt, p.summary.SealedAt = 1_000_000, 1_000_000
		workMs, sealAt := p.summary.GetParams().GetWorkMs(), p.summary.GetSealAt()
		firstSeal := sealAt - secondMs - graceMs
		workAt := firstSeal - workMs - outageMs
		p.summary.WorkAt, p.summary.Version = workAt, protocol.Version5 // later rules add no time for the first outage
		before := &pb.Checkpoint{Stamp: workAt, Roster: &pb.Roster{Keepers: []*pb.Keeper{{Id: 1}}}}
		log := []*pb.ExportResponse{{Item: &pb.ExportResponse_Before{Before: before}}}
		add := func(stamp int64, command *pb.Command) {
			entry := &pb.Entry{Stamp: stamp, Batch: &pb.Batch{Keeper: 1, Commands: []*pb.Command{command}}}
			log = append(log, &pb.ExportResponse{Item: &pb.ExportResponse_Entry{Entry: entry}})
		}
		serve := func(since, until int64) {
			add(until, &pb.Command{Kind: &pb.Command_Heartbeat{Heartbeat: &pb.Heartbeat{Since: since, Until: until}}})
		}
		serve(workAt, workAt+workMs/2)
		serve(workAt+workMs/2+outageMs, firstSeal-1)
		add(firstSeal+lateMs, &pb.Command{Kind: &pb.Command_Claim{Claim: &pb.Claim{Host: historytest.Key(2), Challenge: p.summary.GetChallenge()}}})
		serve(firstSeal-1+secondMs, sealAt)
		p.Results["log"] = &history.Results{Log: log}
		p.Readbacks[0].GetReadback().LogDigests = [][]byte{[]byte("log")}
		for i := range p.hosts {
			p.claim(i).UnusedOvertimeMs = sealAt - workAt - workMs
		}
		p.claim(2).UnusedOvertimeMs = sealAt - firstSeal + earlierMs

		objects := slices.ContainsFunc(promise.Check(p.History), func(r promise.Result) bool {
			return strings.Contains(strings.Join(r.Details, "\n"), "overtime unused")
		})
		if objects == right {
			t.Errorf("with a time %d ms before seal_at, the checker objects: %v", earlierMs, objects)
		}
	}
}
