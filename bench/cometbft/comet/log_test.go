package comet

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cometbft/cometbft/mempool"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/lab/testnet/run"
	"kestrelgrid.example/assay/protocol"
)

// patience is how long a test waits before it fails.
const patience = 2 * time.Minute

// recorder is a machine that keeps its entries.
type recorder struct {
	consensus.Machine
	mu      sync.Mutex
	entries []consensus.Entry
}

func (r *recorder) Apply(e consensus.Entry) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.entries = append(r.entries, e)
	return nil
}

func (r *recorder) recorded() []consensus.Entry {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.entries)
}

// member is a running validator.
type member struct {
	*Log
	*recorder
	stop func()
}

func start(t *testing.T, config Config) member {
	t.Helper()
	machine := new(recorder)
	settings, err := NewSettings([]string{"consensus.peer_gossip_sleep_duration=10ms"})
	if err != nil {
		t.Fatal(err)
	}
	config.Machine, config.Settings = machine, settings
	log, done := New(config), make(chan error)
	ctx, cancel := context.WithCancel(t.Context())
	go func() { done <- log.Run(ctx) }()
	stop := sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(stop)
	return member{log, machine, stop}
}

func startChain(t *testing.T) (chain []member) {
	t.Helper()
	addresses := map[uint64]string{}
	for id := uint64(1); id <= validators; id++ {
		address, reservation, err := run.ReservePort()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { reservation.Close() })
		addresses[id] = address
	}
	for id := range addresses {
		chain = append(chain, start(t, Config{
			Config:  consensus.Config{ID: id, Logger: slog.New(slog.DiscardHandler)},
			Network: testNetwork(), Signer: signerOf(id), Dir: t.TempDir(), Addresses: addresses,
		}))
	}
	return chain
}

// read makes a quorum read as soon as the validator has a quorum.
func (m member) read(t *testing.T) []consensus.Entry {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for retry := time.Tick(10 * time.Millisecond); ctx.Err() == nil; <-retry {
		if err := m.Barrier(ctx); err == nil {
			return m.recorded()
		} else if !errors.Is(err, consensus.ErrNoQuorum) {
			t.Fatal(err)
		}
	}
	t.Fatal("the chain has no quorum")
	return nil
}

// post sends a batch as a lying keeper could: without having verified it.
func (m member) post(t *testing.T, signer protocol.Signer, batch []byte) {
	t.Helper()
	m.read(t)
	posted := newTx(signer, formatBatch, m.config.ID, batch)
	if err := m.node.Mempool().CheckTx([]byte(posted), nil, mempool.TxInfo{}); err != nil {
		t.Fatal(err)
	}
	m.read(t)
}

func TestValidatorsApplyStoreAndReplayTheSameValidBatches(t *testing.T) {
	chain := startChain(t)
	var want [][]byte
	for _, m := range chain {
		want = append(want, batchOf(t, m.config.ID, 1, claim()))
		m.post(t, m.config.Signer, want[len(want)-1])
		m.post(t, signerOf(9), batchOf(t, m.config.ID, 2, claim()))
	}
	first := chain[0].read(t)
	if !slices.EqualFunc(first, want, func(e consensus.Entry, data []byte) bool { return bytes.Equal(e.Data, data) }) {
		t.Fatalf("applied %d entries, which are not the %d valid batches in order", len(first), len(want))
	}
	for _, m := range chain[1:] {
		if got := m.read(t); !reflect.DeepEqual(got, first) {
			t.Errorf("validator %d applied other entries than validator %d", m.config.ID, chain[0].config.ID)
		}
	}
	var stored []consensus.Entry
	for entry, err := range chain[0].Entries(first[0].Index+1, first[len(first)-1].Index) {
		if err != nil {
			t.Fatal(err)
		}
		stored = append(stored, entry)
	}
	if !reflect.DeepEqual(stored, first[1:]) {
		t.Errorf("the block store gave %d entries, which are not the %d applied after the first", len(stored), len(first)-1)
	}
	// A stopped node can leave connections open, which its peers take for the
	// restarted one. So rejoining is left to cmd/bench's test, with real processes.
	for _, m := range chain {
		m.stop()
	}
	config := chain[0].config
	config.Dir = t.TempDir() // the first folder's databases stay locked
	if err := os.CopyFS(config.Dir, os.DirFS(chain[0].config.Dir)); err != nil {
		t.Fatal(err)
	}
	again := start(t, config)
	for poll, end := time.Tick(10*time.Millisecond), time.Now().Add(patience); len(again.recorded()) < len(first) && time.Now().Before(end); {
		<-poll
	}
	if replayed := again.recorded(); !reflect.DeepEqual(replayed, first) {
		t.Errorf("a restart applied %d entries, which are not the %d from before", len(replayed), len(first))
	}
}
