// Command flood plays 2,000 honest hosts twice, calm and then beside a stranger who floods
// every call of every keeper, and any relay, from loopback addresses. It fails if a host loses
// a claim or pay, if the honest p99 doubles, or if a keeper or relay passes its memory limit.
//
//	go build -o bin/ ./cmd/assay && go run ./bench/flood bin/assay
package main

import (
	"bufio"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/lab/flood"
	"kestrelgrid.example/assay/internal/wire/frames"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	hosts        = 2000
	floodedEpoch = 2
	mib          = 1 << 20
)

//go:embed scenario.toml
var scenario []byte

var (
	connections = flag.Int("connections", 16, "connections to each keeper, half of which read no answer")
	framed      = flag.Int("framed", 8, "more connections to each keeper that call in frames, half of which read no answer")
	callers     = flag.Int("callers", 32, "callers for each call on each connection")
	noisy       = flag.Int("noisy", 128, "more connections to each keeper that send frames of HTTP/2 that are no call")
	stuffed     = flag.Int("stuffed", 128, "more connections to each keeper that send bodies that nothing reads")
	addresses   = flag.Int("addresses", 1, "addresses that the stranger's connections are spread over")
	relays      = flag.Int("relays", 0, "relays, through which the hosts call, and the stranger asks for briefs and cancels")
	limitMiB    = flag.Uint64("memory", 1024, "each keeper's memory limit in MiB")
)

// outcome is what became of the second epoch.
type outcome struct {
	Honest struct{ Passed int }
	Short  int                   `json:"honest_hosts_short_of_reward"`
	Final  struct{ P99 float64 } `json:"honest_final_s"`
	// peakMiB is the most that any keeper held, and answers how many the stranger got.
	peakMiB uint64
	answers int
}

func main() {
	flag.Parse()
	var outcomes []outcome
	for _, flooded := range []bool{false, true} {
		o, err := play(flag.Arg(0), flooded)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("flooded %v: %d of %d passed, %d paid short, p99 %.3f s, largest server %d MiB, %d answers to the stranger\n",
			flooded, o.Honest.Passed, hosts, o.Short, o.Final.P99, o.peakMiB, o.answers)
		outcomes = append(outcomes, o)
	}
	calm, flooded := outcomes[0], outcomes[1]
	if flooded.Honest.Passed < hosts || flooded.Short > 0 || flooded.Final.P99 > 2*calm.Final.P99 || flooded.peakMiB > *limitMiB {
		log.Fatal("the flood did harm")
	}
}

func play(assay string, flooded bool) (o outcome, err error) {
	dir, err := os.MkdirTemp("", "assay-flood-")
	if err != nil {
		return o, err
	}
	defer os.RemoveAll(dir)
	file, stage, report := filepath.Join(dir, "scenario.toml"), filepath.Join(dir, "stage"), filepath.Join(dir, "report.json")
	run := exec.Command(assay, "run", file, "--dir", stage, "--report", report, "--pprof")
	run.Env = append(os.Environ(), fmt.Sprintf("GOMEMLIMIT=%dMiB", *limitMiB))
	progress, err := run.StderrPipe()
	if err = errors.Join(err, os.WriteFile(file, append(fmt.Appendf(nil, "relays = %d\n", *relays), scenario...), 0o600), run.Start()); err != nil {
		return o, err
	}
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	var beside errgroup.Group
	var peakMiB uint64
	var answers int
	beside.Go(func() error { return watchKeepers(ctx, stage, &peakMiB) })
	// The work phase prints a line whenever more claims are in, and only the first starts a flood.
	startFlood := sync.OnceFunc(func() {
		beside.Go(func() error { return floodKeepers(ctx, filepath.Join(stage, "network.json"), &answers) })
	})
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		log.Print(lines.Text())
		if flooded && strings.Contains(lines.Text(), "epoch 2 work") {
			startFlood()
		}
		// Many addresses leave too little of the shared pool for the run's own export.
		if strings.Contains(lines.Text(), "epoch 3") || *addresses > 1 && strings.Contains(lines.Text(), "epoch 2 settled") {
			stop()
		}
	}
	stop()
	if err := errors.Join(run.Wait(), beside.Wait()); err != nil {
		return o, err
	}
	var parsed struct{ Epochs [2]outcome }
	text, err := os.ReadFile(report)
	err = errors.Join(err, json.Unmarshal(text, &parsed))
	o = parsed.Epochs[1]
	o.peakMiB, o.answers = peakMiB, answers
	return o, err
}

// watchKeepers notes the largest size that a keeper or relay with its files in the stage has had.
func watchKeepers(ctx context.Context, stage string, peakMiB *uint64) error {
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		all, err := procfs.AllProcs()
		if err != nil {
			return err
		}
		for _, process := range all {
			arguments, _ := process.CmdLine() // it may have ended
			if (slices.Contains(arguments, "keeper") || slices.Contains(arguments, "relay")) && strings.Contains(strings.Join(arguments, " "), stage) {
				status, _ := process.NewStatus()
				*peakMiB = max(*peakMiB, status.VmHWM/mib)
			}
		}
	}
	return nil
}

func floodKeepers(ctx context.Context, networkFile string, answers *int) error {
	network, err := client.ReadNetwork(networkFile)
	if err != nil {
		return err
	}
	calls, err := callsFor(ctx, network)
	if err != nil {
		return err
	}
	trust, err := pki.ClientConfig([]byte(network.GetCaPem()))
	if err != nil {
		return err
	}
	var floods []*flood.Flood
	var running errgroup.Group
	for _, keeper := range network.GetKeepers() {
		floods = append(floods,
			&flood.Flood{Address: keeper.GetAddress(), Calls: calls, Connections: *connections, Callers: *callers, Framed: *framed, Noisy: *noisy, Stuffed: *stuffed},
			&flood.Flood{Address: keeper.GetAddress(), Calls: flood.Swelling(), Connections: *connections, Callers: 1})
	}
	for _, relay := range network.GetRelays().GetRelays() {
		floods = append(floods, &flood.Flood{
			Address: relay.GetAddress(), Calls: flood.RelayedBriefs(floodedEpoch), Framed: *framed, Cancels: true, Noisy: *noisy, Stuffed: *stuffed,
		})
	}
	for _, f := range floods {
		f.Trust, f.Addresses = trust, *addresses
		running.Go(func() error { return f.Run(ctx) })
	}
	err = running.Wait()
	for _, f := range floods {
		log.Printf("%s sent the stranger %d frames", f.Address, f.Answered(frames.Protocol))
		for _, call := range calls {
			*answers += f.Answered(call.Path)
		}
	}
	return err
}

func callsFor(ctx context.Context, network *pb.Network) ([]flood.Call, error) {
	keepers, err := client.New(network, client.Options{})
	if err != nil {
		return nil, err
	}
	defer keepers.Close()
	open, epochErr := keepers.GetEpoch(ctx, new(pb.GetEpochRequest))
	host, hostErr := keepers.GetAccount(ctx, &pb.GetAccountRequest{Host: "host-1"})
	return flood.Calls(open.GetEpoch(), host.GetAccount()), errors.Join(epochErr, hostErr)
}
