package mendtest

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/keeper/mend"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// refill fills an archive's folder for a snapshot, from the folders of all other keepers. The first of those sent the snapshot.
func refill(ctx context.Context, network *pb.Network, snapshot *pb.Checkpoint, into disk.FS, from ...disk.FS) error {
	ports := peerPorts{}
	var others []uint64
	for i, dir := range from {
		id := uint64(i + 1)
		ports[id], others = http.NewServeMux(), append(others, id)
		if _, hangs := dir.(hung); hangs {
			ports[id].HandleFunc("/", neverAnswer)
			continue
		}
		newMender(network, dir).Register(ports[id])
		if _, drips := dir.(dripping); drips {
			ports[id].HandleFunc(archive.Route+"{name}", neverAnswer)
		}
	}
	m := newMender(network, into)
	m.Peers = func() *http.Client { return &http.Client{Transport: ports} }
	began := time.Now()
	m.Others = func() (all, live []uint64) {
		return slices.Clone(others), slices.DeleteFunc(slices.Clone(others), func(id uint64) bool {
			_, isLate := from[id-1].(heardLate)
			return isLate && time.Since(began) < time.Second
		})
	}
	return m.Fill(ctx, others[0], snapshot)
}

func newMender(network *pb.Network, dir disk.FS) *mend.Mender {
	a := archive.View(dir)
	return mend.New(mend.Config{
		Network: network, Archive: a, Core: emptyCore{network, epochs.NewStore(a, protocol.NetworkID(network))},
		Memory: 1 << 30, Refetched: func() {}, Logger: slog.New(slog.DiscardHandler),
	})
}

// dripping is the folder of a keeper that never ends an answer with a file.
type dripping struct{ disk.FS }

// hung is the folder of a keeper whose disk hangs, so that it answers nothing.
type hung struct{ disk.FS }

// heardLate is the folder of a keeper that is first heard from after the refill has begun.
type heardLate struct{ disk.FS }

func neverAnswer(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }

// peerPorts answers requests to keepers, by their IDs, with no socket.
type peerPorts map[uint64]*http.ServeMux

func (p peerPorts) RoundTrip(r *http.Request) (*http.Response, error) {
	id, err := pki.ParseKeeperName(r.URL.Hostname())
	if err != nil {
		return nil, err
	}
	answer := httptest.NewRecorder()
	p[id].ServeHTTP(answer, r)
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	return answer.Result(), nil
}

// emptyCore is that of a keeper which has applied nothing, and keeps all openings.
type emptyCore struct {
	network *pb.Network
	store   *epochs.Store
}

func (c emptyCore) Store() *epochs.Store       { return c.store }
func (emptyCore) LastArchived() *pb.Checkpoint { return &pb.Checkpoint{Epoch: 1} }
func (emptyCore) FirstOpenings(uint64) uint64  { return 1 }

func (c emptyCore) NewLedger(from *pb.Checkpoint) (*ledger.Ledger, error) {
	return ledger.New(c.network, from, ledger.CombineBLS)
}
