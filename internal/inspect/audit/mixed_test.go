package audit

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// The first release kept all networks' receipts for one epoch in one file.
func TestReceiptsAreCheckedAmongDamagedOnesAndAnotherNetworks(t *testing.T) {
	w := newWorld(t, ledger.CombineBLS)
	files := []*file{w.play()}
	sound, damaged := w.receipts["host-1"], proto.CloneOf(w.receipts["host-1"])
	damaged.Index ^= 1
	elsewhere := protocol.Signer{Network: []byte("another network"), Key: ledgertest.Key("keeper-2")}
	foreign := elsewhere.Receipt(2, proto.CloneOf(sound))

	report := expect(t, Options{Network: w.Network, Receipts: []*pb.Receipt{foreign, damaged, sound}}, files)
	gaps := strings.Join(report.Unchecked, "\n")
	if report.Epochs[0].Receipts != 1 || !strings.Contains(gaps, "2 receipts for epoch 1 that no known keeper") {
		t.Errorf("%d receipts were borne out, and the gaps are: %s", report.Epochs[0].Receipts, gaps)
	}
}

func TestAReceiptWhoseEpochIsDamagedIsSkippedAndCounted(t *testing.T) {
	w := newWorld(t, ledger.CombineBLS)
	f := w.play()
	damaged := proto.CloneOf(w.receipts["host-1"])
	damaged.Epoch ^= 2
	report := expect(t, Options{Receipts: []*pb.Receipt{w.receipts["host-2"], damaged}}, []*file{f})
	if report.Epochs[0].Receipts != 1 || !strings.Contains(strings.Join(report.Unchecked, ""), "1 receipts for other epochs") {
		t.Errorf("the report is %+v", report)
	}
	if _, err := auditBytes(t, Options{Receipts: []*pb.Receipt{damaged}}, ledger.CombineBLS, f.bytes()); err == nil {
		t.Error("it passes with no sound receipt")
	}
}

func TestAReceiptOfALaterKeeperIsNotCalledDamaged(t *testing.T) {
	w := newWorld(t, ledger.CombineBLS)
	files := []*file{w.play()}
	later := protocol.Signer{Network: w.Operator.Network, Key: ledgertest.Key("keeper-9")}
	receipts := []*pb.Receipt{w.receipts["host-2"], later.Receipt(9, proto.CloneOf(w.receipts["host-1"]))}

	report := expect(t, Options{Network: w.Network, Receipts: receipts}, files)
	if gaps := strings.Join(report.Unchecked, "\n"); !strings.Contains(gaps, "joined later") {
		t.Errorf("with an old network file, the gaps are: %s", gaps)
	}
	newer := proto.CloneOf(w.Network)
	newer.Keepers = append(newer.Keepers, &pb.Keeper{Id: 9, Key: later.Public()})
	if report := expect(t, Options{Network: newer, Receipts: receipts}, files); report.Epochs[0].Receipts != 2 {
		t.Errorf("with a newer network file, the report is %+v", report)
	}
}
