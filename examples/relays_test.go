//go:build external

package examples_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/relay"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

func (m *market) changeRelays(change operator.RelayChange) *pb.Network {
	change.Authority, change.Layout = m.Authority, m.Layout
	file := proto.CloneOf(m.Network)
	file.Relays = get(m.AsOperator().ChangeRelays(m.t.Context(), change))
	return file
}

// addRelay returns the network file that lists a new relay, once that serves, and a function that removes and stops it.
func (m *market) addRelay(listener net.Listener) (file *pb.Network, remove func()) {
	file = m.changeRelays(operator.RelayChange{Add: []string{listener.Addr().String()}})
	id := file.GetRelays().GetGeneration()
	r := get(relay.Open(relay.Config{
		Network: file, Keys: m.Layout.Relay(id), Memory: serve.MinMemory, Logger: slog.New(slog.NewTextHandler(m.t.Output(), nil)),
	}))
	ctx, stop := context.WithCancel(m.t.Context())
	var running sync.WaitGroup
	running.Go(func() { get(0, r.Run(ctx, listener)) })
	m.t.Cleanup(running.Wait)
	<-r.Serving()
	return file, func() {
		m.changeRelays(operator.RelayChange{Remove: []uint64{id}})
		stop()
		running.Wait()
	}
}

// fromOutside writes a network file by which the keepers cannot be reached, and returns its path.
func (m *market) fromOutside(file *pb.Network) string {
	file, path := proto.CloneOf(file), filepath.Join(m.t.TempDir(), "network.json")
	for _, keeper := range file.GetKeepers() {
		closed := listen()
		keeper.Address = closed.Addr().String()
		get(0, closed.Close())
	}
	get(0, setup.WriteNetwork(path, file, file.GetKeepers()))
	return path
}

func listen() net.Listener { return get(net.Listen("tcp", "127.0.0.1:0")) }

// script runs JavaScript beside the built examples, and returns what it prints.
func (m *market) script(source string, args ...string) string {
	cmd := exec.CommandContext(m.t.Context(), "node", append([]string{"--input-type=module", "-e", source}, args...)...)
	cmd.Dir = "../verifier/dist/examples"
	return strings.TrimSpace(m.run(cmd))
}

func TestTheExamplesRunAModuleBehindRelaysThatAreReplaced(t *testing.T) {
	m := newMarket(t)
	m.UseModule(get(os.ReadFile("matmul/matmul.wasm")))
	file, remove := m.addRelay(listen())
	outside := m.fromOutside(file)
	m.run(m.example("credit", "--network", outside, "--operator-key", m.Layout.OperatorKey(), "--id", "first", m.key, fmt.Sprint(credit)))
	facts := m.start(m.example("facts", "--network", outside, "--last-epoch", "1"))
	laterFacts := m.start(m.example("facts", "--network", outside, "--last-epoch", "3"))
	m.start(m.example("host", "--network", outside, "--dir", m.dir, "--max-score", fmt.Sprint(score)))
	for epoch := uint64(1); epoch <= 3; epoch++ {
		m.awaitClaims(epoch, goHosts+1)
		m.RunTo(epoch, pb.Phase_PHASE_VALIDATION)
		m.awaitVotes(goHosts + 1)
		m.RunTo(epoch+1, pb.Phase_PHASE_WORK)
		switch epoch {
		case 1:
			m.checkFacts(facts())
			m.addRelay(listen())
		case 2:
			remove()
		}
	}
	laterFacts()
	if p := m.record(3, m.key).GetPayout(); p.GetReward() == 0 || p.GetSlotsOwed() == 0 || p.GetSlotsDone() != p.GetSlotsOwed() {
		t.Errorf("the example should be paid for its claim and all its votes: %v", p)
	}
}

func TestAnExampleWithAnOldFileFindsTheNewRelay(t *testing.T) {
	m, listener := newMarket(t), listen()
	port := get(listener.(*net.TCPListener).File()) // it holds the address while no relay runs
	defer port.Close()
	file, remove := m.addRelay(listener)
	remove()
	m.addRelay(get(net.FileListener(port)))
	credited := func(id, path string) func() string {
		return m.start(m.example("credit", "--network", path, "--operator-key", m.Layout.OperatorKey(), "--id", id, m.key, "1"))
	}
	atItsAddress := credited("a", m.fromOutside(file))

	closed, path := listen(), filepath.Join(t.TempDir(), "network.json")
	file.GetRelays().GetRelays()[0].Address = closed.Addr().String()
	get(0, closed.Close())
	get(0, setup.WriteNetwork(path, file, file.GetKeepers()))
	if got := credited("b", path)() + atItsAddress(); got != "credited\ncredited\n" {
		t.Errorf("by a keeper and by the old address, it printed %q", got)
	}
}

func TestTheExamplesRefuseWhatTheyCannotTrust(t *testing.T) {
	m := newMarket(t)
	file, _ := m.addRelay(listen())
	got := m.script(`
		import { readNetwork } from "../verifier/src/export.js";
		import { RecordService } from "../verifier/gen/assay/v1/api_pb.js";
		import { Keepers } from "./keepers.js";
		import { Watcher } from "./watcher.js";
		const say = (promise) => promise.then(() => console.log("taken"), (error) => console.log(error.message));
		const network = await readNetwork(process.argv[1]);
		const [{ address }] = network.relays.relays;
		for (const change of [() => {}, ({ answer }) => (answer.content[0] ^= 1), ({ answer }) => (answer.refused = true)]) {
			const keepers = Object.assign(new Keepers(network), { learn: change });
			await say(keepers.ask({ address, isRelay: true }, RecordService.method.getEpoch, {}, {}));
		}
		const keepers = new Keepers(network);
		keepers.learn({ relays: { ...network.relays, generation: 9n, relays: [] } });
		console.log(keepers.relays.length, "relay");
		for (const version of [0, 4]) {
			const epoch = { rules: 3, version, params: { puzzle: process.argv[2] } };
			keepers.call = async (method, request, { check }) => (check({ epoch }), {});
			await say(new Watcher(keepers).poll());
		}`, m.fromOutside(file), puzzle.ModuleKind(nil))
	const want = "taken\nno keeper has signed its answer\nno keeper has signed its answer\n1 relay\n" +
		"a module needs rules 4, which it does not follow yet\ntaken"
	if got != want {
		t.Errorf("it printed\n%s\nwant\n%s", got, want)
	}
}

func TestTheFactsExampleLeavesASilentKeeperOnceItHearsOfARelay(t *testing.T) {
	m, silent, path := newMarket(t), listen(), filepath.Join(t.TempDir(), "network.json")
	defer silent.Close()
	get(0, setup.WriteNetwork(path, m.Network, m.Network.GetKeepers()))
	m.RunTo(2, pb.Phase_PHASE_WORK)
	m.addRelay(listen())
	got := m.script(fmt.Sprintf(`
		import { Keepers } from "./keepers.js";
		const { post } = Keepers.prototype;
		Keepers.prototype.post = function (server, method, ...rest) {
			if (method.name !== "StreamFacts") return post.call(this, server, method, ...rest);
			return post.call(this, { ...server, address: %q }, method, ...rest).catch((error) => {
				console.log(error.message);
				throw error;
			});
		};
		await import("./facts.js");`, silent.Addr()), "--", "--network", path, "--last-epoch", "1")
	if strings.Contains(got, "silent") || !strings.Contains(got, "OUTCOME_SETTLED") {
		t.Errorf("it printed %.300q", got)
	}
}
