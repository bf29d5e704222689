package engine

import (
	"bytes"
	"testing"
)

// samples returns one encoded message of each kind, most of them from a real run.
func samples(t testing.TB) map[byte][]byte {
	all := map[byte][]byte{}
	note := func(m *Message) bool {
		if data := m.Encode(); len(data) > len(all[m.Body.kind()]) {
			all[m.Body.kind()] = data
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
	for _, body := range []Body{&Proof{vote, vote}, &Remind{Items: append([][32]byte{}, vote.Block.Hash), After: 1}} {
		note(&Message{Run: 1, Body: body})
	}
	return all
}

func TestAMessageIsReadOnlyWhole(t *testing.T) {
	all := samples(t)
	if len(all) != kindProbe {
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

// No message of one keeper may crash or halt another, or keep the rest from committing.
func FuzzMessage(f *testing.F) {
	all := samples(f)
	for kind := range byte(kindProbe) {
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
