//go:build external && linux

package deploy

import (
	"encoding/hex"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/weights"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// payer runs the deployment page's recipe for payouts against real keepers.
type payer struct {
	*keepertest.Cluster
	t                *testing.T
	bin, dir, recipe string
}

// run kills the recipe with all its programs after a time, and reports whether it had finished.
func (p payer) run(name string, patience time.Duration) bool {
	shell := exec.Command("bash", "-c", p.recipe+"payout "+name)
	shell.Env = append(os.Environ(), "PATH="+p.bin+":"+os.Getenv("PATH"), "ASSAY_NETWORK="+p.Layout.Network())
	shell.Dir, shell.Stderr, shell.SysProcAttr = p.dir, p.t.Output(), &syscall.SysProcAttr{Setpgid: true}
	get(0, shell.Start())
	crash := time.AfterFunc(patience, func() { _ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) })
	defer crash.Stop()
	return shell.Wait() == nil
}

// crashUntilDone lets each try run a little longer than the last, so that the crashes fall on every step.
func (p payer) crashUntilDone(name string) (crashes int) {
	for patience := time.Millisecond; !p.run(name, patience); patience += patience/16 + time.Millisecond {
		crashes++
		if patience > time.Minute {
			p.t.Fatalf("%s never finishes", name)
		}
	}
	return crashes
}

func newPayer(t *testing.T, c *keepertest.Cluster) payer {
	return newPayerWith(t, filepath.Dir(build(t)), c)
}

// newPayerWith takes the folder that has the program.
func newPayerWith(t *testing.T, bin string, c *keepertest.Cluster) payer {
	recipe := regexp.MustCompile("(?s)```sh\n(send\\(\\).*?)```").FindSubmatch(get(os.ReadFile("../docs/deployment.md")))[1]
	p := payer{c, t, bin, t.TempDir(), string(recipe)}
	get(keys.Generate(filepath.Join(p.dir, "payments.key")))
	p.allow()
	return p
}

// allow puts the recipe's key in force.
func (p payer) allow() {
	get(p.AsOperator().SetPaymentsKey(p.t.Context(), keys.Public(get(keys.Load(filepath.Join(p.dir, "payments.key"))))))
}

// writeOnly leaves a payout as a crash before its debit does.
func (p payer) writeOnly(name string) {
	get(0, os.MkdirAll(filepath.Join(p.dir, "payouts"), 0o700))
	file := filepath.Join(p.dir, "payouts", name+".csv")
	get(0, exec.Command(filepath.Join(p.bin, "assay"), "payouts", "due", "--network", p.Layout.Network(), "--out", file).Run())
}

func TestTheRecipePaysExactlyOnceThroughCrashes(t *testing.T) {
	c, ctx := keepertest.New(t, keepertest.Options{Keepers: 3, Hosts: 20}), t.Context()
	p := newPayer(t, c)

	c.Play()
	t.Logf("the first payout crashed %d times", p.crashUntilDone("first"))
	// The second stops after its file. Then a row becomes short, the leader dies, and the receipt is lost once.
	c.Play()
	p.writeOnly("second")
	short := get(c.Client.GetAccount(ctx, &pb.GetAccountRequest{Host: "host-0"})).GetAccount()
	get(c.AsOperator().Transfer(ctx, "drain", []weights.Amount{{Key: short.GetKey(), Amount: short.GetBalance()}}, operator.Debit))
	c.Stop(c.Leader().GetKeeper())
	for range 2 {
		get(0, os.RemoveAll(filepath.Join(p.dir, "payouts", "second.paid")))
		t.Logf("the second payout crashed %d times", p.crashUntilDone("second"))
	}

	debits := 0
	for _, h := range c.Hosts {
		for line, err := range c.Client.Statement(ctx, h.Name, 0, 0) {
			if order := get(line, err).GetOrder(); order != "" && order != "drain" {
				debits++
				key := hex.EncodeToString(h.Public())
				if sent := string(get(os.ReadFile(filepath.Join(p.dir, "bank", order+"-"+key)))); sent != fmt.Sprintln(key, -line.GetAmount()) {
					t.Errorf("the bank sent %q for the line %v", sent, line)
				}
			}
		}
	}
	if sent := get(filepath.Glob(filepath.Join(p.dir, "bank", "[^.]*"))); len(sent) != debits || debits != 2*len(c.Hosts)-1 {
		t.Errorf("%d hosts have %d debits, and the bank sent %d payments", len(c.Hosts), debits, len(sent))
	}
}
