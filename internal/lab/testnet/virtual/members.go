package virtual

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/checkers"
	"kestrelgrid.example/assay/internal/lab/testnet/fault"
	"kestrelgrid.example/assay/internal/lab/testnet/meddle"
	"kestrelgrid.example/assay/internal/lab/testnet/monitor"
	"kestrelgrid.example/assay/internal/lab/testnet/process"
	"kestrelgrid.example/assay/internal/lab/testnet/proxy"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/lab/testnet/skew"
	"kestrelgrid.example/assay/internal/lab/testnet/stage"
	"kestrelgrid.example/assay/internal/lab/testnet/stall"
	"kestrelgrid.example/assay/internal/lab/testnet/swarm"
	"kestrelgrid.example/assay/internal/relay"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/dial"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// startMembers starts keepers, relays and hosts, each once those before it serve.
func (w *world) startMembers(status *monitor.Monitor, population *scenario.Population) error {
	for _, k := range w.Network.GetKeepers() {
		if err := w.startKeeper(k); err != nil {
			return err
		}
	}
	allReady := func(view monitor.View) bool {
		return !slices.ContainsFunc(w.keepers, func(m *fault.Member) bool { return !view.Ready(m.Keeper) })
	}
	if err := status.Await(w.ctx, allReady); err != nil {
		return err
	}
	for _, k := range w.keepers {
		if err := w.startCheckers(k); err != nil {
			return err
		}
	}
	for _, r := range w.Network.GetRelays().GetRelays() {
		if err := w.startRelay(r); err != nil {
			return err
		}
	}
	for i := range population.Processes() {
		if err := w.startSwarm(i); err != nil {
			return err
		}
	}
	return nil
}

