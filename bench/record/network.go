package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/testnet/monitor"
	"kestrelgrid.example/assay/internal/lab/testnet/process"
	"kestrelgrid.example/assay/internal/lab/testnet/proxy"
	"kestrelgrid.example/assay/internal/lab/testnet/run"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/lab/testnet/stage"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// relays is how many the benchmark poses as. A keeper shares its cores and its queue by relay.
const relays = 12

type network struct {
	*stage.Stage
	ids        []uint64
	population *scenario.Population
	processes  map[uint64]*process.Process
	client     *client.Client
	monitor    *monitor.Monitor
	epoch      *pb.Epoch
	profiler   string
}

func siteOf(keeper uint64) uint64 { return (keeper - 1) % sites }

func freeAddress() string {
	address, _, err := run.ReservePort() // it stays reserved until the end
	check(err)
	return address
}

func found(dir string, hosts int) *network {
	const format = "keepers = %d\nsites = %d\nrelays = %d\nswarms = 1\npuzzle = { cost = 1 }\nhosts = { count = %d, mean_score = 4096 }"
	s := must(scenario.Parse(fmt.Appendf(nil, format, *keepers, sites, relays, hosts), dir))
	if *earlierRules {
		s.UpgradeFrom, s.Sites = flag.Arg(0), 0
	}
	n := &network{population: s.Populate(), processes: map[uint64]*process.Process{}}
	var addresses []setup.Addresses
	for id := range uint64(*keepers) {
		n.ids, addresses = append(n.ids, id+1), append(addresses, setup.Addresses{API: freeAddress(), Peer: freeAddress()})
	}
	var relayAddresses []string
	for range relays {
		relayAddresses = append(relayAddresses, freeAddress())
	}
	n.Stage = must(stage.Prepare(filepath.Join(dir, "network"), s, addresses, relayAddresses...))
	return n
}

// routes returns the arguments that make a keeper dial those of other sites through a delay.
func (n *network) routes(ctx context.Context, from uint64) (args []string) {
	for _, to := range n.Network.GetKeepers() {
		if siteOf(to.GetId()) != siteOf(from) {
			link, listener := new(proxy.Link), must(net.Listen("tcp", "127.0.0.1:0"))
			link.Impose(proxy.Condition{Delay: *oneWay})
			go func() { _ = link.Serve(ctx, listener, to.GetPeerAddress()) }() // it ends with ctx
			args = append(args, fmt.Sprintf("--peer=%d=%s", to.GetId(), listener.Addr()))
		}
	}
	return args
}

// start returns once epoch 1 is in its work phase.
func (n *network) start(ctx context.Context, program string) {
	var common []string
	for _, id := range n.ids {
		if *cometBFT {
			common = append(common, fmt.Sprintf("--side=%d=%s", id, freeAddress()))
		}
	}
	cores := fmt.Sprint("GOMAXPROCS=", max(2*runtime.GOMAXPROCS(0) / *keepers, 2)) // as assay run shares them
	for _, id := range n.ids {
		args := slices.Concat(n.KeeperArgs(id), n.routes(ctx, id), common)
		if id == 1 && *profile != "" {
			n.profiler = freeAddress()
			args = append(args, "--pprof", n.profiler)
		}
		spec := process.Spec{Binary: program, Args: args, Env: []string{cores}, Log: n.Folder.Join(fmt.Sprintf("keeper-%d.log", id))}
		n.processes[id] = must(process.Start(spec))
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	n.client = must(client.New(n.Network, client.Options{Direct: true, Patience: time.Minute}))
	n.monitor = monitor.Start(context.WithoutCancel(ctx), n.client)
	check(n.monitor.Await(ctx, func(v monitor.View) bool {
		return !slices.ContainsFunc(n.ids, func(id uint64) bool { return !v.Ready(id) })
	}))
	check(n.Release(ctx, n.client))
	check(n.monitor.Await(ctx, func(v monitor.View) bool { return v.Open.GetPhase() == pb.Phase_PHASE_WORK }))
	time.Sleep(2 * time.Second)
	n.epoch = n.monitor.View().Open
}

// leader is keeper 1 if none says that it leads.
func (n *network) leader() uint64 { return max(n.monitor.View().Leader(), 1) }

// farKeeper returns one of some keepers that is not in the leader's site.
func (n *network) farKeeper(among []uint64) uint64 {
	return among[slices.IndexFunc(among, func(id uint64) bool { return siteOf(id) != siteOf(n.leader()) })]
}

func (n *network) freeze(site uint64) {
	for id, p := range n.processes {
		if siteOf(id) == site {
			check(p.Pause())
		}
	}
}

// cpu adds up the processor time of this program's children, which are the keepers.
func (n *network) cpu() (total time.Duration) {
	for _, p := range must(procfs.AllProcs()) {
		if stat, err := p.Stat(); err == nil && stat.PPID == os.Getpid() {
			total += time.Duration(stat.CPUTime() * float64(time.Second))
		}
	}
	return total
}

func (n *network) saveProfile() {
	response, err := http.Get("http://" + n.profiler + "/debug/pprof/profile?seconds=2")
	check(err)
	defer response.Body.Close()
	check(os.WriteFile(*profile, must(io.ReadAll(response.Body)), 0o600))
}

// kill also shows how the keepers' leader changed, and what they warned of.
func (n *network) kill() {
	for _, p := range n.processes {
		p.Kill()
	}
	text, _ := os.ReadFile(n.Folder.Join(fmt.Sprintf("keeper-%d.log", n.ids[len(n.ids)-1])))
	for line := range strings.Lines(string(text)) {
		if strings.Contains(line, "leader") || strings.Contains(line, "lagging") || strings.Contains(line, "ERROR") {
			fmt.Fprintf(os.Stderr, "%.160s\n", strings.TrimSpace(line))
		}
	}
}
