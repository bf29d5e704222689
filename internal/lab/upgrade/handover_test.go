//go:build external

package upgrade_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/buildtest"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

var (
	released  = flag.String("released", "", "the program of version 6; by default this one stands in for it")
	hostCount = flag.Int("hosts", 4, "how many hosts TestTheHandover runs")
)

// asVersion6 makes this program know no later rules, and hear only Raft.
var asVersion6 = []buildtest.Mutation{
	buildtest.Rewrite("newest-rules", "Version7", "Version6"), buildtest.Rewrite("hear-signed-votes", "!$isRafts", "false"),
}

// handoverSteps returns what a keeper logs when it has applied the end of Raft's log, has stored that epoch, is about to replace its log, and has.
func handoverSteps(firstEpoch uint64) []string {
	return []string{
		fmt.Sprintf("entered a phase.* epoch=%d ", firstEpoch), fmt.Sprintf("archived an epoch.* epoch=%d ", firstEpoch-1),
		"changing from Raft to signed votes", "caught up",
	}
}

// TestTheHandover takes networks of version 6 to six keepers on signed votes, while hosts work and the operator credits them.
func TestTheHandover(t *testing.T) {
	old, this := *released, get(buildtest.Program(t.TempDir()))
	if old == "" {
		old = get(buildtest.Program(t.TempDir(), asVersion6...))
	}
	t.Run("one is left behind", func(t *testing.T) {
		t.Parallel()
		h := &handover{market: foundMarket(t, old, 5, map[string]int{"host-0": 300, "host-1": 302}), old: old, this: this}
		h.leaveOneBehind()
	})
	for _, keepers := range []uint64{1, 3, 5} {
		t.Run(fmt.Sprint(keepers), func(t *testing.T) {
			t.Parallel()
			weights := map[string]int{}
			for i := range *hostCount {
				weights[fmt.Sprint("host-", i)] = 300 + 2*i
			}
			h := &handover{market: foundMarket(t, old, keepers, weights), old: old, this: this, keepers: keepers, hosts: len(weights)}
			h.run()
		})
	}
}

type handover struct {
	*market
	old, this string
	keepers   uint64
	hosts     int
	client    *client.Client
}

func (h *handover) run() {
	h.client = get(client.New(get(client.ReadNetwork(h.layout.Network())), client.Options{Patience: patience}))
	defer h.client.Close()
	defer h.showLogsIfFailed()
	h.expect(h.old, "release", 0)
	stopCrediting := h.credit()
	h.awaitEpoch(2)
	earlier := h.answers(h.old)
	for id := range h.keepers {
		h.rollKeepers(h.this, int(id+1))
	}
	h.install(h.this, "relay-1")
	h.awaitAnswer(h.this, "upgrade status", "relays   1 of 2")
	h.install(h.this, "relay-2")
	h.awaitAnswer(h.this, "upgrade status", fmt.Sprintf("keepers  %d of %[1]d", h.keepers))
	h.awaitAnswer(h.this, "upgrade status", "relays   2 of 2")

	first := h.openEpoch().GetNumber() + 2
	h.expect(h.this, fmt.Sprint("upgrade activate --force --epoch ", first), 0)
	h.killAtEachStep(first)
	h.expect(h.this, "status --wait 2m", 0)
	h.expect(h.this, "upgrade status", 0, "runs under rules 7")
	h.expect(h.this, "backups add --lone-feeder 1", 0)
	for id := h.keepers + 1; id <= 6; id++ {
		h.addKeeper(id)
	}
	last := h.openEpoch().GetNumber() + 1
	h.awaitEpoch(last + 1)
	credits := stopCrediting()

	h.checkClaims(last)
	if later := h.answers(h.this); !bytes.Equal(earlier, later) {
		h.t.Errorf("the answers about epoch 1 were\n%s\nand are\n%s", earlier, later)
	}
	for i := range credits {
		h.expect(h.this, creditCommand(i), 0, "already")
	}
	h.t.Logf("%d epochs, of which %d was the first on signed votes, and %d credits", last, first, credits)
	h.running["keeper-1"].Stop(h.ctx)
	h.expectRefounding(h.this, protocol.Version7)
	h.install(h.old, "keeper-1")
	if err := h.running["keeper-1"].Wait(h.ctx); err == nil || h.ctx.Err() != nil {
		h.t.Errorf("on the new log, the earlier release ends with %v", err)
	}
}

// leaveOneBehind has keeper 5 sleep through the handover on the earlier release. It follows on that disk, on an old copy of it, and on none.
func (h *handover) leaveOneBehind() {
	defer h.showLogsIfFailed()
	h.rollKeepers(h.this, 1, 2, 3, 4)
	h.install(h.this, "relay-1", "relay-2")
	h.awaitAnswer(h.this, "upgrade status", "keepers  4 of 5")
	h.awaitAnswer(h.this, "upgrade status", "relays   2 of 2")
	h.expect(h.this, "status --wait 2m", 0)
	h.running["keeper-5"].Stop(h.ctx)
	check(h.t, os.CopyFS(h.path("old"), os.DirFS(h.layout.Data(5))))
	h.expect(h.this, "upgrade activate --force", 0)
	h.play(h.this, 1, protocol.Version7)

	h.install(h.old, "keeper-5")
	h.awaitLog("keeper-1", "another keeper still runs Raft")
	for _, data := range []string{h.layout.Data(5), h.path("old"), h.path("empty")} {
		h.args["keeper-5"] = append(h.args["keeper-5"], "--data", data)
		h.install(h.this, "keeper-5")
		h.expect(h.this, "status --wait 2m", 0)
	}
}