// launch runs main as a member's program, and again at each restart, with a log in the run's folder.
func (w *world) launch(m *fault.Member, name string, main func(*program, *slog.Logger) error) (err error) {
	var last *program
	start := func() (process.Program, error) {
		log, err := os.OpenFile(filepath.Join(w.Folder.Logs(), name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return nil, err
		}
		before := last
		last = newProgram(w.ctx)
		go last.run(func(p *program) error {
			defer log.Close()
			if before != nil {
				<-before.ended
			}
			return main(p, slog.New(slog.NewTextHandler(log, nil)))
		})
		return last, nil
	}
	if m.Node, err = process.LaunchNode(name, start, w.fail); err != nil {
		return err
	}
	return m.Ready(w.ctx)
}

// dialer connects a program over the links that are given by address, and over perfect ones to the rest.
func (w *world) dialer(p *program, links map[string]*proxy.Link) dial.Func {
	return func(_ context.Context, _, address string) (net.Conn, error) {
		return w.dial(p, cmp.Or(links[address], new(proxy.Link)), address)
	}
}

func (w *world) newLink(m *fault.Member) *proxy.Link {
	delay, loss := w.Scenario.Network.OnLinks(m.Keeper == 0)
	link := new(proxy.Link)
	link.Impose(proxy.Condition{Delay: delay, Loss: loss})
	return link
}

func (w *world) startKeeper(listed *pb.Keeper) error {
	id, name := listed.GetId(), pki.KeeperName(listed.GetId())
	m := &fault.Member{
		Keeper: id, Links: map[uint64]*proxy.Link{},
		Clock: &skew.File{Path: w.Folder.Join(name + ".clock")}, Parts: &stall.Switch{Dir: w.Folder.Join("stalls", name)},
	}
	links := map[string]*proxy.Link{}
	for _, k := range w.Network.GetKeepers() {
		link := w.newLink(m)
		m.Links[k.GetId()], links[k.GetPeerAddress()] = link, link
	}
	data := memdisk.New()
	genesis, err := setup.LoadGenesis(w.Layout.Genesis(), w.Network)
	if err = cmp.Or(err, w.found(data, id)); err != nil {
		return err
	}
	err = w.launch(m, name, func(p *program, log *slog.Logger) error {
		config := keeper.Config{
			Network: w.Network, Genesis: genesis, Keys: w.Layout.Keys(id), Data: data,
			KeepOpenings: w.Scenario.Epochs, Connect: w.dialer(p, links), Logger: log,
		}
		if unit := w.Scenario.UnitTime; unit > 0 {
			config.Cores, config.Memory, config.Modules = keeperCores, keeperMemory, newMachine(keeperCores, unit, id)
		}
		if w.Scenario.Strikes(false, scenario.Skew.Is) {
			config.Clock = skew.Clock(p.life, m.Clock.Path)
		}
		if w.Scenario.Strikes(false, scenario.Action.Hangs) {
			config = stall.Keeper(p.life, m.Parts.Dir, config)
		}
		k, err := keeper.Open(config)
		if err != nil {
			return err
		}
		p.sayReady()
		return k.Run(p.life, w.listen(p, listed.GetAddress()), w.listen(p, listed.GetPeerAddress()))
	})
	w.keepers = append(w.keepers, m)
	return err
}

// found makes an empty disk that of a founding keeper.
func (w *world) found(data *memdisk.Disk, id uint64) error {
	genesis, err := setup.LoadGenesis(w.Layout.Genesis(), w.Network)
	if err != nil {
		return err
	}
	opened, err := setup.OpenData(data, w.Network, id)
	if err != nil {
		return err
	}
	return errors.Join(setup.BootstrapLog(opened.Log, genesis), opened.Log.Close())
}

// A checker has so many cores and bytes, and its link to its keeper this delay each way.
const checkerCores, checkerMemory, checkerDelay = 8, 8 << 30, 5 * time.Millisecond

func (w *world) startCheckers(keeper *fault.Member) error {
	if w.Scenario.Checkers == 0 {
		return nil
	}
	key, err := keys.LoadChecker(w.CheckerKey(keeper.Keeper))
	for i := 0; i < w.Scenario.Checkers && err == nil; i++ {
		name, link := stage.CheckerName(keeper.Keeper, i+1), new(proxy.Link)
		link.Impose(proxy.Condition{Delay: checkerDelay})
		m := &fault.Member{Parts: new(stall.Switch)}
		if w.Scenario.CheckersMisbehave() {
			m.Parts.Dir = w.Folder.Join("stalls", name)
		}
		keeper.Checkers = append(keeper.Checkers, m)
		err = w.launch(m, name, func(p *program, log *slog.Logger) error {
			config := checkers.Config{
				Key: key, Cores: checkerCores, Memory: checkerMemory, Compute: stall.Checker(m.Parts.Dir), OnServing: sync.OnceFunc(p.sayReady),
				Dial: w.dialer(p, map[string]*proxy.Link{key.GetKeeper().GetPeerAddress(): link}), Logger: log,
			}
			if unit := w.Scenario.UnitTime; unit > 0 {
				config.Modules = newMachine(checkerCores, unit, keeper.Keeper)
			}
			return checkers.Run(p.life, config)
		})
	}
	return err
}

func (w *world) startRelay(listed *pb.Relay) error {
	name, keys := pki.RelayName(listed.GetId()), w.Layout.Relay(listed.GetId())
	m := &fault.Member{Parts: new(stall.Switch)}
	if w.Scenario.Strikes(false, scenario.Action.Meddles) {
		m.Parts.Dir = w.Folder.Join("stalls", name)
	}
	w.relays = append(w.relays, m)
	return w.launch(m, name, func(p *program, log *slog.Logger) error {
		r, err := relay.Open(relay.Config{Network: w.Network, Keys: keys, Dial: w.dialer(p, nil), Logger: log})
		if err != nil {
			return err
		}
		listener, err := meddle.Listener(p.life, m.Parts.Dir, keys, w.listen(p, listed.GetAddress()))
		if err != nil {
			return err
		}
		go func() {
			select {
			case <-r.Serving():
				p.sayReady()
			case <-p.life.Done():
			}
		}()
		return r.Run(p.life, listener)
	})
}

func (w *world) startSwarm(index int) error {
	m, links := &fault.Member{Links: map[uint64]*proxy.Link{}}, map[string]*proxy.Link{}
	for _, k := range w.Network.GetKeepers() {
		link := w.newLink(m)
		m.Links[k.GetId()], links[k.GetAddress()] = link, link
	}
	for _, r := range w.Network.GetRelays().GetRelays() {
		link := w.newLink(m)
		m.RelayLinks, links[r.GetAddress()] = append(m.RelayLinks, link), link
	}
	w.hosts = append(w.hosts, m)
	return w.launch(m, fmt.Sprint("swarm-", index), func(p *program, log *slog.Logger) error {
		config := swarm.Config{
			Scenario: w.Scenario, Network: w.Network, Process: index, History: w.Folder.History(), Dial: w.dialer(p, links), Ready: p.sayReady, Log: log,
		}
		if w.Scenario.UnitTime > 0 && w.Scenario.SteadyWork {
			config.Machine = w.machineOf
		}
		return swarm.Run(p.life, config)
	})
}
