// Package host is the honest node: it works, claims a score, opens its claim,
// and checks and votes on the claims that the draw gives it.
//
// The record is a host's journal. Outputs and votes are pure functions of what
// the record says, so a host that restarts asks where it stands and goes on,
// and can never sign two different votes. Outputs are also kept on disk, as
// they take a whole work phase to compute again, but nothing waits for the disk.
package host

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/storage/misses"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// stopPatience is how long a host that is stopping waits for its disk.
const stopPatience = 5 * time.Second

// Host takes part in epochs under one key.
type Host struct {
	config    Config
	signer    protocol.Signer
	log       *slog.Logger
	counters  Counters
	outputs   writer
	limited   writer
	challenge writer
	modules   writer
	begun     writer
	receipts  receipts
	started   time.Time

	view     atomic.Pointer[view]
	epochRun atomic.Pointer[epochRun]
	// twinEpoch is the last epoch in which another process used the key.
	twinEpoch atomic.Uint64
	// lastScore is that of the last claim that was sealed. An earlier process's is known only if it was limited.
	lastScore atomic.Pointer[pastScore]
	// beganIn is the last epoch in which this process or an earlier one began to work.
	beganIn atomic.Uint64
	// learntFrom is the last epoch whose wrong samples this process has tried its engines on.
	learntFrom atomic.Uint64
	// resumed is set once a claim has looked for what an earlier process left.
	resumed atomic.Bool
	// runnerWrongOn is the kind of puzzle on which the runner has got a claim's sample wrong, if any.
	runnerWrongOn atomic.Value
	runner        *machineRunner
	misses        misses.File
	// doubted has the last two keepers whose briefs have differed.
	doubted atomic.Pointer[[]uint64]
	// fetchingAhead is set while a module is fetched before any epoch needs it.
	fetchingAhead atomic.Bool

	// mu orders changes of view, run and launch.
	mu      sync.Mutex
	life    context.Context
	running tasks
	// launch is the start of the runner that the host holds, and stopped the last that it has ended. Either may be nil.
	launch, stopped *launch
	// kept is the epoch whose challenge the folder has: nil for none, and empty while that is unknown.
	kept *pb.Epoch
}

// New returns a host that is ready to run.
func New(config Config) *Host {
	config.setDefaults()
	h := &Host{config: config, signer: protocol.Signer{Network: config.Network, Key: config.Key, For: config.For}, log: config.Log, started: time.Now()}
	h.outputs = writer{
		pool: config.Pool, log: h.log, warning: "cannot save the outputs",
		advice: "Claims go on, but a restart would compute them again. " + adviceDisk,
	}
	h.limited = writer{
		pool: config.Pool, log: h.log, warning: "cannot note whether the funds limit the score",
		advice: "After a restart, the metric of that would be wrong until the next seal. " + adviceDisk,
	}
	h.kept, h.challenge = new(pb.Epoch), writer{
		pool: config.Pool, log: h.log, warning: "cannot keep the challenge",
		advice: "After a restart in an outage, the host would wait for the keepers. " + adviceDisk,
	}
	h.modules = writer{pool: config.Pool, log: h.log, warning: "cannot keep the module", advice: h.challenge.advice}
	h.begun = writer{
		pool: config.Pool, log: h.log, warning: "cannot note that the work has begun",
		advice: "If the host leaves and restarts before its first post, it would lose the epoch's pay. " + adviceDisk,
	}
	h.receipts.dir, h.receipts.network = config.Dir, config.Network
	h.receipts.writer = writer{
		pool: config.Pool, log: h.log,
		warning: "cannot keep a receipt", advice: "The votes count all the same. " + adviceDisk,
	}
	h.misses.Dir = config.Dir
	h.runner = config.Pool.runner(config.Runner.Command)
	h.view.Store(&view{superseded: make(chan struct{})})
	return h
}

// Run takes part in epochs until ctx ends, then saves its work and returns
// nil. It outlasts any outage. Only an incomplete Config is an error.
func (h *Host) Run(ctx context.Context) error {
	c := h.config
	if len(c.Network) == 0 || len(c.Key) != ed25519.PrivateKeySize || c.Seals == nil || c.API == nil || c.Plan == nil {
		return errors.New("a host needs a network, a key, a verifier of seals, an API and a plan")
	}
	h.life = ctx
	defer h.stop()
	if c.Dir != nil {
		go h.followFolder(ctx)
		go h.recallLimited()
		go h.recallChallenge(ctx)
	}
	h.running.Go(func() { h.keepTrying(ctx, "read the host's standing", h.renewStanding) })
	h.keepTrying(ctx, "follow the record", h.follow)
	return nil
}

