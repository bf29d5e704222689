//go:build external && linux

package deploy

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/operator/weights"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// choosyBank refuses the keys in the folder closed, and the IDs in the folder bounced. It starts no program, as it pays thousands.
const choosyBank = `send() { [[ ! -e closed/$2 && ! -e bounced/$1 ]] && { [[ -s bank/$1 ]] || echo "$2 $3" >"bank/$1"; }; }
`

// exit runs a line after the recipe, and returns its exit code and all that it printed.
func (p payer) exit(line string) (int, string) {
	shell := exec.Command("bash", "-c", p.recipe+line)
	shell.Dir, shell.Env = p.dir, append(os.Environ(), "PATH="+p.bin+":"+os.Getenv("PATH"), "ASSAY_NETWORK="+p.Layout.Network())
	out, _ := shell.CombinedOutput()
	return shell.ProcessState.ExitCode(), string(out)
}

func (p payer) wantExit(line string, code int, text string) {
	p.t.Helper()
	if got, out := p.exit(line); got != code || !strings.Contains(out, text) {
		p.t.Fatalf("%s exits with %d and %.500q, not with %d and %q", line, got, out, code, text)
	}
}

// grant gives one right to a key of the recipe's, which it makes if there is none.
func (p payer) grant(file string, limit uint64, rights ...pb.Right) {
	key := get(keys.LoadOrGenerate(filepath.Join(p.dir, file)))
	get(0, p.AsOperator().Grant(p.t.Context(), &pb.Grant{Rights: rights, Limit: limit}, signing.AtHand(key)))
}

// unaccounted returns, by key, what is neither earnings on the record nor a payment that has stayed with its payee.
func (p payer) unaccounted(earned []weights.Amount) map[string]int64 {
	sums := map[string]int64{}
	for _, row := range earned {
		sums[fmt.Sprintf("%x", row.Key)] = int64(row.Amount)
	}
	for _, a := range get(operator.Earners(p.t.Context(), p.Client)) {
		sums[fmt.Sprintf("%x", a.GetKey())] -= int64(a.GetEarnings())
	}
	for _, path := range get(filepath.Glob(filepath.Join(p.dir, "bank", "*"))) {
		var key string
		var amount int64
		if text := get(os.ReadFile(path)); len(text) > 0 {
			get(fmt.Sscan(string(text), &key, &amount))
		}
		sums[key] -= amount
	}
	maps.DeleteFunc(sums, func(_ string, sum int64) bool { return sum == 0 })
	return sums
}

func TestATimersPayoutsSendOrReturnEveryDebit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	p := newPayer(t, keepertest.New(t, keepertest.Options{Keepers: 3}))
	p.recipe += choosyBank
	p.wantExit("mkdir bank closed bounced && rm payments.key", 0, "")
	earned := make([]weights.Amount, protocol.MaxTransfers+50)
	for i := range earned {
		earned[i] = weights.Amount{Key: p.NewHost(fmt.Sprint("payee-", i)).Public(), Amount: 1 + random.Uint64N(100), Earnings: true}
	}
	const limit = 1_000_000
	earned[0].Amount = limit
	get(p.AsOperator().Transfer(t.Context(), "earned", earned, operator.Credit))
	closed, sentBack := fmt.Sprintf("%x", earned[1].Key), fmt.Sprintf("%x", earned[2].Key)
	grantKeys := func() {
		p.grant("payments.key", limit, pb.Right_RIGHT_DEBIT)
		p.grant("bounce.key", limit, pb.Right_RIGHT_REWARD)
	}
	grantKeys()

	// The first run dies between its debit and the bank. Later ones, each under a new name, are killed ever later.
	p.wantExit("touch closed/"+closed+"; send() { exit 9; }; payout first", 9, "")
	for day, patience := 0, time.Millisecond; patience < 2*time.Second; day, patience = day+1, patience*2 {
		if p.run(fmt.Sprint("day-", day), patience+time.Duration(random.Int64N(int64(patience)))) {
			t.Fatal("a run has succeeded while a debit is unsent")
		}
	}
	p.wantExit("payout loud", 4, "first is UNFINISHED: "+closed)
	if missing := p.unaccounted(earned); !maps.Equal(missing, map[string]int64{closed: int64(earned[1].Amount)}) {
		t.Fatalf("%d accounts are debited and unpaid, not just the one that the bank refuses", len(missing))
	}
	p.wantExit("touch bounced/first-"+closed+"; bounce first "+closed, 0, "1 credited now")
	p.wantExit("payout at-the-limit", 1, "daily limit")

	p.RunTo(2, pb.Phase_PHASE_WORK)
	p.Cluster = keepertest.New(t, keepertest.Options{From: p.lastCheckpoint()})
	grantKeys()
	p.wantExit("rm closed/*; mv bank/first-"+sentBack+" bounced; bounce first "+sentBack, 0, "1 credited now")
	p.wantExit("bounce first "+closed, 0, "1 already before")
	p.wantExit("payout still-at-the-limit", 1, "daily limit")
	p.grant("payments.key", 2*limit, pb.Right_RIGHT_DEBIT)
	p.wantExit("payout after", 0, "3 debited now")
	p.wantExit("payout first", 0, "")
	p.wantExit("payout last", 1, "nobody has")
	if missing := p.unaccounted(earned); len(missing) > 0 {
		t.Errorf("these debits were not sent or returned just once: %.500v", fmt.Sprint(missing))
	}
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
	p.recipe += depositRecipe() + `send() { false; }
key() { assay host init --dir $1; }
adopt() { assay owner add "$(assay approve --operator-key ` + p.Layout.OperatorKey() + ` $(key $1) acme $(assay host consent acme --dir $1))" 0 "${@:2}"; }
`
	p.wantExit(`set -e; deposit a acme $(assay owner init --name acme) 5000000
		for h in named early; do assay credit --operator-key deposit.key --id name-$h --name $h $(key $h) 1; done
		for h in named early nameless; do assay credit --operator-key bounce.key --id $h --earnings --force $(key $h) 100; done`, 0, "")
	p.wantExit("payout first", 4, "3 debited now")
	// One bounce is killed between its credit and its mark.
	p.wantExit("bounce first $(key early) && : >payouts/first.sent", 0, "1 credited now")
	p.wantExit("adopt named && adopt nameless --name m1 && adopt early", 0, "")
	p.wantExit("assay account acme", 0, "earnings 0 ") // the last adoption's fee has used up what that machine brought

	p.wantExit("bounce first $(key early)", 0, "1 already before")
	p.wantExit("bounce ./first $(key early)", 0, "1 already before")
	p.wantExit("bounce first $(key nameless)", 2, "credit the owner")
	for _, outcome := range []string{"1 credited now", "1 already before"} {
		p.wantExit("bounce first $(key named)", 0, outcome)
		p.wantExit("bounce first $(key nameless) acme", 0, outcome)
	}
	p.wantExit("bounce first $(key named) acme", 2, "a different order")
	p.RunTo(2, pb.Phase_PHASE_WORK)
	p.wantExit(`send() { echo "sent $3"; }; payout second`, 0, "sent 200\n")
}

func TestADepositCanBeRepeatedAfterARefounding(t *testing.T) {
	p := newPayer(t, keepertest.New(t, keepertest.Options{}))
	p.recipe = depositRecipe()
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
