// Package run plays a scenario on one machine, with real processes on loopback ports.
package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/testnet/fault"
	"kestrelgrid.example/assay/internal/lab/testnet/monitor"
	"kestrelgrid.example/assay/internal/lab/testnet/process"
	"kestrelgrid.example/assay/internal/lab/testnet/report"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/lab/testnet/stage"
	"kestrelgrid.example/assay/internal/setup"
)

// Config describes a run.
type Config struct {
	Scenario *scenario.Scenario
	// Binary is the path of the assay program.
	Binary string
	// Keeper, if set, is a program and its first arguments that keepers run in place of Binary.
	Keeper []string
	// Dir keeps the run's files and gets each epoch's export. Without it, a
	// temporary folder is used, and is kept only if the run goes wrong.
	Dir      string
	Progress io.Writer
	// Profile makes each keeper and relay, and one swarm, serve profiles, at an address that Progress is told.
	Profile bool
	// EqualPriority runs hosts at the keepers' priority, and not below it.
	EqualPriority bool
	// Linger, if set, is called once the scenario is played. Epochs go on until ctx ends.
	Linger func(*report.Report, *stage.Stage) error
}

// ErrNotStarted marks a failure to set the network up, such as a folder that cannot be written.
var ErrNotStarted = errors.New("cannot set the network up")

// runner is one run.
type runner struct {
	Config
	cluster
	*progress
	ports   ports
	client  *client.Client
	monitor *monitor.Monitor
}

// Play plays a scenario and leaves no process behind. If the network breaks
// down or stalls, it returns the error together with any report that the
// history so far allows.
func Play(ctx context.Context, config Config) (result *report.Report, err error) {
	asked := config.Scenario
	if config.Scenario, err = asked.FitOpenFiles(process.OpenFileLimit()); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotStarted, err)
	}
	if relays := config.Scenario.Relays; relays != asked.Relays {
		fmt.Fprintf(config.Progress, "The hosts make more connections than the keepers can hold on one machine, so %d relays hold them.\n", relays)
	}
	dir := config.Dir
	if dir == "" {
		if dir, err = os.MkdirTemp("", "assay-run-"); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrNotStarted, err)
		}
		defer func() {
			if ctx.Err() != nil || errors.Is(err, ErrNotStarted) || err == nil && len(result.Violations) == 0 {
				os.RemoveAll(dir)
			} else {
				fmt.Fprintln(config.Progress, "The files of this run are kept in", dir)
			}
		}()
	}
	r := &runner{Config: config, progress: newProgress(config.Progress)}
	defer r.ports.release()
	defer r.pipes.release()
	if err := r.prepare(dir); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotStarted, err)
	}
	defer r.client.Close()
	return r.playAndStop(ctx)
}

func (r *runner) prepare(dir string) (err error) {
	r.binary, r.keeperCommand = r.Binary, r.Keeper
	addresses := make([]setup.Addresses, r.Scenario.Keepers)
	for i := range addresses {
		if err := r.ports.reserve(&addresses[i].API, &addresses[i].Peer); err != nil {
			return err
		}
	}
	r.relayAddresses = make([]string, r.Scenario.Relays)
	for i := range r.relayAddresses {
		if err := r.ports.reserve(&r.relayAddresses[i]); err != nil {
			return err
		}
	}
	if r.Stage, err = stage.Prepare(dir, r.Scenario, addresses, r.relayAddresses...); err != nil {
		return err
	}
	// The watchdog, not the client, decides when the network has been away too long.
	r.client, err = client.New(r.Network, client.Options{Patience: r.patience(), Direct: true})
	return err
}

