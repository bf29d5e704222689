//go:build external && linux

package deploy

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// payer runs `assay payouts run` against real keepers, and the bank in testdata.
type payer struct {
	*keepertest.Cluster
	t        *testing.T
	bin, dir string
	// functions come before each line that the payer runs. The first of them is pay.
	functions string
}

func newPayer(t *testing.T, c *keepertest.Cluster) payer {
	return newPayerWith(t, filepath.Dir(build(t)), c)
}

// newPayerWith takes the folder that has the program.
func newPayerWith(t *testing.T, bin string, c *keepertest.Cluster) payer {
	pay := fmt.Sprintf("pay() { assay payouts run --bank %q --payments-key payments.key --bounce-key bounce.key \"$@\"; }\n", get(filepath.Abs("testdata/bank")))
	p := payer{c, t, bin, t.TempDir(), pay}
	p.allow()
	return p
}

func (p payer) path(name string) string { return filepath.Join(p.dir, name) }

// allow puts the payer's keys in force, and makes them if there are none.
func (p payer) allow() {
	get(p.AsOperator().SetPaymentsKey(p.t.Context(), keys.Public(get(keys.LoadOrGenerate(p.path("payments.key"))))))
	p.grant("bounce.key", protocol.NoLimit, pb.Right_RIGHT_REWARD)
}

// grant gives rights to a key of the payer's, which it makes if there is none.
func (p payer) grant(file string, limit uint64, rights ...pb.Right) {
	key := get(keys.LoadOrGenerate(p.path(file)))
	get(0, p.AsOperator().Grant(p.t.Context(), &pb.Grant{Rights: rights, Limit: limit}, signing.AtHand(key)))
}

func (p payer) shell(line string) *exec.Cmd {
	shell := exec.Command("bash", "-c", p.functions+line)
	shell.Env = append(os.Environ(), "PATH="+p.bin+":"+os.Getenv("PATH"), "ASSAY_NETWORK="+p.Layout.Network())
	shell.Dir, shell.SysProcAttr = p.dir, &syscall.SysProcAttr{Setpgid: true}
	return shell
}

// exit runs a line, and returns its exit code and all that it printed.
func (p payer) exit(line string) (int, string) {
	shell := p.shell(line)
	out, _ := shell.CombinedOutput()
	return shell.ProcessState.ExitCode(), string(out)
}

func (p payer) wantExit(line string, code int, text string) string {
	p.t.Helper()
	got, out := p.exit(line)
	if got != code || !strings.Contains(out, text) {
		p.t.Fatalf("%s exits with %d and %.900q, not with %d and %q", line, got, out, code, text)
	}
	return out
}

func (p payer) finish() {
	p.t.Helper()
	p.wantExit("pay", 0, "")
}

// start begins a run. kill ends it with all its programs, and wait reports whether it succeeded.
func (p payer) start() (kill func(), wait func() bool) {
	shell := p.shell("pay")
	shell.Stderr = p.t.Output()
	get(0, shell.Start())
	return func() { _ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) }, func() bool { return shell.Wait() == nil }
}

// run kills a run after a time, and reports whether it had succeeded.
func (p payer) run(patience time.Duration) bool {
	kill, wait := p.start()
	defer time.AfterFunc(patience, kill).Stop()
	return wait()
}

// crashUntilDone lets each try run a little longer than the last, so that the crashes fall on every step.
func (p payer) crashUntilDone() (crashes int) {
	for patience := time.Millisecond; !p.run(patience); patience += patience/16 + time.Millisecond {
		crashes++
		if patience > 10*time.Second {
			p.finish()
			break
		}
	}
	return crashes
}

// writeOnly leaves a payout as a crash before its debit does. It is in the form of the script of version 6, so from now on pay takes those over first.
func (p *payer) writeOnly(name string) {
	p.functions = strings.Replace(p.functions, "pay() { assay payouts run", "pay() { assay payouts take-over && assay payouts run", 1)
	p.wantExit("assay payouts due --out payouts/"+name+".csv", 0, "")
}

// forgetDebit leaves a payout as a crash just after its debit does.
func (p payer) forgetDebit(number int) {
	p.wantExit(fmt.Sprintf(`sed -Ei 's/"(debited|finished)":true/"\1":false/g; s/"state":"[a-z]+"/"state":"planned"/' payouts/%08d.payout`, number), 0, "")
}

// A payment is a line of the bank's books.
type payment struct {
	id, account, address, state string
	amount                      int64
}

// payments fails if the bank was ever sent an ID that it had.
func (p payer) payments() (all []payment) {
	if repeats, _ := os.ReadFile(p.path("repeats")); len(repeats) > 0 {
		p.t.Errorf("the bank was sent these again: %.200s", repeats)
	}
	text, _ := os.ReadFile(p.path("bank.log"))
	for line := range strings.Lines(string(text)) {
		cells := strings.Split(strings.TrimSpace(line), ",")
		all = append(all, payment{cells[0], cells[1], cells[3], cells[4], get(strconv.ParseInt(cells[2], 10, 64))})
	}
	return all
}

// earn gives so many new accounts earnings.
func (p payer) earn(id string, count int, amount func(i int) uint64) []csvfile.Amount {
	earned := make([]csvfile.Amount, count)
	for i := range earned {
		earned[i] = csvfile.Amount{Key: p.NewHost(fmt.Sprint("payee-", i)).Public(), Amount: amount(i), Earnings: true}
	}
	get(p.AsOperator().Transfer(p.t.Context(), id, earned, operator.Credit))
	return earned
}

// unaccounted returns, by key, what is neither earnings on the record nor a payment that has stayed with its payee.
func (p payer) unaccounted(earned []csvfile.Amount) map[string]int64 {
	sums := map[string]int64{}
	for _, row := range earned {
		sums[fmt.Sprintf("%x", row.Key)] += int64(row.Amount)
	}
	for _, a := range get(operator.Earners(p.t.Context(), p.Client)) {
		sums[fmt.Sprintf("%x", a.GetKey())] -= int64(a.GetEarnings())
	}
	for _, m := range p.payments() {
		if m.state == "sent" {
			sums[m.account] -= m.amount
		}
	}
	maps.DeleteFunc(sums, func(_ string, sum int64) bool { return sum == 0 })
	return sums
}

func (p payer) wantAccounted(earned []csvfile.Amount) {
	p.t.Helper()
	if missing := p.unaccounted(earned); len(missing) > 0 {
		p.t.Fatalf("these debits were not sent or returned just once: %.500v", fmt.Sprint(missing))
	}
}

func (p payer) wantAllPaid(earned []csvfile.Amount) {
	p.t.Helper()
	p.wantAccounted(earned)
	if left := get(operator.Earners(p.t.Context(), p.Client)); len(left) > 0 {
		p.t.Errorf("%d accounts are unpaid", len(left))
	}
}

// refound moves the payer to a network that is founded from the last settled epoch.
func (p *payer) refound() {
	p.Cluster = keepertest.New(p.t, keepertest.Options{From: p.lastCheckpoint()})
	p.allow()
}

// settle ends the open epoch, in which nobody works.
func (p payer) settle() { p.RunTo(p.Epoch().GetNumber()+1, pb.Phase_PHASE_WORK) }

// wrapBank has pay call a script, in which %q stands for the bank in testdata.
func (p *payer) wrapBank(script string) {
	bank := get(filepath.Abs("testdata/bank"))
	get(0, os.WriteFile(p.path("wrapper"), fmt.Appendf(nil, script, bank), 0o700))
	p.functions = strings.Replace(p.functions, bank, "./wrapper", 1)
}