func (h *handover) showLogsIfFailed() {
	const lastBytes = 6000
	for name := range h.running {
		if log, _ := os.ReadFile(h.path(name + ".log")); h.t.Failed() {
			h.t.Logf("the end of %s's log:\n%s", name, log[max(len(log)-lastBytes, 0):])
		}
	}
}

func (h *handover) openEpoch() *pb.Epoch {
	return get(h.client.GetEpoch(h.ctx, new(pb.GetEpochRequest))).GetEpoch()
}

func (h *handover) awaitEpoch(number uint64) {
	for h.openEpoch().GetNumber() < number {
		time.Sleep(100 * time.Millisecond)
	}
}

func creditCommand(i int) string { return fmt.Sprintf("credit --id credit-%d host-0 1", i) }

// credit gives one order after another, and repeats each until it is confirmed. Stop returns how many there were.
func (h *handover) credit() (stop func() int) {
	ctx, cancel := context.WithCancel(h.ctx)
	confirmed := make(chan int, 1)
	go func() {
		count := 0
		for wake.Sleep(ctx, 500*time.Millisecond, nil) {
			if h.command(h.this, creditCommand(count)).Run() == nil {
				count++
			}
		}
		confirmed <- count
	}()
	return func() int {
		cancel()
		return <-confirmed
	}
}

// answers returns a program's word on epoch 1. Its export is hashed, and the proof that was saved first must still hold.
func (h *handover) answers(program string) []byte {
	proof := h.path("proof.json")
	if _, err := os.Stat(proof); err != nil {
		check(h.t, os.WriteFile(proof, get(h.command(program, "verdict --epoch 1 --host host-0 --json").Output()), 0o600))
	}
	h.expect(program, "verdict --verify proof.json", 0)
	export := get(h.command(program, "export --epoch 1 --out -").Output())
	return fmt.Appendf(get(h.command(program, "results --epoch 1 --csv").Output()), "%x", sha256.Sum256(export))
}

// killAtEachStep kills keepers as they reach the steps, and starts them again at once. A network of one or three takes several steps in turn.
func (h *handover) killAtEachStep(firstEpoch uint64) {
	var killers sync.WaitGroup
	var installing sync.Mutex
	steps := handoverSteps(firstEpoch)
	// A keeper that takes a snapshot, or is killed a moment late, leaves some steps out.
	tooLate := fmt.Sprintf("entered a phase.* epoch=%d phase=sealed", firstEpoch)
	for id := range int(h.keepers) {
		name := fmt.Sprint("keeper-", id+1)
		installing.Lock()
		running := h.running[name]
		installing.Unlock()
		killers.Go(func() {
			log := &followedLog{file: get(os.Open(h.path(name + ".log")))}
			defer log.file.Close()
			log.await(h.ctx, fmt.Sprintf("entered a phase.* epoch=%d phase=validation", firstEpoch-1))
			for step := id % len(steps); step < len(steps); step += int(h.keepers) {
				if line := log.await(h.ctx, steps[step]+"|"+tooLate); line == "" || strings.HasSuffix(line, "sealed") {
					h.t.Logf("%s has left out %q", name, steps[step])
					return
				}
				running.Kill()
				log.skip()
				installing.Lock()
				h.install(h.this, name)
				running = h.running[name]
				installing.Unlock()
				h.t.Logf("killed %s at %q", name, steps[step])
			}
		})
	}
	killers.Wait()
}

// followedLog is a node's log, read as it grows.
type followedLog struct {
	file   *os.File
	unread []byte
}

func (l *followedLog) skip() {
	get(io.Copy(io.Discard, l.file))
	l.unread = nil
}

// await returns the next match, or nothing once ctx has ended.
func (l *followedLog) await(ctx context.Context, pattern string) string {
	wanted := regexp.MustCompile(pattern)
	for {
		if found := wanted.FindIndex(l.unread); found != nil {
			match := string(l.unread[found[0]:found[1]])
			l.unread = l.unread[found[1]:]
			return match
		}
		if !wake.Sleep(ctx, time.Millisecond/2, nil) {
			return ""
		}
		l.unread = l.unread[bytes.LastIndexByte(l.unread, '\n')+1:] // the last line may be incomplete
		l.unread = append(l.unread, get(io.ReadAll(l.file))...)
	}
}

func (h *handover) addKeeper(id uint64) {
	name := fmt.Sprint("keeper-", id)
	init := h.command(h.this, fmt.Sprintf("keeper init --dir %s %s --peer-address %s", name, h.address(), h.address()))
	out := get(init.StdoutPipe())
	check(h.t, init.Start())
	h.expect(h.this, "keepers add "+get(bufio.NewReader(out).ReadString('\n')), 0)
	get(io.Copy(io.Discard, out))
	check(h.t, init.Wait())
	h.args[name] = []string{"keeper", "--config", h.path(name + "/keeper.toml"), "--network", h.path(name + "/network.json")}
	h.install(h.this, name)
	h.expect(h.this, "status --wait 2m", 0)
}

// checkClaims wants every host's claim of every epoch to have passed.
func (h *handover) checkClaims(last uint64) {
	for number := uint64(1); number <= last; number++ {
		counts := get(h.client.GetEpoch(h.ctx, &pb.GetEpochRequest{Epoch: number})).GetEpoch().GetCounts()
		if int(counts.GetPassed()) != h.hosts {
			h.t.Errorf("epoch %d of %d hosts has %v", number, h.hosts, counts)
		}
	}
}
