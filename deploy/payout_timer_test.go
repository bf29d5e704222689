//go:build external && linux

package deploy

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestATimersPayoutsSendOrReturnEveryDebit(t *testing.T) {
	const limit = 1_000_000
	random := rand.New(rand.NewPCG(1, 2))
	p := newPayer(t, keepertest.New(t, keepertest.Options{Keepers: 3}))
	earned := p.earn("earned", protocol.MaxTransfers+50, func(i int) uint64 {
		if i == 0 {
			return limit
		}
		return 1 + random.Uint64N(100)
	})
	closed, sentBack := fmt.Sprintf("%x", earned[1].Key), fmt.Sprintf("%x", earned[2].Key)
	p.wantExit("rm payments.key", 0, "")
	p.grant("payments.key", limit, pb.Right_RIGHT_DEBIT)

	// The first run dies between its debit and the bank. Later ones are killed ever later.
	p.wantExit("echo "+closed+" >stuck; touch dies; pay; echo $?; rm dies", 0, "137")
	for patience := time.Millisecond; patience < 2*time.Second; patience *= 2 {
		if p.run(patience + time.Duration(random.Int64N(int64(patience)))) {
			t.Fatal("a run has succeeded while a debit is unsent")
		}
	}
	p.wantExit("pay", 4, closed+" is debited, and the bank has not taken it")
	if missing := p.unaccounted(earned); !maps.Equal(missing, map[string]int64{closed: int64(earned[1].Amount)}) {
		t.Fatalf("%d accounts are debited and unpaid, not just the one that the bank refuses", len(missing))
	}
	p.wantExit("mv stuck closed; pay", 0, fmt.Sprintf("Returned %d (payments: 1)", earned[1].Amount))
	p.wantExit("pay", 0, "daily limit")

	p.settle()
	p.Cluster = keepertest.New(t, keepertest.Options{From: p.lastCheckpoint()})
	p.grant("payments.key", limit, pb.Right_RIGHT_DEBIT)
	p.grant("bounce.key", limit, pb.Right_RIGHT_REWARD)
	out := p.wantExit("rm closed; sed -i '/"+sentBack+"/s/sent$/returned/' bank.log; pay", 0, "daily limit")
	if want := fmt.Sprintf("Debited 0 (payments: 0). Sent 0 (payments: 0). Returned %d (payments: 1)", earned[2].Amount); !strings.Contains(out, want) {
		t.Errorf("it says %q, not %q", out, want)
	}
	p.grant("payments.key", 2*limit, pb.Right_RIGHT_DEBIT)
	p.finish()
	p.wantExit("pay", 0, "Debited 0")
	p.wantAllPaid(earned)
}

func depositRecipe() string {
	_, after, _ := strings.Cut(readText("../docs/deployment.md"), "\ndeposit() {")
	body, _, _ := strings.Cut(after, "\njoin() {")
	return "deposit() {" + body + "\n"
}

