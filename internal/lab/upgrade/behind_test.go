//go:build external

package upgrade_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/testnet/process"
	"kestrelgrid.example/assay/internal/lab/testnet/run"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/protocol"
)

// market is keepers, two relays and hosts, run as their users would run them.
type market struct {
	t      *testing.T
	ctx    context.Context
	layout setup.Layout
	// These are by the node's name.
	args    map[string][]string
	running map[string]*process.Process
}

func (m *market) path(name string) string { return filepath.Join(string(m.layout), name) }

func (m *market) address() string {
	address, reservation, err := run.ReservePort()
	check(m.t, err)
	m.t.Cleanup(func() { reservation.Close() })
	return address
}

// foundMarket takes each host's weight, which is also its score.
func foundMarket(t *testing.T, program string, keepers uint64, weights map[string]int) *market {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	m := &market{t, ctx, setup.Layout(t.TempDir()), map[string][]string{}, map[string]*process.Process{}}
	hosts := filepath.Join(t.TempDir(), "hosts.csv")
	rows := []byte("name,weight\n")
	for name, weight := range weights {
		rows = fmt.Appendf(rows, "%s,%d\n", name, weight)
		m.args[name] = []string{"host", "--dir", m.path("hosts/" + name), "--max-score", fmt.Sprint(weight)}
	}
	check(t, os.WriteFile(hosts, rows, 0o600))
	founding := fmt.Sprintf("init --deal --dir . --hosts %s --cost 1 --min-score 256 --work 4s --validation 4s --escalation 4s --period 1s", hosts)
	for id := uint64(1); id <= keepers; id++ {
		founding += fmt.Sprintf(" %s,%s", m.address(), m.address())
		m.args[fmt.Sprint("keeper-", id)] = []string{"keeper", "--keys", string(m.layout.Keys(id)), "--data", m.layout.Data(id)}
	}
	m.args["keeper-1"] = append(m.args["keeper-1"], "--backup", m.path("backup"))
	for id := uint64(1); id <= 2; id++ {
		founding += " --relay " + m.address()
		m.args[fmt.Sprint("relay-", id)] = []string{"relay", "--keys", string(m.layout.Relay(id))}
	}
	m.expect(program, founding, 0)
	check(t, os.Mkdir(m.path("backup"), 0o700))
	for name := range m.args {
		m.install(program, name)
	}
	m.awaitAnswer(program, "status", "fed by keeper 1")
	return m
}

// install starts each node anew on a program.
func (m *market) install(program string, names ...string) {
	for _, name := range names {
		if p := m.running[name]; p != nil {
			p.Stop(m.ctx)
		}
		p := get(process.Start(process.Spec{Binary: program, Args: m.args[name], Env: []string{"ASSAY_NETWORK=" + m.layout.Network()}, Log: m.path(name + ".log")}))
		m.running[name] = p
		m.t.Cleanup(p.Kill)
	}
}

func (m *market) rollKeepers(program string, ids ...int) {
	for _, id := range ids {
		m.expect(program, "status --wait 2m", 0)
		m.install(program, fmt.Sprint("keeper-", id))
	}
}

func (m *market) command(program, args string) *exec.Cmd {
	cmd := exec.CommandContext(m.ctx, program, strings.Fields(args)...)
	cmd.Dir = string(m.layout)
	return cmd
}

func (m *market) expect(program, args string, code int, phrases ...string) {
	m.t.Helper()
	expect(m.t, m.command(program, args), code, phrases...)
}

func (m *market) await(phrase string, read func() ([]byte, error)) {
	m.t.Helper()
	for text, err := read(); !strings.Contains(string(text), phrase); text, err = read() {
		if !wake.Sleep(m.ctx, 100*time.Millisecond, nil) {
			m.t.Fatalf("still waiting for %q (%v):\n%s", phrase, err, text)
		}
	}
}

func (m *market) awaitAnswer(program, args, phrase string) {
	m.t.Helper()
	m.await(phrase, func() ([]byte, error) { return m.command(program, args).CombinedOutput() })
}

func (m *market) awaitLog(name, phrase string) {
	m.t.Helper()
	m.await(phrase, func() ([]byte, error) { return os.ReadFile(m.path(name + ".log")) })
}

// play lets one epoch run, after which the next must have some rules.
func (m *market) play(program string, epoch, rules int) {
	m.t.Helper()
	m.expect(program, "release", 0)
	m.expect(program, "hold", 0, fmt.Sprintf("Epoch %d will not begin", epoch+1))
	m.awaitAnswer(program, "upgrade status", fmt.Sprintf("Epoch %d runs", epoch+1))
	m.expect(program, "upgrade status", 0, fmt.Sprint("runs under rules ", rules))
}

