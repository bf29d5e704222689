//go:build linux

// Logbench times the replicated log alone: five keepers, each a process with a
// real log folder and real TLS connections, and a state machine that does nothing.
//
// The keepers propose a burst of large entries, and each also proposes a small
// entry every 20 ms. Then a follower is killed and started again.
//
//	go build -o bin/ ./bench/logbench
//	bin/logbench
//	unshare -rn bin/logbench -round-trip 80ms -mbit 1000 -kill-after 1s
package main

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/consensus/replica"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/wal"
)

var ids = []uint64{1, 2, 3, 4, 5}

var (
	megabytes = flag.Int("mb", 250, "the size of the burst")
	entrySize = flag.Int("entry", 256<<10, "the size of its entries")
	spread    = flag.Duration("spread", 0, "offer the burst evenly over this time; 0 is as fast as it is taken")
	roundTrip = flag.Duration("round-trip", 0, "the round trip between keepers; needs a network namespace of its own")
	mbit      = flag.Int("mbit", 0, "what each keeper can send; needs a network namespace of its own")
	followers = flag.Bool("followers", false, "only followers propose, as with -kill-after")
	killAfter = flag.Duration("kill-after", 0, "kill the leader this long into the burst")
	bare      = flag.Bool("bare", false, "log nothing: each keeper only sends its part to the others, which shows what the links allow")
	basePort  = flag.Int("port", 27600, "keeper N listens on this port plus N")
	profile   = flag.String("profile", "", "write each keeper's CPU profile to this `prefix` and its ID")
	keeperID  = flag.Uint64("keeper", 0, "run as this keeper, in the current folder")
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	flag.Parse()
	if *keeperID != 0 {
		runKeeper(*keeperID)
		return
	}
	if shaped() {
		startLinks()
	}
	dir := must(os.MkdirTemp("", "logbench"))
	defer os.RemoveAll(dir)
	authority := must(pki.NewAuthority("logbench"))
	keepers := map[uint64]*process{}
	for _, id := range ids {
		home := filepath.Join(dir, fmt.Sprint(id))
		found(home, id, authority)
		keepers[id] = start(home, id)
	}
	defer func() {
		for _, k := range keepers {
			k.kill()
		}
	}()
	measure(keepers)
}

func found(home string, id uint64, authority *pki.Authority) {
	log := must(wal.Open(must(disk.OS(filepath.Join(home, "log"))), wal.Options{}))
	must(0, cmp.Or(replica.Bootstrap(log, ids), log.Close()))
	certificate, key, err := authority.Issue(id, nil)
	for name, content := range map[string][]byte{"ca.pem": authority.CertPEM, "tls.crt": must(certificate, err), "tls.key": key} {
		must(0, os.WriteFile(filepath.Join(home, name), content, 0o600))
	}
}

func measure(keepers map[uint64]*process) {
	var before report
	for _, k := range keepers {
		before = k.ask(order{})
	}
	leader, follower := before.Leader, before.Leader%uint64(len(ids))+1
	if *bare {
		measureLinks(keepers)
		return
	}
	idle := keepers[follower].ask(order{Probes: 50})

	proposers := slices.Clone(ids)
	if *followers || *killAfter > 0 {
		proposers = slices.DeleteFunc(proposers, func(id uint64) bool { return id == leader })
	}
	began := time.Now()
	for _, id := range proposers {
		keepers[id].tell(order{Entries: *megabytes * 1e6 / *entrySize / len(proposers)})
	}
	if *killAfter > 0 {
		time.Sleep(*killAfter)
		keepers[leader].kill()
		delete(keepers, leader)
	}
	var small []time.Duration
	for _, id := range proposers {
		small = append(small, keepers[id].hear().Small...)
	}
	took := time.Since(began)

	var most report
	for _, k := range keepers {
		r := k.ask(order{})
		most = report{
			Term: max(most.Term, r.Term), PeakMB: max(most.PeakMB, r.PeakMB), CPU: max(most.CPU, r.CPU),
			SentMB: max(most.SentMB, r.SentMB), LoggedMB: max(most.LoggedMB, r.LoggedMB), GapMs: max(most.GapMs, r.GapMs),
		}
	}
	fmt.Printf("burst %.2fs  small idle %v, p50 %v, p99 %v  gap %dms  elections %d  logged %dMB  busiest: sent %dMB, CPU %.2fs, peak %dMB",
		took.Seconds(), quantile(idle.Small, 0.5), quantile(small, 0.5), quantile(small, 0.99), most.GapMs,
		most.Term-before.Term, most.LoggedMB, most.SentMB, most.CPU.Seconds(), most.PeakMB)
	if *killAfter == 0 {
		keepers[follower].kill()
		began = time.Now()
		keepers[follower] = start(keepers[follower].Dir, follower)
		again := keepers[follower].ask(order{})
		fmt.Printf("  restart %.2fs, %dMB", time.Since(began).Seconds(), again.PeakMB)
	}
	fmt.Println()
}

func measureLinks(keepers map[uint64]*process) {
	began := time.Now()
	for _, k := range keepers {
		k.tell(order{Entries: *megabytes * 1e6 / *entrySize / len(ids)})
	}
	for _, k := range keepers {
		k.hear()
	}
	fmt.Printf("burst %.2fs\n", time.Since(began).Seconds())
}

func quantile(times []time.Duration, q float64) time.Duration {
	slices.Sort(times)
	return times[int(q*float64(len(times)))].Round(100 * time.Microsecond)
}

// process is a keeper, which takes orders and gives reports as lines of JSON.
type process struct {
	*exec.Cmd
	orders  *json.Encoder
	reports *json.Decoder
}

func start(home string, id uint64) *process {
	p := &process{Cmd: exec.Command(must(os.Executable()), append(os.Args[1:], "-keeper", fmt.Sprint(id))...)}
	p.Dir, p.Stderr = home, os.Stderr
	p.orders, p.reports = json.NewEncoder(must(p.StdinPipe())), json.NewDecoder(must(p.StdoutPipe()))
	must(0, p.Start())
	return p
}

func (p *process) tell(o order) { must(0, p.orders.Encode(o)) }

func (p *process) hear() (r report) {
	must(0, p.reports.Decode(&r))
	return r
}

func (p *process) ask(o order) report {
	p.tell(o)
	return p.hear()
}

func (p *process) kill() {
	_ = p.Process.Kill()
	_ = p.Wait()
}
