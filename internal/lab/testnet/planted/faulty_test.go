//go:build external

package planted

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/buildtest"
	"kestrelgrid.example/assay/internal/lab/buildtest/inject"
	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/promise"
	"kestrelgrid.example/assay/internal/lab/testnet/observer"
	"kestrelgrid.example/assay/internal/lab/testnet/report"
	"kestrelgrid.example/assay/internal/lab/testnet/run"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/lab/testnet/stage"
)

const underLoad = `
seed = 1
swarms = 2
own_connections = true
puzzle = { cost = 1 }
hosts = { count = 100, weights = "lognormal:1", mean_score = 1024 }
group = [{ behaviour = "fake", count = 10 }, { behaviour = "inflate", count = 3, factor = 1.5 }]
`

const (
	oneEpoch = `epochs = 1
timing = { work = "18s", validation = "16s", escalation = "8s" }
`
	// The work phase is over before a leader can be deposed.
	shortEpoch = `epochs = 1
timing = { work = "2s", validation = "12s", escalation = "6s" }
`
	// The work phase ends just as a leader is deposed.
	briefEpoch = `epochs = 1
timing = { work = "4s", validation = "12s", escalation = "6s" }
`
	// A host's margin before the seal is a twentieth of so short a phase.
	mostLostInAShortEpoch = 0.1
	// Keeper 5 needs a snapshot, and epoch 1's files.
	aLostDisk = `epochs = 2
timing = { work = "8s", validation = "12s", escalation = "6s" }
fault = [{ epoch = 2, at = "work+1s", action = "wipe", target = "keeper:5", for = "500ms" }]
`
	throughRelays = "relays = 2\n"
	theFaultyOne  = 1
)

type faultyRun struct {
	fault, scenario string
	leads           bool
	// ofFive is set for five keepers in place of six. They bear all but two histories.
	ofFive bool
	// shows is in some process's log once the fault has struck.
	shows string
	// leavesEvidence is set if the others must name it.
	leavesEvidence bool
}

const (
	skipped     = "skipped an unsound entry"
	omits       = "it leaves a proposal out"
	heldPost    = "held a post"
	falseAck    = "gave a false acknowledgement"
	twoFaced    = "has signed two histories"
	stampsAhead = "its stamps are ahead"
)

var faultyRuns = []faultyRun{
	{fault: "forger", scenario: oneEpoch, shows: skipped, leavesEvidence: true},
	{fault: "forger", scenario: oneEpoch, leads: true, ofFive: true, shows: skipped, leavesEvidence: true},
	{fault: "censor", scenario: oneEpoch, shows: heldPost},
	{fault: "censor", scenario: oneEpoch, leads: true, shows: omits},
	{fault: "censor", scenario: briefEpoch, leads: true, ofFive: true, shows: omits},
	{fault: "censor", scenario: shortEpoch, leads: true, ofFive: true, shows: omits},
	{fault: "slow leader", scenario: oneEpoch, leads: true, shows: "changing the leader"},
	{fault: "false acknowledger", scenario: oneEpoch, shows: falseAck},
	{fault: "false acknowledger", scenario: oneEpoch, leads: true, ofFive: true, shows: falseAck},
	{fault: "false acknowledger", scenario: throughRelays + oneEpoch, shows: falseAck},
	{fault: "false clock", scenario: oneEpoch, ofFive: true, shows: "told a false time"},
	{fault: "false clock", scenario: oneEpoch, leads: true, shows: stampsAhead},
	{fault: "false snapshot", scenario: aLostDisk, shows: "sent a false snapshot"},
	{fault: "false snapshot", scenario: aLostDisk, leads: true, ofFive: true, shows: "sent a false snapshot"},
	{fault: "two histories", scenario: oneEpoch, leads: true, shows: twoFaced, leavesEvidence: true},
	{fault: "twin", scenario: oneEpoch, leads: true, shows: twoFaced, leavesEvidence: true},
	{fault: "junk", scenario: oneEpoch, shows: "has used up its ration"},
}

func (f faultyRun) name() string {
	name := f.fault + map[bool]string{true: " that leads", false: " that follows"}[f.leads]
	if strings.HasPrefix(f.scenario, throughRelays) {
		name += " behind relays"
	}
	return name + map[string]string{shortEpoch: " in a short epoch", briefEpoch: " in an epoch of 4 s"}[f.scenario]
}

// The whole set takes some minutes:
//
//	go test -tags external ./internal/lab/testnet/planted -run OneFaulty
func TestOneFaultyBuildBreaksNoPromiseAndNoPayout(t *testing.T) {
	binary, err := buildtest.Program(t.TempDir(), faultyBuild...)
	check(t, err)
	for _, f := range faultyRuns {
		t.Run(f.name(), func(t *testing.T) {
			t.Parallel()
			for range f.mostPlays() {
				r, hasStruck := f.play(t, binary)
				f.judge(t, r)
				if hasStruck {
					return
				}
				t.Logf("no log has %q", f.shows)
			}
			t.Error("the fault may not have struck")
		})
	}
}

// mostPlays is above one for a fault that waits for posts. A keeper that stalls early loses its hosts to the others, and then gets none.
// Each play is judged, whether or not the fault has struck.
func (f faultyRun) mostPlays() int {
	if f.shows == falseAck || f.shows == heldPost {
		return 3
	}
	return 1
}

