//go:build external

package audit

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestTheSecondVerifierCatchesTheSameForgeries(t *testing.T) {
	h := newHistory(t)
	h.secondVerifier = runSecondVerifier
	h.forgeAll(t)
}

func runSecondVerifier(t *testing.T, options Options, files []*file) (discrepancy bool) {
	t.Helper()
	exports, network := t.TempDir(), ""
	for i, f := range files {
		must(0, os.WriteFile(filepath.Join(exports, fmt.Sprint("export-", i)), f.bytes(), 0o600))
	}
	if options.Network != nil {
		network = filepath.Join(t.TempDir(), "network.json")
		must(0, os.WriteFile(network, must(protojson.Marshal(options.Network)), 0o600))
	}
	cmd := exec.CommandContext(t.Context(), "node", "../../../verifier/dist/src/main.js", exports, "--network="+network)
	if options.WithoutOpenings {
		cmd.Args = append(cmd.Args, "--without-openings")
	}
	said, err := cmd.CombinedOutput()
	t.Logf("the second verifier says: %s", said)
	if err != nil && cmd.ProcessState.ExitCode() != 1 {
		t.Fatal(err)
	}
	return err != nil
}

func TestTheSecondVerifierRefusesADamagedListOfKeepers(t *testing.T) {
	f := newWorld(t, ledger.CombineBLS).play()
	f.network.GetKeepers()[0].Address += "0"
	if !runSecondVerifier(t, Options{}, []*file{f}) {
		t.Error("it passed")
	}
}

func TestBothVerifiersBoundAKeysRowsInAnEpochAlike(t *testing.T) {
	t.Parallel()
	w := newWorld(t, ledger.CombineBLS)
	clerk := protocol.Signer{Network: w.Operator.Network, Key: ledgertest.Key("clerk"), For: w.Network.GetOperatorKey()}
	must(0, w.Order(&pb.Order{Id: "key", PaymentsKey: clerk.SigningKey()}).Err)
	order := func(rows int, transfer *pb.Transfer) error {
		o := &pb.Order{Id: fmt.Sprint(w.Open().Index()), Epoch: 1, SeenIndex: w.Open().Index(), Transfers: slices.Repeat([]*pb.Transfer{transfer}, rows)}
		return w.Log(&pb.Command{Kind: &pb.Command_Order{Order: clerk.Order(o)}})[0].Err
	}
	host := w.Hosts[0].Public()
	for left := protocol.EpochRows + protocol.EpochRowsAnAccount*len(w.Hosts) - 1; left > 0; left -= protocol.MaxTransfers {
		_ = order(min(left, protocol.MaxTransfers), &pb.Transfer{Host: host, Debit: 2 * ledgertest.Funds}) // a refusal counts too
	}
	debit := &pb.Transfer{Host: host, Debit: 1}
	if last, next := order(1, debit), order(1, debit); last != nil || pb.ReasonOf(next) != pb.Reason_REASON_LIMIT {
		t.Fatalf("the orders miss the bound: %v, %v", last, next)
	}
	if runSecondVerifier(t, Options{Network: w.Network}, []*file{w.play()}) {
		t.Error("the second verifier fails an honest epoch")
	}
}
