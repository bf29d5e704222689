// Package virtual plays a scenario with the real keepers, relays, client and hosts in one process, on a network and
// disks in memory. Under testing/synctest an epoch then takes only the processor time that it needs, and no
// figure depends on the machine. Computing takes no time there, but for a scenario's UnitTime, so it shows little of overload.
package virtual

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/testnet/fault"
	"kestrelgrid.example/assay/internal/lab/testnet/monitor"
	"kestrelgrid.example/assay/internal/lab/testnet/observer"
	"kestrelgrid.example/assay/internal/lab/testnet/proxy"
	"kestrelgrid.example/assay/internal/lab/testnet/report"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/lab/testnet/stage"
	"kestrelgrid.example/assay/internal/setup"
)

// longestRun turns a stall into a failure. A scenario whose units take time gets twice as long.
const longestRun = time.Hour

// world is one run.
type world struct {
	*stage.Stage
	network
	ctx     context.Context
	fail    context.CancelCauseFunc
	log     *slog.Logger
	monitor *monitor.Monitor

	keepers, relays, hosts []*fault.Member
}

// A Procedure is something that the operator does beside the faults, once the scenario's own orders are given.
type Procedure func(context.Context, *stage.Stage, *client.Client) error

// Play plays a scenario in an empty folder, and has its history judged. Progress is told of the faults.
func Play(ctx context.Context, s *scenario.Scenario, dir string, progress io.Writer, procedures ...Procedure) (*report.Report, error) {
	if s.Bucket {
		return nil, errors.New("a bucket needs real processes")
	}
	for _, f := range s.Faults {
		if f.Action.SpoilsDisk() || f.Action.OnLog() || f.OnHosts() && f.Action != scenario.Kill && !f.Action.OnLinks() {
			return nil, fmt.Errorf("%s of %s needs real processes", f.Action, f.Target)
		}
	}
	w := &world{network: network{ports: map[string]*port{}}, log: slog.New(slog.NewTextHandler(progress, nil))}
	if err := w.prepare(s, dir); err != nil {
		return nil, err
	}
	w.ctx, w.fail = context.WithCancelCause(ctx)
	defer w.fail(nil)
	limit := longestRun
	if s.UnitTime > 0 {
		limit *= 2
	}
	defer time.AfterFunc(limit, func() { w.fail(fmt.Errorf("the run has not ended after %v", limit)) }).Stop()
	err := w.play(procedures)
	err = cmp.Or(context.Cause(w.ctx), err)
	for _, m := range slices.Concat(w.hosts, w.relays, fault.CheckersOf(w.keepers), w.keepers) {
		m.Stop(ctx)
	}
	if err != nil {
		return nil, err
	}
	r, err := report.FromFolder(dir)
	if err == nil {
		r.Accused = w.monitor.Accused()
	}
	return r, err
}

func (w *world) prepare(s *scenario.Scenario, dir string) (err error) {
	lastPort := stage.DefaultPort
	address := func() string {
		lastPort++
		return fmt.Sprint("127.0.0.1:", lastPort)
	}
	keepers, relays := make([]setup.Addresses, s.Keepers), make([]string, s.Relays)
	for i := range keepers {
		keepers[i] = setup.Addresses{API: address(), Peer: address()}
	}
	for i := range relays {
		relays[i] = address()
	}
	if w.Stage, err = stage.Prepare(dir, s, keepers, relays...); err != nil {
		return err
	}
	return os.MkdirAll(w.Folder.Logs(), 0o700)
}

// play returns when the observer has read the last epoch back.
func (w *world) play(procedures []Procedure) error {
	outsider := newProgram(w.ctx)
	connect := func(_ context.Context, _, address string) (net.Conn, error) {
		return w.dial(outsider, new(proxy.Link), address)
	}
	operator, err := client.New(w.Network, client.Options{Patience: longestRun, Direct: true, Dial: connect})
	if err != nil {
		return err
	}
	defer operator.Close()
	status, population := monitor.Start(w.ctx, operator), w.Scenario.Populate()
	w.monitor = status
	if err := w.startMembers(status, population); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(w.ctx)
	faultsOver := make(chan struct{})
	group.Go(func() error {
		return observer.Run(ctx, observer.Config{
			Scenario: w.Scenario, Client: operator.Share(client.Options{}), Dial: connect, History: w.Folder.History(), Until: faultsOver, Log: w.log,
		})
	})
	group.Go(func() error {
		defer close(faultsOver)
		player := fault.Player{
			Scenario: w.Scenario, Keepers: w.keepers, Relays: w.relays, Hosts: w.hosts[:population.Targets()], Crowds: w.hosts[population.Targets():],
			Monitor: status, Remove: w.Remover(operator), Say: func(format string, args ...any) { w.log.Info(fmt.Sprintf(format, args...)) },
		}
		return player.Record(ctx, w.Folder.History(), w.Network)
	})
	group.Go(func() error {
		if err := w.Release(ctx, operator); err != nil {
			return err
		}
		if err := w.StartCustomers(ctx, operator); err != nil {
			return err
		}
		if err := w.OrderChanges(ctx, operator, status, func(scenario.Change) {}); err != nil {
			return err
		}
		for _, procedure := range procedures {
			group.Go(func() error { return procedure(ctx, w.Stage, operator) })
		}
		return nil
	})
	return group.Wait()
}