func (m *market) expectHalt(name string) {
	m.t.Helper()
	if err := m.running[name].Wait(m.ctx); !strings.Contains(fmt.Sprint(err), "upgrade assay, and start it again on the same folders") {
		m.t.Fatalf("%s ended with %v", name, err)
	}
}

// expectRefounding founds a network from the backup, which must begin under some rules.
func (m *market) expectRefounding(program string, rules uint32) {
	m.t.Helper()
	next := setup.Layout(m.t.TempDir())
	m.expect(program, fmt.Sprintf("init --deal --from-backup backup --ended 2000-01-01T00:00:00Z --dir %s %s,%s", next, m.address(), m.address()), 0)
	if got := get(setup.LoadGenesis(next.Genesis(), get(client.ReadNetwork(next.Network())))).GetVersion(); got != rules {
		m.t.Errorf("the new network has rules %d, want %d", got, rules)
	}
}

func (r releases) leaveSomeBehind(t *testing.T) {
	t.Parallel()
	m := foundMarket(t, r.this, 5, map[string]int{"prompt": 768, "late": 256})
	m.expect(r.this, "backups add --lone-feeder 1", 0)
	r.activateAndCancel(m)
	r.goBackAndForth(m)

	m.expect(r.next, "upgrade activate --force", 0, "begin with epoch 3")
	m.play(r.next, 2, nextRules)
	m.expect(r.next, "upgrade cancel", 2, "nothing to cancel")
	m.expect(r.next, "upgrade activate", 0, "are in force")
	m.expectHalt("keeper-5")
	m.install(r.this, "keeper-5")
	m.expectHalt("keeper-5")
	m.awaitLog("relay-2", "upgrade assay, and start it again")
	m.awaitLog("late", "the network will change to rules that this program does not know")
	m.awaitLog("late", "this host must be upgraded")

	// On an empty disk, it meets the new rules in a snapshot.
	ownDisk := m.args["keeper-5"]
	m.args["keeper-5"] = append(m.args["keeper-5"], "--data", m.path("empty"))
	m.install(r.this, "keeper-5")
	m.expectHalt("keeper-5")
	m.args["keeper-5"] = ownDisk

	m.install(r.next, "keeper-5", "relay-2", "late")
	m.expect(r.next, "status --wait 2m", 0)
	check(t, m.running["relay-2"].Ready(m.ctx))
	m.running["relay-1"].Kill()
	m.play(r.next, 3, nextRules)
	m.expect(r.next, "verdict --epoch 3 --host late", 0, "passed")
	m.expect(r.next, "verdict --epoch 3 --host prompt", 0, "passed")
	m.running["keeper-1"].Stop(m.ctx)
	m.expectRefounding(r.next, nextRules)
}

func (r releases) activateAndCancel(m *market) {
	m.expect(r.next, "upgrade activate --force", 2, "need 4 keepers")
	m.install(r.next, "prompt")
	m.rollKeepers(r.next, 1, 2, 3, 4)
	m.awaitAnswer(r.this, "upgrade status", "keepers  4 of 5")
	m.expect(r.next, "upgrade activate --force", 2, "no relay knows")
	m.install(r.next, "relay-1")
	m.awaitAnswer(r.next, "upgrade status", "relays   1 of 2")
	m.expect(r.next, "upgrade activate", 2, "keeper 5 does not know", "relay 2 does not know", "80% of the weight", "--force")
	m.expect(r.next, "upgrade activate --force --epoch 1", 2, "epoch 1 is open")
	m.expect(r.next, "upgrade activate --force", 0, "begin with epoch 2")
	m.expect(r.this, "upgrade cancel", 0, "stay in force")
	m.play(r.next, 1, protocol.Version)
	m.expect(r.next, "upgrade status", 0, "75.0% of the weight")
}

// goBackAndForth gives this release the data folder and the backup in which the next has stored an epoch.
func (r releases) goBackAndForth(m *market) {
	m.awaitAnswer(r.this, "status", "has 1 settled epochs")
	m.running["keeper-1"].Stop(m.ctx)
	m.expectRefounding(r.next, protocol.Version)
	m.expectRefounding(r.this, protocol.Version)
	m.install(r.this, "keeper-1")
	m.expect(r.this, "status --wait 2m", 0)
	m.awaitAnswer(r.next, "upgrade status", "keeper 1 does not know")
	m.rollKeepers(r.next, 1)
	m.awaitAnswer(r.next, "upgrade status", "keepers  4 of 5")
}
