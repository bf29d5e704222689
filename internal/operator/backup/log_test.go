package backup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper/backups"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// history is a made-up log. Like Raft's, it has no entry at some indexes.
type history []consensus.Entry

func newHistory(rng *rand.Rand, entries int) (h history) {
	var index uint64
	for i := range entries {
		index += 1 + rng.Uint64N(2)
		h = append(h, consensus.Entry{Index: index, Stamp: int64(i), Data: fmt.Append(nil, rng.Uint64())})
	}
	return h
}

func (h history) log() backups.Log {
	return backups.Log{End: h[len(h)-1].Index, Entries: func(from, to uint64) iter.Seq2[consensus.Entry, error] {
		return func(yield func(consensus.Entry, error) bool) {
			for _, e := range h {
				if e.Index >= from && e.Index <= to && !yield(e, nil) {
					return
				}
			}
		}
	}}
}

func logOn(d disk.FS) *Log { return LogIn(d, []byte("network")) }

func readBack(t *testing.T, d disk.FS) (h history, _ error) {
	err := logOn(d).Read(t.Context(), nil, func(e consensus.Entry) error {
		h = append(h, e)
		return nil
	})
	return h, err
}

func TestNoEntryThatWasReportedIsLostToKillsAndPowerCuts(t *testing.T) {
	testmode.Full(t)
	for seed := range uint64(300) {
		rng, d := rand.New(rand.NewPCG(seed, 0)), memdisk.New()
		h, reported := newHistory(rng, 40), 0
		for committed := 1; committed < len(h); committed += rng.IntN(3) {
			d.StopAfter(rng.IntN(9))
			if _, err := logOn(d).extend(t.Context(), mark{}, h[:committed].log()); err == nil {
				reported = committed
			}
			d.Kill()
			if rng.IntN(2) == 0 {
				continue
			}
			d.Crash(rng)
			got, err := readBack(t, d)
			if err != nil || len(got) < reported || len(got) > 0 && !reflect.DeepEqual(got, h[:len(got)]) {
				t.Fatalf("seed %d: %d entries were reported, and the backup has %v (%v)", seed, reported, got, err)
			}
		}
	}
}

func TestADamagedOrMissingPieceIsNamedUntilAKeeperCoversIt(t *testing.T) {
	h, sound := newHistory(rand.New(rand.NewPCG(1, 0)), 9), memdisk.New()
	for _, committed := range []int{3, 6, 9} {
		get(logOn(sound).extend(t.Context(), mark{}, h[:committed].log()))
	}
	check := func(d disk.FS, name string) {
		t.Helper()
		_, err := readBack(t, d)
		wantError(t, name, err)
		get(logOn(d).extend(t.Context(), mark{}, h.log()))
		if got := get(readBack(t, d)); !reflect.DeepEqual(got, h) {
			t.Fatalf("once %s is covered, the backup has %v", name, got)
		}
	}
	names := get(sound.List())
	for _, name := range names {
		for at := range get(disk.ReadFile(sound, name)) {
			d, content := sound.Clone(), get(disk.ReadFile(sound, name))
			content[at] ^= 2
			get(0, disk.WriteFile(d, name, content))
			check(d, name)
		}
	}
	for _, name := range names[:len(names)-1] {
		d := sound.Clone()
		get(0, d.Remove(name))
		check(d, name)
	}
}

func TestAKeeperThatWasRolledBackDoesNotContinueTheLog(t *testing.T) {
	h, d := newHistory(rand.New(rand.NewPCG(1, 0)), 9), memdisk.New()
	get(logOn(d).extend(t.Context(), mark{}, h[:6].log()))
	if _, err := logOn(d).extend(t.Context(), mark{}, h[:4].log()); !errors.Is(err, errBackupAhead) {
		t.Errorf("a shorter log gives %v", err)
	}
	h[5].Data = []byte("another batch")
	if _, err := logOn(d).extend(t.Context(), mark{}, h.log()); !epochs.IsForeign(err) {
		t.Errorf("another history gives %v", err)
	}
}

// debit returns a copy of the data folder that knows a debit to be committed.
func (m *market) debit(id string) string {
	get(m.AsOperator().Transfer(m.t.Context(), id, []csvfile.Amount{{Name: "host-1", Amount: 7}}, operator.Debit))
	get(0, m.AsOperator().Release(m.t.Context()))
	m.Stop(1)
	defer m.Start(1)
	return copyOf(m.t, m.data)
}

func TestAnEpochReplacesItsOwnPiecesAndNoOtherHistorys(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	m, dir := newMarket(t), t.TempDir()
	early := m.settle(1)
	get(m.backUp(dir, m.debit("paid")))
	first := m.settle(2)
	pieces := get(filepath.Glob(filepath.Join(dir, entriesFolder, "*")))

	m.putBack(early)
	if held, err := m.backUp(dir, m.settle(2)); held != 1 || !epochs.IsForeign(err) {
		t.Errorf("an epoch without the debit gives %d epochs and %v", held, err)
	}
	get(m.backUp(dir, first))
	m.expectWhole(dir, 2)
	if _, err := os.Stat(pieces[0]); err == nil {
		t.Errorf("%s is left", pieces[0])
	}
}

func FuzzPiece(f *testing.F) {
	network, written := []byte("network"), piece{entries: newHistory(rand.New(rand.NewPCG(1, 0)), 3)}
	whole := written.encode(network)
	f.Add(whole[:len(whole)-checksumSize])
	f.Fuzz(func(t *testing.T, data []byte) {
		data = binary.BigEndian.AppendUint32(data, disk.Checksum(data))
		if p, err := parsePiece("piece", data, network, written.span()); err == nil && !bytes.Equal(p.encode(network), data) {
			t.Errorf("read %v", p)
		}
	})
}

func TestOfTwoSurvivorsTailsTheOneOfTheLaterTermIsReplayed(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	m := foundMarket(t, keepertest.Options{OnRaft: true})
	m.settle(1)
	get(m.AsOperator().Transfer(t.Context(), "in doubt", []csvfile.Amount{{Name: "host-1", Amount: 7}}, operator.Debit))
	index := m.Answer(1).GetBookedIndex()
	m.Stop(1)
	// Neither disk knows the debit's entry to be committed. On one, a later leader has replaced it.
	later := copyOf(t, m.data)
	for _, data := range []string{m.data, later} {
		log := get(setup.OpenData(get(disk.OS(data)), m.Network, 1)).Log
		hard := &raftpb.HardState{Term: new(get(log.Term(index)) + 1), Commit: new(index - 1)}
		var replacement []*raftpb.Entry
		if data == later {
			replacement = []*raftpb.Entry{{Index: &index, Term: hard.Term}}
		}
		get(0, errors.Join(log.Append(hard, replacement), log.Sync(), log.Close()))
	}
	for _, c := range []struct {
		survivors []string
		orders    int
	}{{[]string{m.data}, 1}, {[]string{m.data, later}, 0}, {[]string{later, m.data}, 0}} {
		b := get(OpenOrCreate(t.TempDir(), "", m.Network, m.Genesis))
		for _, data := range c.survivors {
			get(0, b.Salvage(t.Context(), data, 1))
		}
		if orders := get(b.Books(t.Context())).GetOrders(); len(orders) != c.orders {
			t.Errorf("%v give the orders %v", c.survivors, orders)
		}
		get(0, b.Close())
	}
}
