package prover

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/serve/admit"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// epochFacts is no multiple of a block, so blocks span epochs.
const epochFacts = 4001

// record makes its facts up as they are read.
type record struct {
	roster *pb.Roster
	count  atomic.Uint64
	// flipped is the seq of a fact that differs from the true one, if it is not 0.
	flipped atomic.Uint64
	read    atomic.Uint64
}

func (r *record) Count() uint64                 { return r.count.Load() }
func (r *record) Roster() *pb.Roster            { return r.roster }
func (r *record) CatchUp(context.Context) error { return nil }

func (r *record) Facts(from uint64, limit int) (facts []*pb.Fact, _ error) {
	for seq := from; seq < min(from+uint64(limit), r.Count(), (from/epochFacts+1)*epochFacts); seq++ {
		fact := &pb.Fact{Seq: seq, Epoch: seq/epochFacts + 1, Outcome: pb.Outcome_OUTCOME_PASSED}
		if seq != 0 && seq == r.flipped.Load() {
			fact.Outcome = pb.Outcome_OUTCOME_FAILED
		}
		facts = append(facts, fact)
	}
	r.read.Add(uint64(len(facts)))
	return facts, nil
}

// keeper is a prover with its record.
type keeper struct {
	*Prover
	*record
	down atomic.Bool
}

// cluster is three keepers that reach each other without sockets.
type cluster struct {
	network *pb.Network
	keepers []*keeper
}

func newCluster(tb testing.TB, facts uint64, dir func() disk.FS) *cluster {
	group, shares, err := beacon.Deal([]uint64{1, 2, 3}, rand.NewChaCha8([32]byte{}))
	roster := ledgertest.Roster(1, 3)
	roster.Commits = must(group, err).Commits
	c := &cluster{network: &pb.Network{Version: 1, Name: "proofs", GroupKey: group.Key(), Keepers: roster.GetKeepers()}}
	for _, share := range shares {
		k := &keeper{record: &record{roster: roster}}
		k.count.Store(facts)
		k.Prover = must(New(Config{
			Network: c.network, ID: share.Index, Key: ledgertest.Key(fmt.Sprint("keeper-", share.Index)), Record: k.record, Dir: dir(),
			SignShare: func(_ *pb.Roster, message []byte) ([]byte, error) { return share.Sign(message), nil },
			Peers:     &http.Client{Transport: c}, Source: func(context.Context) admit.Source { return admit.Source{} },
			Logger: slog.New(slog.DiscardHandler),
		}))
		tb.Cleanup(func() { _ = k.Close() })
		c.keepers = append(c.keepers, k)
	}
	return c
}

func inMemory() disk.FS { return memdisk.New() }

func (c *cluster) RoundTrip(r *http.Request) (*http.Response, error) {
	k := c.keepers[must(pki.ParseKeeperName(r.URL.Host))-1]
	if k.down.Load() {
		return nil, errors.New("it is down")
	}
	w := httptest.NewRecorder()
	map[string]http.HandlerFunc{PeerPath: k.PeerHandler, WeightsPeerPath: k.WeightsPeerHandler}[r.URL.Path](w, r)
	return w.Result(), nil
}

func (c *cluster) grow(facts uint64) {
	for _, k := range c.keepers {
		k.count.Store(facts)
	}
}

func (k *keeper) restart() {
	_ = k.Close()
	k.Prover = must(New(k.Config))
}

func (k *keeper) prove(ctx context.Context, facts ...uint64) (*pb.Proof, error) {
	answer, err := k.GetProof(ctx, &pb.GetProofRequest{Facts: facts})
	return answer.GetProof(), err
}
