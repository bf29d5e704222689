//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/lab/testnet/process"
	"kestrelgrid.example/assay/internal/lab/testnet/run"
	"kestrelgrid.example/assay/internal/lab/testnet/skew"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

const (
	// score is that of every claim. No command's cost depends on it.
	score = 256
	funds = 1_000_000_000_000
	// inFlight is how many hosts post at once.
	inFlight = 512
)

// market is a network of keeper processes, with its hosts played from here.
type market struct {
	*table
	dir     string
	layout  setup.Layout
	keepers []*process.Process
	clock   skew.File
	client  *client.Client
	// hosts are in order of key, as are the rows of seats.
	hosts    []*host
	heaviest *host
	seats    *committee.Table
	// bucketArgs give the keeper its bucket, once it has one.
	bucketArgs []string
	// sealed is epoch 1 as of its seal.
	sealed *pb.Epoch
}

type host struct {
	protocol.Signer
	name   string
	weight uint64
	row    int
	tree   *puzzle.Tree
}

// found makes a market with lognormal weights, and starts its keeper.
func found(dir string, hosts int, results *table) *market {
	m := &market{table: results, dir: dir, layout: setup.Layout(filepath.Join(dir, "network")), hosts: make([]*host, hosts)}
	m.clock.Path = m.path("clock")
	check(os.MkdirAll(dir, 0o700))
	each(hosts, func(i int) {
		name, spread := fmt.Sprint("host-", i), rand.New(rand.NewPCG(1, uint64(i))).NormFloat64()
		m.hosts[i] = &host{Signer: protocol.Signer{Key: keyFor(name)}, name: name, weight: max(score, uint64(1330*math.Exp(1.5*spread)))}
	})
	slices.SortFunc(m.hosts, func(a, b *host) int { return bytes.Compare(a.Key[ed25519.SeedSize:], b.Key[ed25519.SeedSize:]) })
	m.writeCSV("hosts.csv", "name,weight,key,balance", func(h *host) string { return fmt.Sprintf("%s,%d,%x,%d", h.name, h.weight, h.Public(), funds) })
	m.once("`init`, hosts with keys", func() { m.init(string(m.layout), "hosts.csv") })

	m.client = must(client.Open(m.layout.Network(), client.Options{Patience: 5 * time.Minute}))
	rows := make([]committee.Row, hosts)
	m.heaviest = m.hosts[0]
	for i, h := range m.hosts {
		h.Network, h.row, rows[i] = protocol.NetworkID(m.client.Network()), i, committee.Row{ID: h.Public(), Weight: h.weight}
		if h.weight > m.heaviest.weight {
			m.heaviest = h
		}
	}
	m.seats = must(committee.NewTable(rows))
	m.once("`keeper`, first start", m.start)
	return m
}

// totalWeight is the control total of a file of all hosts.
func (m *market) totalWeight() string {
	var total uint64
	for _, h := range m.hosts {
		total += h.weight
	}
	return fmt.Sprint(total)
}

func (m *market) init(dir, hosts string) {
	address := func() string {
		// The reservation lasts as long as this program.
		address, reservation, err := run.ReservePort()
		reserved = append(reserved, reservation)
		return must(address, err)
	}
	work, validation := "10m", "30m"
	if *books {
		work, validation = "4m", "12m" // five keepers cannot be hurried as much
	}
	deal := []string{"init"}
	for range keeperCount() {
		deal = append(deal, "--deal", address()+","+address())
	}
	m.says(fmt.Sprintf("with %d hosts", len(m.hosts)), append(deal, "--dir", dir, "--hosts", m.path(hosts), "--total", m.totalWeight(), "--cost", "1", "--min-score", fmt.Sprint(score),
		"--max-claims", fmt.Sprint(protocol.MaxClaims), "--work", work, "--validation", validation)...)
}

func keeperCount() uint64 {
	if *books {
		return 5
	}
	return 1
}

var reserved []any

func (m *market) path(name string) string { return filepath.Join(m.dir, name) }

func (m *market) writeCSV(name, header string, row func(*host) string) {
	text := []byte(header + "\n")
	for _, h := range m.hosts {
		text = append(text, row(h)+"\n"...)
	}
	check(os.WriteFile(m.path(name), text, 0o600))
}

// pick returns hosts that lie far apart.
func (m *market) pick(i int) *host { return m.hosts[i*7919%len(m.hosts)] }

func each(n int, do func(i int)) {
	var group errgroup.Group
	group.SetLimit(inFlight)
	for i := range n {
		group.Go(func() error { do(i); return nil })
	}
	check(group.Wait())
}

// command runs assay, which must succeed, and returns its output.
func (m *market) command(args ...string) []byte {
	cmd := exec.Command(*assay, args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "ASSAY_NETWORK="+m.layout.Network(), "ASSAY_WAIVE=backup,delay"), os.Stderr
	return must(cmd.Output())
}

func (m *market) says(want string, args ...string) {
	out := m.command(args...)
	expect(bytes.Contains(out, []byte(want)), fmt.Sprintf("no %q in %s", want, out))
}

// start returns once the keeper answers a quorum read.
func (m *market) start() {
	m.keepers = make([]*process.Process, keeperCount())
	for i := range keeperCount() {
		m.keepers[i] = must(process.Start(process.Spec{Binary: *assay, Log: m.path(fmt.Sprint("keeper-", i+1, ".log")), Env: []string{"GOMAXPROCS=8"}, Args: append([]string{
			"keeper", "--network", m.layout.Network(), "--keys", string(m.layout.Keys(i + 1)), "--data", m.layout.Data(i + 1), "--clock-offset-file", m.clock.Path,
		}, m.bucketArgs...)}))
	}
	until(func() bool {
		// A new client has no memory of failures to wait out.
		c := must(client.New(m.client.Network(), client.Options{}))
		defer c.Close()
		_, err := c.At(1).GetEpoch(ctx, new(pb.GetEpochRequest))
		return err == nil
	})
}

// stop ends the keepers, and returns the peak of the first one's resident memory in MB.
func (m *market) stop() uint64 {
	limited, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for _, k := range m.keepers {
		k.Stop(limited)
	}
	return m.keepers[0].Usage().PeakRSSBytes / 1e6
}

func (m *market) restart(row string) {
	for _, k := range m.keepers {
		k.Kill()
	}
	m.once("`keeper`, "+row, m.start)
	m.status()
}

func (m *market) status() *pb.GetStatusResponse {
	return must(m.client.GetStatus(ctx, new(pb.GetStatusRequest)))
}

func until(holds func() bool) {
	for giveUp := time.Now().Add(10 * time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		expect(time.Now().Before(giveUp), "none in 10 minutes")
	}
}

// hurry moves the keeper's clock until the record has reached a time or left a
// phase. Each step is short of the jump that counts as an outage, and the keeper gets time to see it.
func (m *market) hurry(phase pb.Phase, stamp int64) {
	const step = 2 * time.Second
	// Several keepers must also agree on the time.
	rest := time.Duration(2*keeperCount()-1) * 30 * time.Millisecond
	until(func() bool {
		s := m.status()
		if s.GetEpoch().GetPhase() != phase || s.GetAppliedAt() >= stamp {
			return true
		}
		check(m.clock.Move(step))
		time.Sleep(rest)
		return false
	})
}

func (m *market) await(phase pb.Phase) (e *pb.Epoch) {
	until(func() bool { e = m.status().GetEpoch(); return e.GetPhase() == phase })
	return e
}
