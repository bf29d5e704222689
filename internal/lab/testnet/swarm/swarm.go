// Package swarm runs one process's share of a scenario's hosts, and records
// their history.
//
// Every host is the real one, with its own key, watch, draw, checks and
// ballots, and by default its own connections. They share the cores.
package swarm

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

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/testnet/behaviour"
	"kestrelgrid.example/assay/internal/lab/testnet/proxy"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/lab/testnet/stall"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/dial"
	"kestrelgrid.example/assay/internal/support/headroom"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle/runner"
)

// garbagePerHost is how much more garbage may gather between two collections. It lets a swarm
// get through the burst after a seal with none, as a lone host does. GOMEMLIMIT bounds it.
const garbagePerHost = 256 << 10

// burstPerHost is what a host allocates in that burst.
const burstPerHost = 144 << 10

// Config describes a swarm.
type Config struct {
	Scenario *scenario.Scenario
	Network  *pb.Network
	// Process says which of the scenario's host processes this is, from 0.
	Process int
	// History is the folder to write to.
	History string
	// Data, if set, is where a host that has the process to itself keeps its
	// work. Hosts that share a process work again after a restart, since
	// thousands of them would share one disk too.
	Data string
	// Cores is how many the hosts share for work and checks; all if 0.
	Cores int
	// Machine, if set, gives each host cores of its own. Their speed then takes the place of a steady rate.
	Machine func(scenario.Host) *host.Pool
	// Routes maps a keeper's address to the one to dial in its place.
	Routes map[string]string
	// Dial opens the connections; a net.Dialer does if it is nil.
	Dial dial.Func
	// StallDir, if set, is the folder whose files stall the hosts' disks and their following of the record.
	StallDir string
	// WorkFromArrival has steady hosts count their work from when the challenge reached their sockets. See hearing.
	WorkFromArrival bool
	// Ready, if set, is called once every host has been set up, and those with a runner or steady work on a module have had their trials.
	Ready func()
	Log   *slog.Logger
}

type swarm struct {
	Config
	record   *recorder
	director *behaviour.Director
	pool     *host.Pool
	seals    *host.Seals
	// epochsOut are those in which faults may stop this process or cut it off.
	epochsOut []uint64
	// resolved maps an address to where a dial of it ended. Go's resolver has one lock for
	// the process, behind which thousands of hosts that dial by name would wait for minutes.
	resolved sync.Map
	// preparing are the hosts that would lose pay to a challenge before their trials.
	preparing []*host.Host
}