func (r *runner) playAndStop(parent context.Context) (*report.Report, error) {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	r.fail = cancel
	r.monitor = monitor.Start(ctx, r.client)
	var narrator sync.WaitGroup
	narrator.Go(func() { r.narrate(ctx, r.client, r.monitor, r.Scenario.Epochs) })
	go r.watchForStall(ctx)
	err := r.play(ctx)
	if err == nil {
		narrator.Wait()
	}
	if err == nil && r.Linger != nil {
		err = r.linger(ctx)
	}
	// Whatever ended the run first is the reason; later errors only follow from it.
	err = cmp.Or(context.Cause(ctx), err)
	r.silence()
	checkers := stop(parent, fault.CheckersOf(r.keepers))
	hosts, relays, keepers := stop(parent, r.hosts), stop(parent, r.relays), stop(parent, r.keepers)
	if parent.Err() != nil {
		return nil, context.Cause(parent)
	}
	result, reportErr := report.FromFolder(string(r.Folder))
	if reportErr != nil {
		return nil, cmp.Or(err, reportErr)
	}
	for _, m := range r.keepers {
		result.MeasureArchive(filepath.Join(m.Data, setup.ArchiveFolder))
	}
	const megabyte = 1 << 20
	result.HostProcesses, result.Accused = len(r.hosts), r.monitor.Accused()
	result.HostPeakRSSMB = float64(hosts.PeakRSSBytes / megabyte)
	result.KeeperPeakRSSMB = float64(keepers.PeakRSSBytes / megabyte)
	result.RelayPeakRSSMB = float64(relays.PeakRSSBytes / megabyte)
	result.RelayCPUS = relays.CPU.Round(10 * time.Millisecond).Seconds()
	result.CheckerCPUS = checkers.CPU.Round(10 * time.Millisecond).Seconds()
	result.KeeperCPUS = keepers.CPU.Round(10 * time.Millisecond).Seconds()
	result.KeeperCPUWaitS = keepers.CPUWait.Round(10 * time.Millisecond).Seconds()
	result.HostCPUWaitS = hosts.CPUWait.Round(10 * time.Millisecond).Seconds()
	return result, err
}

// play starts the network and returns when the observer has read the last epoch back.
func (r *runner) play(ctx context.Context) error {
	population := r.Scenario.Populate()
	if err := r.startNetwork(ctx, population); err != nil {
		return err
	}
	observer, err := process.Start(r.spec("observer", append(r.ObserverArgs(), "--until-stdin-closes"), 0))
	if err != nil {
		return err
	}
	defer observer.Kill()
	if err := observer.Ready(ctx); err != nil {
		return fmt.Errorf("the observer: %w", err)
	}
	go func() {
		if err := cmp.Or(r.playFaults(ctx, population), r.checkMajority()); err != nil {
			r.fail(err)
		}
		observer.CloseInput()
	}()
	if r.Scenario.UpgradeFrom != "" {
		go func() {
			if err := r.rollOut(ctx); err != nil {
				r.fail(err)
			}
		}()
	} else if err := r.Release(ctx, r.client); err != nil {
		return err
	}
	if err := r.StartCustomers(ctx, r.client); err != nil {
		return err
	}
	// Keepers with a bucket prune openings, so the earlier epochs cannot wait for the end.
	var pruned uint64
	if r.Scenario.Bucket {
		pruned = r.Scenario.Epochs - min(r.Scenario.Epochs, scenario.BucketKeepsEpochs)
	}
	exported := make(chan error, 1)
	go func() { exported <- r.exportAsTheySettle(ctx, pruned) }()
	if err := r.OrderChanges(ctx, r.client, r.monitor, r.sayOrdered); err != nil {
		return err
	}
	if err := observer.Wait(ctx); err != nil {
		return fmt.Errorf("the observer: %w", err)
	}
	err = <-exported
	for epoch := pruned + 1; epoch <= r.Scenario.Epochs && err == nil; epoch++ {
		err = r.export(ctx, epoch)
	}
	return err
}

func (r *runner) playFaults(ctx context.Context, population *scenario.Population) error {
	player := fault.Player{
		Scenario: r.Scenario, Keepers: r.keepers, Relays: r.relays, Hosts: r.hosts[:population.Targets()],
		Crowds: r.hosts[population.Targets():], Bucket: r.bucket, Monitor: r.monitor, Say: r.say,
		Remove: r.Remover(r.client),
	}
	return player.Record(ctx, r.Folder.History(), r.Network)
}

