package socket

import (
	"net"
	"sync"
	"sync/atomic"
)

const (
	// recordBytes is the most that TLS puts in one record.
	recordBytes = 16 << 10
	// GatheredBytes fill as many records as fit the 64 KiB that a kernel passes to a network card at once.
	GatheredBytes = 3 * recordBytes
)

var gatherings = sync.Pool{New: func() any { return new(make([]byte, 0, GatheredBytes+recordBytes)) }}

// Gatherer lies beneath TLS, which sends each record by itself, and joins those of one write. They then share
// a system call, packets and acknowledgements. It relies on TLS to send one record at a time.
type Gatherer struct {
	net.Conn
	// expected is how many more bytes are sure to come.
	expected atomic.Int64
	gathered *[]byte
}

// Expect must be followed by a write of so many bytes to TLS. Records are longer than
// what they hold, so all are sent within that write, and it gets any error.
func (g *Gatherer) Expect(bytes int) { g.expected.Store(int64(bytes)) }

func (g *Gatherer) Write(record []byte) (int, error) {
	moreFollow := g.expected.Add(-int64(len(record))) > 0
	if !moreFollow && g.gathered == nil {
		return g.Conn.Write(record)
	}
	if g.gathered == nil {
		g.gathered = gatherings.Get().(*[]byte)
	}
	*g.gathered = append(*g.gathered, record...)
	if moreFollow && len(*g.gathered) < GatheredBytes {
		return len(record), nil
	}
	_, err := g.Conn.Write(*g.gathered)
	*g.gathered = (*g.gathered)[:0]
	gatherings.Put(g.gathered)
	g.gathered = nil
	if err != nil {
		return 0, err
	}
	return len(record), nil
}
