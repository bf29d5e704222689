package peer

import (
	"context"
	"io"
	"net"
	"time"

	"kestrelgrid.example/assay/internal/support/dial"
	"kestrelgrid.example/assay/internal/support/wake"
)

// TCP keeps at least a few packets of each connection under way. On a thin link, those of all bulk lanes are more than its
// queue holds, so beats wait or are lost among them, and some lanes starve. A lane that is backed up and slow while its
// link's queue is long is therefore paced below what TCP would send. No other is touched. See journal/thin-links-under-signed-votes.md.

const (
	// A lane's flow is looked at every lookGap, and its pace is that of the last paceLooks.
	lookGap   = 200 * time.Millisecond
	paceLooks = 3
	// A queue is long if it adds longQueue to the usual round trip. That follows a longer one by one part in driftParts at each look.
	longQueue  = 80 * time.Millisecond
	driftParts = 100
	// No lane is limited to over fastPace, at which TCP does well enough, or to under leastPace, at which its receiver still hears it.
	leastPace, fastPace = 10 << 10, 128 << 10
	// Others may have made the queue, so a lane keeps one part in keptParts of the pace that TCP gave it.
	keptParts = 4
	// A long queue takes one part in cutParts off the limit, once in paceLooks. A short one adds one part in raiseParts at each look.
	cutParts, raiseParts = 4, 32
	// After calmLooks with no long queue, each adds half, so that a link which was only full for a moment is soon free again.
	calmLooks = 25
	// A lane that is limited spreads its bytes over writesASecond.
	writesASecond = 10
)

// flow follows one connection of a bulk lane.
type flow struct {
	// acknowledged has the count at each of the latest looks, oldest first.
	acknowledged []int64
	// At the last full looks, bytes waited and the queue was long. At the last calm ones it was short.
	full, calm int
	usualTrip  time.Duration
	// limit is in bytes a second, or zero if there is none. It was cut sinceCut looks ago, and goes no lower than floor.
	limit, floor, sinceCut int
}

// look takes the lane's bytes that are acknowledged and that wait, and the link's round trip.
func (f *flow) look(acknowledged, waiting int64, trip time.Duration) {
	f.acknowledged = append(f.acknowledged[max(len(f.acknowledged)-paceLooks, 0):], acknowledged)
	f.sinceCut++
	f.noteTrip(trip, waiting > 0)
	switch {
	case trip < f.usualTrip+longQueue:
		f.full, f.calm = 0, f.calm+1
		f.raise()
	case waiting == 0:
		f.full, f.calm = 0, 0
	default:
		f.full, f.calm = f.full+1, 0
	}
	// The first limit goes by a pace that was measured under the long queue alone. A pause of the other machine is over by then.
	isDue := f.full > paceLooks || f.full > 0 && f.limit > 0
	if isDue && f.sinceCut >= paceLooks && f.pace() < fastPace {
		f.cut()
	}
}

// noteTrip takes a long round trip for the usual one only while the lane could do nothing about it.
func (f *flow) noteTrip(trip time.Duration, isBackedUp bool) {
	switch {
	case trip == 0:
	case f.usualTrip == 0 || trip < f.usualTrip:
		f.usualTrip = trip
	case f.limit <= f.floor || !isBackedUp:
		f.usualTrip += (trip - f.usualTrip) / driftParts
	}
}

func (f *flow) pace() (bytesASecond int) {
	return int(f.acknowledged[len(f.acknowledged)-1]-f.acknowledged[0]) * int(time.Second/lookGap) / paceLooks
}

func (f *flow) cut() {
	pace := f.pace()
	if f.limit == 0 {
		f.floor = max(pace/keptParts, leastPace)
	} else {
		pace = min(max(pace, f.limit/2), f.limit) // few packets make a rough measure
	}
	f.limit, f.sinceCut = max(pace-pace/cutParts, f.floor), 0
}

func (f *flow) raise() {
	f.limit += f.limit / raiseParts
	if f.calm > calmLooks {
		f.limit += f.limit / 2
	}
	if f.limit > fastPace {
		f.limit = 0
	}
}

// watchFlow sets the limit of a bulk lane, and tells whether it is busy, until ctx ends.
// It goes by the urgent lane's round trips, which beats keep fresh.
func watchFlow(ctx context.Context, m *member, socket net.Conn, q *queue) {
	defer q.busy.Store(false)
	defer q.limit.Store(0)
	for f := new(flow); wake.Tick(ctx, lookGap, nil); {
		var trip time.Duration
		if urgent := m.urgent.Load(); urgent != nil {
			trip = dial.FlowOf(gathererOf(urgent).Conn).Trip
		}
		own := dial.FlowOf(socket)
		waiting := own.Unsent + q.unwritten.Load() + int64(q.size())
		f.look(own.Acknowledged, waiting, trip)
		q.busy.Store(waiting > int64(f.pace())/2)
		q.limit.Store(int64(f.limit))
	}
}

// pacedWriter writes no faster than a lane's limit. The kernel's own pacing would send 64 KiB at a time over a short link.
type pacedWriter struct {
	ctx context.Context
	out io.Writer
	q   *queue
}

func (w pacedWriter) Write(data []byte) (written int, err error) {
	defer w.q.unwritten.Store(0)
	for written < len(data) && err == nil {
		w.q.unwritten.Store(int64(len(data) - written))
		limit, size := w.q.limit.Load(), bufferBytes
		if limit > 0 {
			size = int(limit) / writesASecond
		}
		var n int
		n, err = w.out.Write(data[written:min(written+size, len(data))])
		written += n
		if limit > 0 {
			wake.Sleep(w.ctx, time.Duration(n)*time.Second/time.Duration(limit), nil)
		}
	}
	return written, err
}

// Busy reports whether the lane for the log's bulk messages to a keeper has over half a second's work, so that a repeat would only wait behind its original.
func (t *Transport) Busy(to uint64) bool {
	m := t.member(to)
	return m != nil && m.lanes[bulkLane].busy.Load()
}

// Thin reports whether bulk lanes to most other keepers are paced. One keeper cannot make it so by losing packets, except in a pair.
func (t *Transport) Thin() bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	thin := 0
	for _, m := range t.members {
		for _, q := range m.lanes {
			if q.limit.Load() > 0 {
				thin++
				break
			}
		}
	}
	return 2*thin > len(t.members)
}
