package run

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/lab/testnet/fault"
	"kestrelgrid.example/assay/internal/lab/testnet/process"
	"kestrelgrid.example/assay/internal/lab/testnet/proxy"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/lab/testnet/skew"
	"kestrelgrid.example/assay/internal/lab/testnet/stage"
	"kestrelgrid.example/assay/internal/lab/testnet/stall"
	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
	"kestrelgrid.example/assay/internal/support/headroom"
)

const (
	// hostNice stands in for keepers having machines of their own: thousands
	// of busy hosts must not starve the heartbeats of five keepers.
	hostNice = 10
	// stopGrace is how long processes get to end by themselves.
	stopGrace = 20 * time.Second
)

// cluster is the keepers and host processes of a run, and the links between them.
type cluster struct {
	*stage.Stage
	binary        string
	keeperCommand []string
	fail          func(error) // ends the run

	keepers, relays, hosts []*fault.Member
	relayAddresses         []string
	pipes                  closers
	// binaries has the path of each node's program, by its name.
	binaries sync.Map
	// bucket is nil unless the scenario has one. bucketArgs give it to a keeper.
	bucket     *buckettest.Server
	bucketArgs []string
	// weightShares has each host process's part of the weight.
	weightShares []float64
}

func (c *cluster) spec(name string, args []string, nice int) process.Spec {
	return process.Spec{Binary: c.binary, Args: args, Log: filepath.Join(c.Folder.Logs(), name+".log"), Nice: nice}
}

func (c *cluster) startKeeper(ctx context.Context, id uint64, args []string) error {
	m := &fault.Member{Keeper: id, Data: c.Layout.Data(id)}
	if err := c.start(ctx, m, pki.KeeperName(id), slices.Concat(args, c.bucketArgs), 0); err != nil {
		return err
	}
	c.keepers = append(c.keepers, m)
	return nil
}

// startRelay starts a relay, and waits until it serves.
func (c *cluster) startRelay(ctx context.Context, id uint64, args []string) error {
	spec := c.spec(pki.RelayName(id), args, 0)
	parts := &stall.Switch{Dir: c.Folder.Join("stalls", pki.RelayName(id))}
	if c.Scenario.Strikes(false, scenario.Action.Meddles) {
		spec.Args = append(spec.Args, "--stall-dir", parts.Dir)
	}
	spec.Env = shareOfCores(1 / float64(c.Scenario.Relays))
	node, err := c.startNode(pki.RelayName(id), spec)
	if err != nil {
		return err
	}
	c.relays = append(c.relays, &fault.Member{Node: node, Parts: parts})
	return node.Ready(ctx)
}

// startCheckers starts a keeper's checkers, and waits until they serve.
func (c *cluster) startCheckers(ctx context.Context, keeper *fault.Member) error {
	for i := range c.Scenario.Checkers {
		name := stage.CheckerName(keeper.Keeper, i+1)
		spec, parts := c.spec(name, c.CheckerArgs(keeper.Keeper), hostNice), &stall.Switch{Dir: c.Folder.Join("stalls", name)}
		if c.Scenario.CheckersMisbehave() {
			spec.Args = append(spec.Args, "--stall-dir", parts.Dir)
		}
		spec.Env = shareOfCores(1 / float64(c.Scenario.Keepers*c.Scenario.Checkers))
		node, err := c.startNode(name, spec)
		if err != nil {
			return err
		}
		keeper.Checkers = append(keeper.Checkers, &fault.Member{Node: node, Parts: parts})
		if err := node.Ready(ctx); err != nil {
			return err
		}
	}
	return nil
}

// startHosts starts n host processes, a few at a time, and waits until all are ready.
func (c *cluster) startHosts(ctx context.Context, n, nice int, argsOf func(swarm int) ([]string, error)) error {
	var group errgroup.Group
	group.SetLimit(4 * runtime.GOMAXPROCS(0))
	for i := 0; i < n && ctx.Err() == nil; i++ {
		args, err := argsOf(i)
		if err != nil {
			return err
		}
		m := new(fault.Member)
		if err := c.start(ctx, m, fmt.Sprintf("swarm-%d", i), args, nice); err != nil {
			return err
		}
		c.hosts = append(c.hosts, m)
		group.Go(func() error { return m.Ready(ctx) })
	}
	return group.Wait()
}

