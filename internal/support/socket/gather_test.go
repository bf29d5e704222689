package socket

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
)

// recorder keeps what is written to it, or fails.
type recorder struct {
	net.Conn
	writes [][]byte
	err    error
}

func (r *recorder) Write(p []byte) (int, error) {
	r.writes = append(r.writes, bytes.Clone(p))
	return len(p), r.err
}

// writeRecords does what TLS does with a write, and returns all that it has sent.
func writeRecords(g *Gatherer, data []byte, recordSize int) (sent []byte, err error) {
	const overhead = 22
	g.Expect(len(data))
	for part := range slices.Chunk(data, recordSize) {
		record := slices.Concat(make([]byte, overhead), part)
		if _, err := g.Write(record); err != nil {
			return sent, err
		}
		sent = append(sent, record...)
	}
	return sent, nil
}

func TestAWritesRecordsAreJoinedAndAllSentBeforeItReturns(t *testing.T) {
	random, beneath := rand.New(rand.NewPCG(1, 2)), new(recorder)
	g := &Gatherer{Conn: beneath}
	for range 300 {
		data := make([]byte, max(random.IntN(9)*recordBytes+random.IntN(100)-50, 1))
		_, _ = rand.NewChaCha8([32]byte{byte(len(data))}).Read(data)
		recordSize := []int{1200, recordBytes}[random.IntN(2)]
		beneath.writes = nil
		sent, err := writeRecords(g, data, recordSize)
		if err != nil || !bytes.Equal(slices.Concat(beneath.writes...), sent) {
			t.Fatalf("%d bytes in records of %d did not arrive whole: %v", len(data), recordSize, err)
		}
		if recordSize == recordBytes && len(beneath.writes) > len(data)/GatheredBytes+2 {
			t.Errorf("%d bytes took %d writes", len(data), len(beneath.writes))
		}
	}
}

func TestAWriteGetsTheErrorOfItsJoinedRecords(t *testing.T) {
	g := &Gatherer{Conn: &recorder{err: net.ErrClosed}}
	if _, err := writeRecords(g, make([]byte, 2*recordBytes), recordBytes); !errors.Is(err, net.ErrClosed) {
		t.Errorf("it got %v", err)
	}
}
