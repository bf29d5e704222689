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

func TestBothVerifiersBoundTheRowsOfAnEpochAlike(t *testing.T) {
	t.Parallel()
	w := newWorld(t, ledger.CombineBLS)
	signer := func(label string) protocol.Signer {
		return protocol.Signer{Network: w.Operator.Network, Key: ledgertest.Key(label), For: w.Network.GetOperatorKey()}
	}
	clerk, other := signer("clerk"), signer("other")
	grant := &pb.Grant{Key: other.SigningKey(), Rights: []pb.Right{pb.Right_RIGHT_DEPOSIT, pb.Right_RIGHT_DEBIT}, Limit: protocol.NoLimit}
	must(0, w.Order(&pb.Order{Id: "keys", PaymentsKey: clerk.SigningKey(), Grants: []*pb.Grant{grant}}).Err)
	give := func(key protocol.Signer, o *pb.Order) error {
		o.Id, o.Epoch, o.SeenIndex = fmt.Sprint(w.Open().Index()), 1, w.Open().Index()
		return w.Log(&pb.Command{Kind: &pb.Command_Order{Order: key.Order(o)}})[0].Err
	}
	host, oneKeys := w.Hosts[0].Public(), protocol.EpochRows+protocol.EpochRowsAnAccount*len(w.Hosts)
	fill := func(key protocol.Signer, room int) {
		debit := func(rows int, amount uint64) error {
			return give(key, &pb.Order{Transfers: slices.Repeat([]*pb.Transfer{{Host: host, Debit: amount}}, rows)})
		}
		for left := room - protocol.LeastEpochRows; left > 0; left -= protocol.MaxTransfers {
			_ = debit(min(left, protocol.MaxTransfers), 2*ledgertest.Funds) // a refusal counts too
		}
		if last, next := debit(1, 1), debit(1, 1); last != nil || pb.ReasonOf(next) != pb.Reason_REASON_LIMIT {
			t.Fatalf("the orders miss the bound: %v, %v", last, next)
		}
	}
	fill(clerk, oneKeys)
	twofold := slices.Repeat([]*pb.Transfer{{Host: host, Credit: 2, Debit: 1}}, 50)
	must(0, give(w.Operator, &pb.Order{Transfers: twofold}))
	must(0, give(other, &pb.Order{Transfers: twofold}))
	fill(other, oneKeys/2-100)
	must(0, give(w.Operator, &pb.Order{Transfers: twofold}))
	must(0, give(w.Operator, &pb.Order{PaymentsKey: clerk.SigningKey()})) // this ends that key's bar
	if runSecondVerifier(t, Options{Network: w.Network}, []*file{w.play()}) {
		t.Error("the second verifier fails an honest epoch")
	}
}

func TestBothVerifiersMoveTheSealAlikeAfterAnOutageAroundIt(t *testing.T) {
	for overMs, percent := range map[int64]int64{0: 25, 1: 40} {
		w := newWorld(t, ledger.CombineBLS)
		sealAt, workMs := w.Open().Summary().GetSealAt(), w.Genesis.GetParams().GetWorkMs()
		w.RunTo(sealAt - workMs/2)
		w.Outage(sealAt + overMs - w.Now)
		f := w.play()
		if addedMs := w.Settled.Summary().GetSealAt() - sealAt; addedMs != workMs*percent/100 {
			t.Errorf("an outage that ends %d ms after the seal adds %d", overMs, addedMs)
		}
		if runSecondVerifier(t, Options{}, []*file{f}) {
			t.Errorf("they differ on an outage that ends %d ms after the seal", overMs)
		}
	}
}

func TestBothVerifiersLetAGoodbyeEndOnlyTheAllowanceThatItNames(t *testing.T) {
	for _, want := range []uint64{0, 800} {
		w := newWorld(t, ledger.CombineBLS)
		owner, h := w.NewOwner("acme", ledgertest.Funds), w.NewHost("machine")
		must(0, owner.Give(owner.Adoption(h, 600)).Err)
		must(0, h.Leave().Err)
		must(0, owner.Give(&pb.OwnerOrder{Machine: h.Public(), Allowance: new(uint64(700))}).Err)
		again := h.Goodbye(&pb.Goodbye{Epoch: 1, FundedIn: w.Open().Standing(h.Public()).GetFundedIn()})
		if want > 0 {
			must(0, owner.Give(&pb.OwnerOrder{Machine: h.Public(), Allowance: &want}).Err)
		}
		must(0, w.Log(&pb.Command{Kind: &pb.Command_Goodbye{Goodbye: again}})[0].Err)
		differ := runSecondVerifier(t, Options{}, []*file{w.play()})
		if funds := protocol.Total(w.AccountOf(h.Public())); differ || funds != want {
			t.Errorf("the machine has %d, and should have %d; they differ: %v", funds, want, differ)
		}
	}
}

func TestBothVerifiersLetARefundOfTheLastCreditPassBesideEarnings(t *testing.T) {
	w := newWorld(t, ledger.CombineBLS)
	h := w.Hosts[0]
	must(0, w.Order(&pb.Order{Id: "delay", PayoutDelayMs: 1000}).Err)
	must(0, w.Order(&pb.Order{Id: "reward", Earnings: true, Transfers: []*pb.Transfer{{Host: h.Public(), Credit: 700}}}).Err)
	must(0, w.Order(&pb.Order{Id: "top-up", Transfers: []*pb.Transfer{{Host: h.Public(), Credit: 5000}}}).Err)
	must(0, h.Instruct(&pb.Instruction{Withdrawal: new(uint64(5000))}).Err)
	must(0, w.Order(&pb.Order{Id: "refund", Transfers: []*pb.Transfer{{Host: h.Public(), Debit: 5000}}}).Err)
	if runSecondVerifier(t, Options{}, []*file{w.play()}) {
		t.Error("they differ")
	}
}
