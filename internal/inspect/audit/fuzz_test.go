package audit

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func FuzzExport(f *testing.F) {
	w := newWorld(f, ledgertest.Combine)
	w.play()
	second := w.play()
	f.Add(second.bytes())
	f.Add(second.prune().bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		report, err := auditBytes(t, Options{WithoutOpenings: true}, ledgertest.Combine, data)
		if err == nil && (report.Discrepancy == nil) != (len(report.Epochs) == 1) {
			t.Errorf("the report is %+v", report)
		}
	})
}

// FuzzForgedExport gets past the checks that stop changed bytes early. It
// changes what no host signs, and lets the keepers' keys make that consistent.
func FuzzForgedExport(f *testing.F) {
	w := newWorld(f, ledgertest.Combine)
	w.play()
	honest := w.play()
	ruling := &pb.Command{Kind: &pb.Command_Ruling{Ruling: first(honest, (*pb.Command).GetRuling)}}
	f.Add([]byte{}, uint16(70), must(proto.Marshal(&pb.Entry{Batch: &pb.Batch{Commands: []*pb.Command{ruling}}})))
	f.Add(must(proto.Marshal(&pb.Checkpoint{Epoch: 9, FactCount: 5, Params: ledgertest.Params(), Totals: honest.before.GetTotals()})), uint16(0), []byte{})
	f.Fuzz(func(t *testing.T, checkpoint []byte, at uint16, entry []byte) {
		forged, merge := honest.clone(), proto.UnmarshalOptions{Merge: true, DiscardUnknown: true}
		if merge.Unmarshal(checkpoint, forged.before) != nil || merge.Unmarshal(entry, forged.entries[int(at)%len(forged.entries)]) != nil {
			return
		}
		if len(checkpoint) > 0 {
			forged.drop(func(c *pb.Command) bool { return c.GetShare() == nil && c.GetHeartbeat() == nil })
		}
		// Whether or not the rules accept the change, the audit must cope with it.
		_ = w.reforge(forged)
		report, err := auditBytes(t, Options{}, ledgertest.Combine, forged.bytes())
		if err != nil || report.Discrepancy != nil {
			return
		}
		if n := report.Epochs[0].Counts; n.GetClaims() > 0 && (forged.host(faker).GetPayout().GetNextWeight() > 0 || forged.host(1).GetClaim().GetRuledFalse()) {
			t.Errorf("a forgery that rewards the fake or finds honest work false passes: %v", n)
		}
	})
}
