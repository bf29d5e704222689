package engine

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/consensus/voting"
)

// samples returns one encoded message of each kind, most of them from a real run.
func samples(t testing.TB) map[byte][]byte {
	all := map[byte][]byte{}
	note := func(m *Message) bool {
		if data := m.Encode(); len(data) > len(all[kindOf(m.Body)]) {
			all[kindOf(m.Body)] = data
		}
		return true
	}
	c := newCluster(t, 4)
	c.filter = note
	c.start(c.founded...)
	c.settle()
	c.commit(c.at(1), 500)
	_, err := c.at(1).Read()
	c.must(err)
	c.crash(4)
	c.at(4).disk.Wipe()
	c.start(4)
	c.settle()
	vote := c.at(1).state.Commit[0]
	for _, body := range []Body{&Proof{vote, vote}, &Holds{[][32]byte{vote.Block.Hash}}, &Remind{Items: append([][32]byte{}, vote.Block.Hash), After: 1}} {
		note(&Message{Run: 1, Body: body})
	}
	return all
}

func TestAMessageIsReadOnlyWhole(t *testing.T) {
	all := samples(t)
	if len(all) != len(bodies) {
		t.Fatalf("there are samples of %d kinds", len(all))
	}
	for kind, data := range all {
		if m, err := DecodeMessage(1, 2, data); err != nil || !bytes.Equal(m.Encode(), data) {
			t.Errorf("kind %d does not come back: %v", kind, err)
		}
		for size := range data {
			if _, err := DecodeMessage(1, 2, data[:size]); err == nil {
				t.Errorf("kind %d is read from %d of its %d bytes", kind, size, len(data))
			}
		}
		if _, err := DecodeMessage(1, 2, append(data, 0)); err == nil {
			t.Errorf("kind %d is read with a byte too many", kind)
		}
	}
}

// The sizes follow from docs/protocol-record.md. The hash changes if fields change places, which would misread every stored log.
func TestTheStoredFormatsStay(t *testing.T) {
	point := voting.Point{Index: 1, Hash: voting.Digest{2}}
	g := voting.Generation{Number: 3, Root: point, Roster: []uint64{4, 5}, Leader: 5}
	vote := func(kind voting.Kind) []voting.Vote {
		about := voting.Statement{Kind: kind, View: 6, Block: point, LockView: 7, After: 8}
		return []voting.Vote{{Statement: about, Keeper: 4, Runs: voting.Digest{9}, Signature: [64]byte{10}}}
	}
	state := voting.State{Generation: g, View: 11, Warrant: vote(voting.Complaint), Tip: point, Lock: vote(voting.Stored), Commit: vote(voting.Locked)}
	const pointBytes, genBytes, oneVoteBytes = 40, 8 + 40 + 24 + 8, 8 + 1 + 8 + 40 + 24 + 32 + 64
	hash := sha256.New()
	for i, value := range []struct {
		any
		bytes int
	}{
		{&storedEntry{Closing, 12, true, []byte("x"), vote(voting.Locked)}, 1 + 8 + 1 + 9 + oneVoteBytes},
		{&Snapshot{At: point, Stamp: 13, Generation: g, State: []byte("y"), Seals: []Seal{{Keeper: 4}}}, pointBytes + 8 + genBytes + 9 + 8 + 104},
		{&Meta{true, 14, state}, 1 + 8 + genBytes + 8 + 1 + pointBytes + 3*oneVoteBytes},
	} {
		data := encode(value.any)
		hash.Write(data)
		if len(data) != value.bytes {
			t.Errorf("value %d has %d bytes, not %d", i, len(data), value.bytes)
		}
	}
	entry := NewItem(Batch, []byte("z")).Link(15, true).After(point)
	hash.Write(slices.Concat(entry.Hash[:], g.ToSign(vote(voting.Leave)[0])))
	if got := hex.EncodeToString(hash.Sum(nil)[:8]); got != "bc809136a92c7dfa" {
		t.Errorf("the formats have the hash %s", got)
	}
}

// No message of one keeper may crash or halt another, or keep the rest from committing.
func FuzzMessage(f *testing.F) {
	all := samples(f)
	for kind := range byte(len(bodies)) {
		f.Add(all[kind+1])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := DecodeMessage(1, 2, data)
		if err != nil {
			return
		}
		c := started(t, 6) // the samples' certificates are of another roster
		m.Run = c.at(1).self.run
		if b, is := m.Body.(*Beat); is {
			b.For, b.Generation = c.at(2).self.run, c.at(2).state.Generation.Number
		}
		c.send(m)
		c.run(100)
		c.commit(c.at(2), 5000)
	})
}