func (r *runner) sayOrdered(c scenario.Change) {
	if c.Kind != "" {
		r.say("ordered the puzzle %s from epoch %d", c.Kind, c.Epoch)
	}
	r.say("ordered a cost of %d from epoch %d", c.Cost, c.Epoch)
}

func (r *runner) startNetwork(ctx context.Context, population *scenario.Population) error {
	r.say("starting %d keepers, and %d hosts in %d processes", len(r.Network.GetKeepers()), population.Len(), population.Processes())
	if err := os.MkdirAll(r.Folder.Logs(), 0o700); err != nil {
		return err
	}
	if err := r.startBucket(ctx); err != nil {
		return err
	}
	for _, k := range r.Network.GetKeepers() {
		args, err := r.profiled(fmt.Sprint("keeper ", k.GetId()), r.KeeperArgs(k.GetId()))
		if err != nil {
			return err
		}
		if err := r.startKeeper(ctx, k.GetId(), args); err != nil {
			return err
		}
	}
	if err := r.awaitKeepers(ctx); err != nil {
		return err
	}
	for _, keeper := range r.keepers {
		if err := r.startCheckers(ctx, keeper); err != nil {
			return err
		}
	}
	for _, relay := range r.Network.GetRelays().GetRelays() {
		args, err := r.profiled(fmt.Sprint("relay ", relay.GetId()), r.RelayArgs(relay.GetId()))
		if err != nil {
			return err
		}
		if err := r.startRelay(ctx, relay.GetId(), args); err != nil {
			return err
		}
	}
	nice := hostNice
	if r.EqualPriority {
		nice = 0
	}
	r.weightShares = population.WeightShares()
	return r.startHosts(ctx, population.Processes(), nice, r.swarmArgs)
}

// swarmArgs gives a profiler to the first swarm only, as there may be one for each host.
func (r *runner) swarmArgs(swarm int) ([]string, error) {
	if swarm > 0 {
		return r.SwarmArgs(swarm), nil
	}
	return r.profiled("swarm 0", r.SwarmArgs(swarm))
}

// profiled returns a server's arguments, with a port for its profiler if the run wants that.
func (r *runner) profiled(name string, args []string) ([]string, error) {
	if !r.Profile {
		return args, nil
	}
	var address string
	if err := r.ports.reserve(&address); err != nil {
		return nil, err
	}
	r.say("%s serves profiles at http://%s/debug/pprof/", name, address)
	return append(args, "--pprof", address), nil
}

// awaitKeepers waits until every keeper that no fault holds down has a leader and has caught up.
func (r *runner) awaitKeepers(ctx context.Context) error {
	return r.monitor.Await(ctx, func(view monitor.View) bool {
		for _, m := range r.keepers {
			if m.Running() && !view.Ready(m.Keeper) {
				return false
			}
		}
		return true
	})
}

func (r *runner) exportAsTheySettle(ctx context.Context, last uint64) error {
	for epoch := uint64(1); epoch <= last; epoch++ {
		if err := r.monitor.Await(ctx, func(view monitor.View) bool { return view.Open.GetNumber() > epoch }); err != nil {
			return err
		}
		if err := r.export(ctx, epoch); err != nil {
			return err
		}
	}
	return nil
}

func (r *runner) export(ctx context.Context, epoch uint64) error {
	if r.Dir == "" {
		return nil
	}
	out := r.Folder.Export(epoch)
	if err := os.MkdirAll(filepath.Dir(out), 0o700); err != nil {
		return err
	}
	p, err := process.Start(r.spec("export", []string{"export", "--network", r.Layout.Network(), "--epoch", strconv.FormatUint(epoch, 10), "--out", out}, 0))
	if err == nil {
		err = p.Wait(ctx)
		p.Kill()
	}
	if err != nil {
		return fmt.Errorf("export epoch %d: %w", epoch, err)
	}
	return nil
}

func (r *runner) linger(ctx context.Context) error {
	result, err := report.FromFolder(string(r.Folder))
	if err != nil {
		return err
	}
	if err := r.Prolong(ctx, r.client); err != nil {
		return err
	}
	if err := r.Linger(result, r.Stage); err != nil {
		return err
	}
	<-ctx.Done()
	return context.Cause(ctx)
}
