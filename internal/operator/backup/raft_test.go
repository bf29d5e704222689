package backup

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// staysOnRaft never passes on that an epoch is stored.
type staysOnRaft struct{ keeper.Replica }

func (staysOnRaft) Compact(uint64, []byte) error { return nil }

func (m *market) takeSeven(id string) {
	get(m.AsOperator().Transfer(m.t.Context(), id, []csvfile.Amount{{Name: "host-1", Amount: 7}}, operator.Debit))
}

// salvaged returns the books that some data folders give.
func (m *market) salvaged(survivors ...string) Books {
	b := get(OpenOrCreate(m.t.TempDir(), "", m.Network, m.Genesis))
	defer b.Close()
	for _, data := range survivors {
		get(0, b.Salvage(m.t.Context(), data, 1))
	}
	return get(b.Books(m.t.Context()))
}

func (b Books) has(id string) bool {
	return slices.ContainsFunc(b.GetOrders(), func(o *pb.PastOrder) bool { return o.GetId() == id })
}

func TestEntriesPastRaftsEndAreNeitherBackedUpNorSalvaged(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	stays := true
	m := foundMarket(t, keepertest.Options{OnRaft: true, Configure: func(_ uint64, config *keeper.Config) {
		if stays {
			config.NewReplica = func(c consensus.Config) (keeper.Replica, error) { return staysOnRaft{get(keeper.NewReplica(c))}, nil }
		}
	}})
	m.Until("rules 7 are ordered", func() bool {
		_, err := m.AsOperator().Activate(t.Context(), 0, time.Minute)
		return err == nil
	})
	e := m.Seal(m.Hosts...)
	m.Open(e, m.Hosts...)
	m.Vote(e, m.Hosts...)
	m.RunTo(2, pb.Phase_PHASE_WAITING)
	end := m.Answer(1).GetCommit()
	m.Stop(1)
	onRaft := copyOf(t, m.data)

	stays = false
	m.Start(1)
	m.takeSeven("void on Raft")
	m.Stop(1)
	// As if Raft had committed those batches too, at other indexes.
	peeked := get(setup.PeekLog(get(get(disk.OS(m.data)).Sub(setup.LogFolder))))
	log := get(setup.OpenData(get(disk.OS(onRaft)), m.Network, 1)).Log
	last := get(log.LastIndex())
	term := get(log.Term(last))
	for entry, err := range peeked.Entries(end+1, peeked.LastIndex) {
		last++
		const formatProposal = 1
		data := binary.BigEndian.AppendUint64([]byte{formatProposal}, uint64(get(entry, err).Stamp))
		get(0, log.Append(&raftpb.HardState{Term: &term, Commit: new(last)}, []*raftpb.Entry{{Index: new(last), Term: &term, Data: append(data, entry.Data...)}}))
	}
	get(0, errors.Join(log.Sync(), log.Close(), peeked.Close()))

	if books := m.salvaged(onRaft); books.has("void on Raft") || books.GetVersion() != protocol.Version7 {
		t.Errorf("Raft's disk gives rules %d and the orders %v", books.GetVersion(), books.GetOrders())
	}
	for _, survivors := range [][]string{{onRaft, m.data}, {m.data, onRaft}} {
		if books := m.salvaged(survivors...); !books.has("void on Raft") {
			t.Errorf("%v give the orders %v", survivors, books.GetOrders())
		}
	}
}

// On signed votes a disk stores its commit with the next write, so its tail is the rule.
func TestATailOfSignedVotesIsReplayed(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	m := newMarket(t)
	before := get(setup.OpenData(get(disk.OS(m.settle(1))), m.Network, 1)).Log
	defer before.Close()
	m.takeSeven("in the tail")
	m.Stop(1)
	log := get(setup.OpenData(get(disk.OS(m.data)), m.Network, 1)).Log
	get(0, errors.Join(log.Write(0, nil, before.Meta()), log.Sync(), log.Close()))
	if m.logOf(m.data).End > get(before.LastIndex()) {
		t.Fatal("the disk knows that the debit is committed")
	}
	if books := m.salvaged(m.data); !books.has("in the tail") {
		t.Errorf("it gives the orders %v", books.GetOrders())
	}
}