func (f faultyRun) judge(t *testing.T, r *report.Report) {
	judged := slices.ContainsFunc(r.Promises, func(p promise.Result) bool { return p.Promise == "P11" })
	if len(r.Violations) > 0 || !judged {
		t.Errorf("violations: %v", r.Violations)
	}
	if f.scenario == shortEpoch && r.HonestPayLostWorst > mostLostInAShortEpoch {
		t.Errorf("a host has lost %.0f%% of its pay", 100*r.HonestPayLostWorst)
	}
}

// play runs the scenario, and then a payout while epochs go on.
func (f faultyRun) play(t *testing.T, binary string) (_ *report.Report, hasStruck bool) {
	keepers := "keepers = 6"
	if f.ofFive {
		keepers = "keepers = 5"
	}
	s, dir := load(t, keepers+underLoad+f.scenario), filepath.Join(t.TempDir(), "run")
	victim := s.Populate().Host(0).Key().Public().(ed25519.PublicKey)
	ctx, stop := context.WithCancelCause(t.Context())
	defer stop(nil)
	errPlayed := errors.New("played")
	played, err := run.Play(ctx, run.Config{
		Scenario: s, Binary: binary, Dir: dir, Progress: io.Discard,
		Keeper: []string{
			"env", inject.FaultVariable + "=" + f.fault, fmt.Sprint(inject.LeadsVariable, "=", f.leads), fmt.Sprintf("%s=%x", inject.VictimVariable, victim), binary,
		},
		Linger: func(_ *report.Report, st *stage.Stage) error {
			return cmp.Or(f.payAndRecord(ctx, binary, st, s), errPlayed)
		},
	})
	if !errors.Is(err, errPlayed) {
		t.Fatal(err)
	}
	hasStruck = exec.Command("grep", "-rqF", f.shows, scenario.Folder(dir).Logs()).Run() == nil
	isOther := func(id uint64) bool { return id != theFaultyOne }
	if slices.ContainsFunc(played.Accused, isOther) || len(played.Accused) == 0 && f.leavesEvidence {
		t.Errorf("keepers %v were accused", played.Accused)
	}
	r, err := report.FromFolder(dir)
	check(t, err)
	logReport(t, r)
	return r, hasStruck
}

// payAndRecord runs the deployment page's payout script. It then adds to the history who is faulty, the bank's books, and the other keepers' word.
func (f faultyRun) payAndRecord(ctx context.Context, binary string, st *stage.Stage, s *scenario.Scenario) (err error) {
	record, err := history.Create(st.Folder.History(), &history.Start{Process: "payer", Network: st.Network, Epochs: s.Epochs, Hosts: uint32(s.Populate().Len())})
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, record.Close()) }()
	record.Write(&history.Event{Kind: &history.Event_Fault{Fault: &history.Fault{What: f.name(), FaultyKeeper: theFaultyOne, LeavesEvidence: f.leavesEvidence}}})
	payments, err := payOut(ctx, binary, st)
	if err != nil {
		return err
	}
	for _, p := range payments {
		record.Write(&history.Event{Kind: &history.Event_Paid{Paid: p}})
	}
	c, err := client.New(st.Network, client.Options{Direct: true})
	if err != nil {
		return err
	}
	defer c.Close()
	for _, key := range s.Populate().PublicKeys(s.Populate().Weighted()) {
		for line, err := range c.PatientlyAt(theFaultyOne+1).Statement(ctx, hex.EncodeToString(key[:]), 0, 0) {
			if err != nil {
				return err
			}
			if line.GetOrder() != "" {
				record.Write(&history.Event{Kind: &history.Event_Debited{Debited: &history.Paid{Order: line.GetOrder(), Host: key[:], Amount: uint64(-line.GetAmount())}}})
			}
		}
	}
	return observer.RecordStatuses(ctx, c, record)
}

// payOut returns what the bank has sent. A step that got no answer is repeated.
func payOut(ctx context.Context, binary string, st *stage.Stage) (payments []*history.Paid, _ error) {
	bank, err := filepath.Abs("../../../../deploy/testdata/bank")
	if err != nil {
		return nil, err
	}
	const steps = `
		again() { until "$@"; do [ $? = 3 ] || return; done; }
		again assay keys payments "$(assay keys new payments.key)" && again assay payouts run --bank "$0" --payments-key payments.key`
	shell := exec.CommandContext(ctx, "bash", "-c", steps, bank)
	shell.Dir, shell.Env = string(st.Folder), append(os.Environ(), "PATH="+filepath.Dir(binary)+":"+os.Getenv("PATH"), "ASSAY_NETWORK="+st.Layout.Network(), "ASSAY_WAIVE=backup,delay")
	if out, err := shell.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("the payout: %w\n%s", err, out)
	}
	sent, err := os.ReadFile(st.Folder.Join("bank.log"))
	if len(sent) == 0 {
		return nil, cmp.Or(err, errors.New("the bank has paid nobody"))
	}
	for line := range strings.Lines(string(sent)) {
		p := &history.Paid{Order: "payouts run 1"}
		_, afterID, _ := strings.Cut(line, ",")
		if _, err := fmt.Sscanf(afterID, "%x,%d", &p.Host, &p.Amount); err != nil {
			return nil, err
		}
		payments = append(payments, p)
	}
	return payments, nil
}