// start starts a member, with only those handles for faults that the scenario needs.
func (c *cluster) start(ctx context.Context, m *fault.Member, name string, args []string, nice int) (err error) {
	s, isHost := c.Scenario, m.Keeper == 0
	spec := c.spec(name, args, nice)
	if !isHost && s.Strikes(isHost, scenario.Skew.Is) {
		m.Clock = &skew.File{Path: c.Folder.Join(name + ".clock")}
		spec.Args = append(spec.Args, "--clock-offset-file", m.Clock.Path)
	}
	if s.Strikes(isHost, scenario.Action.Hangs) {
		m.Parts = &stall.Switch{Dir: c.Folder.Join("stalls", name)}
		spec.Args = append(spec.Args, "--stall-dir", m.Parts.Dir)
	}
	routes, err := c.route(ctx, m)
	if err != nil {
		return err
	}
	spec.Args = append(spec.Args, routes...)
	if s.Strikes(isHost, scenario.Action.OnLog) {
		if m.Log, err = process.NewLogPipe(spec.Log); err != nil {
			return err
		}
		c.pipes = append(c.pipes, m.Log)
		// At a swarm's usual level, hosts that are well would never write to the pipe.
		spec.Pipe, spec.Args = m.Log, append(spec.Args, "--log-level", "info")
	}
	if !isHost && len(c.keeperCommand) > 0 {
		spec.Binary, spec.Args = c.keeperCommand[0], slices.Concat(c.keeperCommand[1:], spec.Args)
	}
	if !isHost {
		spec.Env = shareOfCores(1 / float64(s.Keepers))
	} else if s.Swarms > 0 {
		// Hosts work and check in proportion to their weight, and a verdict waits for the swarm that ends last.
		share := max(1/float64(s.Swarms), c.weightShares[len(c.hosts)])
		spec.Env = append(shareOfCores(share), shareOfMemory(s.Swarms))
	}
	m.Node, err = c.startNode(name, spec)
	return err
}

// startNode starts a node, each time on the program that it then has.
func (c *cluster) startNode(name string, spec process.Spec) (*process.Node, error) {
	c.binaries.Store(name, cmp.Or(c.Scenario.UpgradeFrom, spec.Binary))
	return process.LaunchNode(name, func() (process.Program, error) {
		binary, _ := c.binaries.Load(name)
		spec.Binary = binary.(string)
		return process.Start(spec)
	}, c.fail)
}

// shareOfCores gives one of several like processes twice its share of the machine.
// If each took it all for its own, their idle threads would spin against each other.
func shareOfCores(share float64) (env []string) {
	cores := runtime.GOMAXPROCS(0)
	return []string{fmt.Sprint("GOMAXPROCS=", min(max(int(math.Round(2*share*float64(cores))), 2), cores))}
}

// shareOfMemory has swarms collect their garbage sooner, before they take half of the machine's memory between them.
func shareOfMemory(swarms int) (env string) {
	return fmt.Sprint("GOMEMLIMIT=", headroom.DefaultLimit()/3*2/int64(swarms)) // that limit is three quarters
}

// route gives a member a proxied link to each other keeper, and a host one to each relay, if a fault or a
// lasting condition needs one, and returns the arguments that make it dial them.
func (c *cluster) route(ctx context.Context, m *fault.Member) (args []string, err error) {
	s, isHost := c.Scenario, m.Keeper == 0
	delay, loss := s.Network.OnLinks(isHost)
	lasting := proxy.Condition{Delay: delay, Loss: loss}
	if !s.NeedsLinks(isHost) {
		return nil, nil
	}
	m.Links = map[uint64]*proxy.Link{}
	for _, k := range c.Network.GetKeepers() {
		if k.GetId() == m.Keeper {
			continue
		}
		target, flag := k.GetPeerAddress(), fmt.Sprint("--peer=", k.GetId())
		if isHost {
			target, flag = k.GetAddress(), "--route="+k.GetAddress()
		}
		link, address, err := c.link(ctx, target, lasting)
		if err != nil {
			return nil, err
		}
		m.Links[k.GetId()], args = link, append(args, flag+"="+address)
	}
	if !isHost {
		return args, nil
	}
	for _, target := range c.relayAddresses {
		link, address, err := c.link(ctx, target, lasting)
		if err != nil {
			return nil, err
		}
		m.RelayLinks, args = append(m.RelayLinks, link), append(args, "--route="+target+"="+address)
	}
	return args, nil
}

// link starts a proxy to a target, and returns the address at which it listens.
func (c *cluster) link(ctx context.Context, target string, lasting proxy.Condition) (*proxy.Link, string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, "", err
	}
	link := new(proxy.Link)
	link.Impose(lasting)
	go func() { c.fail(link.Serve(ctx, listener, target)) }()
	return link, listener.Addr().String(), nil
}

// stop ends the members together, by force once ctx ends, and returns their highest peak of memory and total CPU time.
func stop(ctx context.Context, members []*fault.Member) (all process.Usage) {
	ctx, cancel := context.WithTimeout(ctx, stopGrace)
	defer cancel()
	usages := make([]process.Usage, len(members))
	var wg sync.WaitGroup
	for i, m := range members {
		wg.Go(func() { usages[i] = m.Stop(ctx) })
	}
	wg.Wait()
	for _, usage := range usages {
		all = all.Plus(usage)
	}
	return all
}