func TestABounceReachesAHostThatWasAdoptedAfterItsDebit(t *testing.T) {
	t.Parallel()
	p := newPayer(t, keepertest.New(t, keepertest.Options{}))
	p.grant("deposit.key", 10_000_000, pb.Right_RIGHT_DEPOSIT, pb.Right_RIGHT_NAME)
	p.grant("bounce.key", 10_000, pb.Right_RIGHT_REWARD)
	p.functions += depositRecipe() + `key() { assay host init --dir $1; }
adopt() { assay owner add "$(assay approve --operator-key ` + p.Layout.OperatorKey() + ` $(key $1) acme $(assay host consent acme --dir $1))" 0 "${@:2}"; }
`
	p.wantExit(`set -e; deposit a acme $(assay owner init --name acme) 5000000
		for h in named early; do assay credit --operator-key deposit.key --id name-$h --name $h $(key $h) 1; done
		for h in named early nameless; do assay credit --operator-key bounce.key --id $h --earnings --force $(key $h) 100; done`, 0, "")
	p.wantExit("pay", 0, "Sent 300 (payments: 3)")
	// One return is killed between its credit and its file.
	p.wantExit("sed -i /$(key early)/s/sent$/returned/ bank.log; pay --min 1000 && sed -i s/returned/bounced/ payouts/*.payout", 0, "Returned 100")
	p.wantExit("adopt named && adopt nameless --name m1 && adopt early", 0, "")
	p.wantExit("assay account acme", 0, "earnings 0,") // the last adoption's fee has used up what that machine brought

	p.wantExit("sed -i s/sent$/returned/ bank.log; pay --min 1000", 4, "ask the host whom to pay")
	p.wantExit("pay --min 1000", 4, "Returned 0")
	returnTo := func(name string) string {
		return " --return-to $(grep $(key " + name + ") bank.log | cut -d, -f1)=acme"
	}
	p.wantExit("pay --min 1000"+returnTo("nameless"), 0, "Returned 100 (payments: 1)")
	// However often the returns are repeated, and to whomever, each counts once.
	p.wantExit(`sed -i s/'"returned"'/'"bounced"'/ payouts/*.payout; pay --min 1000`+returnTo("named"), 4, "a different order")
	p.wantExit("pay --min 1000", 0, "")
	p.settle()
	p.wantExit("pay", 0, "Sent 200 (payments: 1)")
}

func TestAHostThatIsAdoptedBetweenAPayoutsFileAndItsDebitIsPaidOnce(t *testing.T) {
	t.Parallel()
	p := newPayer(t, keepertest.New(t, keepertest.Options{}))
	p.grant("deposit.key", 10_000_000, pb.Right_RIGHT_DEPOSIT, pb.Right_RIGHT_NAME)
	p.functions += depositRecipe() + "key() { assay host init --dir host; }\n"
	p.wantExit(`set -e; deposit a acme $(assay owner init --name acme) 5000000
		assay credit --operator-key deposit.key --id name --name host $(key) 1
		assay credit --operator-key bounce.key --id earned --earnings --force $(key) 100000`, 0, "")
	p.settle()
	before := p.lastCheckpoint()
	// This leaves the file of a payout whose debit the record does not have.
	p.wantExit("touch dies; pay; rm dies", 0, "")
	p.forgetDebit(1)
	p.Cluster = keepertest.New(t, keepertest.Options{From: before})
	p.allow()
	p.wantExit(`assay owner add "$(assay approve --operator-key `+p.Layout.OperatorKey()+` $(key) acme $(assay host consent acme --dir host))" 0`, 0, "")
	p.wantExit("pay && pay", 0, "")
	p.settle()
	// The bank has one payment, of the earnings less the adoption's fee.
	p.wantExit(`pay && echo "[$(cut -d, -f3,5 bank.log)]"`, 0, "[99750,sent]")
	p.wantExit("assay account acme", 0, "balance  5000001 free")
}

func TestADepositCanBeRepeatedAfterARefounding(t *testing.T) {
	p := newPayer(t, keepertest.New(t, keepertest.Options{}))
	p.functions = depositRecipe()
	application := p.NewHost("golf").Application("golf")
	p.wantExit("deposit invoice golf "+application+" 500", 2, "deposit.key")

	p.Play()
	p.Cluster = keepertest.New(t, keepertest.Options{From: p.lastCheckpoint()})
	p.grant("deposit.key", 1000, pb.Right_RIGHT_DEPOSIT, pb.Right_RIGHT_NAME)
	p.wantExit("deposit other rival "+application+" 500", 1, "has not applied")
	p.wantExit("deposit invoice host-0 "+p.NewHost("late").Application("host-0")+" 500", 2, "belongs to another key")
	p.wantExit("deposit invoice golf "+application+" 500", 0, "1 credited now")
	p.wantExit("deposit invoice golf "+application+" 500", 0, "1 already before")
}