// stop waits for the host's runner and tasks, and a short while for its disk.
func (h *Host) stop() {
	h.mu.Lock()
	h.releaseRunner()
	h.mu.Unlock()
	h.running.Stop()
	ctx, cancel := context.WithTimeout(context.Background(), stopPatience)
	defer cancel()
	h.outputs.flush(ctx)
	h.receipts.flush(ctx)
	h.limited.flush(ctx)
	h.challenge.flush(ctx)
	h.modules.flush(ctx)
	h.begun.flush(ctx)
}

// CheckSigner fails if another key than its own signs for a host.
func CheckSigner(own protocol.Signer, account *pb.Account) error {
	if signer := protocol.SigningKey(own.Public(), account.GetSigner()); !bytes.Equal(signer, own.SigningKey()) {
		return pb.Refuse(pb.Reason_REASON_WRONG_KEY, "key %x signs for this host, and this folder has key %x", signer, own.SigningKey())
	}
	return nil
}

var (
	errDamagedEpoch = errors.New("a keeper's account of the epoch cannot be used")
	errNewerRules   = errors.New("this program is too old for the network")
	errOlderRules   = errors.New("the keepers are too old for this program")
)

// CheckRules refuses an epoch under other rules than this program's. Any post could then cost the bond.
func CheckRules(e *pb.Epoch) error {
	switch rules := protocol.HostRulesOf(e); {
	case rules > protocol.HostRulesUnder(protocol.Version):
		return fmt.Errorf("%w: it follows rules %d, and the network rules %d", errNewerRules, protocol.Version, rules)
	case rules < protocol.HostRules:
		return fmt.Errorf("%w: they follow rules %d, and this host rules %d", errOlderRules, rules, protocol.HostRules)
	case puzzle.IsModule(e.GetParams().GetPuzzle()) && protocol.RulesOf(e) < protocol.ModuleRules:
		return fmt.Errorf("%w: they follow rules %d, and a module needs rules %d", errOlderRules, protocol.RulesOf(e), protocol.ModuleRules)
	}
	return nil
}

// warnOfUpgrade says once an epoch that rules are ordered which this program does not know.
func (h *Host) warnOfUpgrade(was, e *pb.Epoch) {
	isNews := e.GetUpgradeEpoch() != was.GetUpgradeEpoch() || e.GetNumber() != was.GetNumber()
	if isNews && e.GetUpgradeEpoch() != 0 && !protocol.KnowsNextRules(e) {
		h.log.Warn("the network will change to rules that this program does not know", "rules", protocol.RulesOf(e)+1, "from_epoch", e.GetUpgradeEpoch(),
			"advice", "Upgrade assay before then. If the new rules ask more of hosts, this one earns nothing until it is upgraded.")
	}
}

// update replaces the view, unless change returns nil, and starts and stops the host's tasks to suit.
func (h *Host) update(change func(old *view) *view) {
	h.mu.Lock()
	defer h.mu.Unlock()
	old := h.view.Load()
	v := change(old)
	if v == nil || h.life.Err() != nil {
		return
	}
	h.view.Store(v)
	defer close(old.superseded)
	t := h.epochRun.Load()
	if v.epoch == nil {
		h.standDown(t)
		return
	}
	h.warnOfUpgrade(old.epoch, v.epoch)
	// If the phase goes back, the later one was false, and the run may have ended tasks that are still needed.
	if t == nil || !t.covers(v) || v.epoch.GetPhase() < old.epoch.GetPhase() {
		t = newEpochRun(h, v, t)
		h.epochRun.Store(t)
	}
	t.follow(v)
}

// standDown ends a run, if there is one, and leaves the host as it was at its start. The caller holds the lock.
func (h *Host) standDown(t *epochRun) {
	if t != nil {
		t.end()
		h.releaseRunner()
		h.epochRun.Store(nil)
		h.resumed.Store(false)
	}
}

// noticeTwin reports evidence that another process is using the host's key.
// Both compute the same outputs and votes, so neither is harmed by going on.
func (h *Host) noticeTwin(epoch uint64, evidence string) {
	if h.twinEpoch.Swap(epoch) != epoch {
		h.log.Error("this key is running elsewhere", "epoch", epoch, "evidence", evidence, "advice", adviceTwin)
	}
}