// Run plays the process's hosts until ctx ends.
func Run(ctx context.Context, c Config) (err error) {
	population := c.Scenario.Populate()
	if c.Process < 0 || c.Process >= population.Processes() {
		return fmt.Errorf("the scenario has host processes 0 to %d, and no process %d", population.Processes()-1, c.Process)
	}
	writer, err := history.Create(c.History, &history.Start{
		Process: fmt.Sprint("swarm-", c.Process), Network: c.Network, Epochs: c.Scenario.Epochs, Hosts: uint32(population.Len()),
	})
	if err != nil {
		return err
	}
	if c.Dial == nil {
		c.Dial = (&net.Dialer{Control: useEveryPort}).DialContext
	}
	s := &swarm{
		Config: c, record: &recorder{Writer: writer, network: protocol.NetworkID(c.Network)},
		director: behaviour.NewDirector(population), pool: host.NewPool(c.Cores), seals: host.NewSeals(c.Network),
		epochsOut: population.EpochsOut(c.Process),
	}
	defer func() { err = errors.Join(err, s.record.close()) }()

	members := population.HostsOf(c.Process)
	headroom.Reserve(len(members) * garbagePerHost)
	if !c.Scenario.SteadyWork {
		s.record.bursts = &headroom.Bursts{Bytes: func() int { return len(members) * burstPerHost }}
	}
	weighted := len(members)
	if i := slices.IndexFunc(members, func(h scenario.Host) bool { return h.Weight == 0 }); i >= 0 {
		weighted = i
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	if err := errors.Join(s.startHosts(ctx, group, members[:weighted]), s.startFakes(ctx, group, members[weighted:])); err != nil {
		cancel()
		return errors.Join(err, group.Wait())
	}
	for _, h := range s.preparing {
		h.AwaitPrepared(ctx)
	}
	if c.Ready != nil {
		c.Ready()
	}
	return group.Wait()
}

func (s *swarm) startHosts(ctx context.Context, group *errgroup.Group, members []scenario.Host) (err error) {
	steadyOnModule := s.Scenario.SteadyWork && s.Scenario.ModuleIn(1) != nil && s.Machine == nil
	var connections *client.Client
	for _, member := range members {
		ears := new(hearing)
		if s.Scenario.Network.InSwarms {
			ears.delay = member.Delay()
		}
		if connections == nil || s.Scenario.OwnConnections {
			if connections, err = s.connect(ctx, member.Delay(), s.listenWith(ears)); err != nil {
				return err
			}
		}
		// Each call locks the context that it comes from, so no two hosts share one.
		life, end := context.WithCancel(ctx)
		context.AfterFunc(ctx, end)
		player := s.newPlayer(life, member, connections)
		script := s.director.Script(player)
		config := host.Config{
			Network: s.record.network, Key: player.Signer.Key, API: script.API, Pool: s.pool, Seals: s.seals,
			MaxLoss: s.maxLoss(), Class: new(member.WantedClass()), Log: s.Log.With("host", member.Name),
			Plan: func(epoch uint64) host.Plan {
				plan := script.Plan(epoch)
				plan.Counters = s.record.counters(epoch)
				if s.Machine != nil {
					plan.Rate = 0
				}
				return plan
			},
		}
		if s.Machine != nil {
			config.Pool = s.Machine(member)
		}
		if s.WorkFromArrival {
			config = ears.attendTo(config)
		}
		if config.Runner, err = runnerOf(member, len(members)); err != nil {
			return err
		}
		if s.Data != "" && len(members) == 1 {
			if config.Dir, err = disk.OS(filepath.Join(s.Data, fmt.Sprint("host-", member.Index+1))); err != nil {
				return err
			}
		}
		config = stall.Host(ctx, s.StallDir, config)
		h := host.New(config)
		group.Go(func() error { return h.Run(ctx) })
		if len(config.Runner.Command) > 0 || steadyOnModule {
			s.preparing = append(s.preparing, h)
		}
		if script.Beside != nil {
			group.Go(func() error { script.Beside(ctx); return nil })
		}
	}
	return nil
}

// listenWith returns what takes each of a host's connections.
func (s *swarm) listenWith(ears *hearing) func(net.Conn) net.Conn {
	if !s.WorkFromArrival {
		return s.record.connected
	}
	return func(conn net.Conn) net.Conn { return s.record.connected(ears.add(conn)) }
}

// runnerOf returns a host's runner, if it has one. The swarm's hosts share a copy for each core, or for each host if they are fewer.
func runnerOf(member scenario.Host, hosts int) (runner.Config, error) {
	program, err := os.Executable()
	return runner.Config{Command: member.RunnerCommand(program), Copies: hosts}, err
}

// startFakes gives fakes connections apart from the other hosts', as an attacker's would be.
func (s *swarm) startFakes(ctx context.Context, group *errgroup.Group, members []scenario.Host) error {
	if len(members) == 0 {
		return nil
	}
	connections, err := s.connect(ctx, members[0].Delay(), func(conn net.Conn) net.Conn { return conn })
	if err != nil {
		return err
	}
	players := make([]behaviour.Player, len(members))
	for i, member := range members {
		players[i] = s.newPlayer(ctx, member, connections)
	}
	crowd, err := behaviour.NewCrowd(connections, players)
	if err != nil {
		return err
	}
	group.Go(func() error { crowd.Run(ctx); return nil })
	return nil
}

// newPlayer gives a host its key and its client, and enters it in the history.
func (s *swarm) newPlayer(ctx context.Context, member scenario.Host, connections *client.Client) behaviour.Player {
	signer := protocol.Signer{Network: s.record.network, Key: member.Key()}
	role := &history.Role{Key: signer.Public(), Name: member.Name, EpochsWithoutClass: member.EpochsWithoutClass()}
	if member.Weight > 0 {
		role.Funds, role.Scores, role.EpochsOut = new(member.Funds()), member.Scores(), s.epochsOut
	}
	if delays := s.Scenario.Network; s.Scenario.SteadyWork {
		role.Steady = &history.SteadyWork{HostDelayUs: member.Delay().Microseconds(), KeeperDelayUs: delays.KeeperDelay.Microseconds()}
	}
	if g := member.Group; g != nil {
		role.Behaviour, role.Epochs, role.Factor = string(g.Behaviour), g.Epochs, g.Factor
	}
	s.record.Write(&history.Event{Host: uint32(member.Index), Kind: &history.Event_Role{Role: role}})
	options := client.Options{Spread: role.GetKey()}
	if member.Index < loggedHosts {
		options.Observe = (&answerLog{record: s.record.Writer, host: uint32(member.Index)}).observe
	}
	own := connections.Share(options)
	recorded := &recordedClient{API: own, record: s.record, host: uint32(member.Index)}
	if member.Weight > 0 {
		recorded.API = history.NewWitness(ctx, own, signer, s.record.Writer) // guard: host-session
	}
	return behaviour.Player{Host: member, Signer: signer, Line: recorded}
}

// connect returns a client that follows the routes, and passes each connection that it makes through accepted.
func (s *swarm) connect(life context.Context, delay time.Duration, accepted func(net.Conn) net.Conn) (*client.Client, error) {
	routed := func(ctx context.Context, network, address string) (net.Conn, error) {
		target := cmp.Or(s.Routes[address], address)
		if resolved, found := s.resolved.Load(address); found {
			target = resolved.(string)
		}
		conn, err := s.Dial(ctx, network, target)
		if err != nil {
			return nil, err
		}
		s.resolved.Store(address, conn.RemoteAddr().String())
		return accepted(conn), nil
	}
	conditions := s.Scenario.Network
	if !conditions.InSwarms {
		return client.New(s.Network, client.Options{Dial: routed})
	}
	link := new(proxy.Link)
	link.Impose(proxy.Condition{Delay: delay, Loss: conditions.Loss})
	overLink := func(_ context.Context, network, address string) (net.Conn, error) {
		return link.Dial(life, func() (net.Conn, error) { return routed(life, network, address) }), nil
	}
	return client.New(s.Network, client.Options{Dial: overLink})
}

// maxLoss lets the scenario say who claims, whether or not its own fee, pool or classes make that pay. With none of those, hosts keep their default.
func (s *swarm) maxLoss() *uint64 {
	if s.Scenario.Rules.RewardPool > 0 || len(s.Scenario.Classes) > 0 {
		return new(uint64(protocol.MaxFixedAmount))
	}
	return s.Scenario.Rules.Fee
}
