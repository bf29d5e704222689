package proofs

import "time"

// fastBytesASecond is the pace from which links need no sparing. Five keepers then save a proof in less than the 2 ms
// that a host waits for each other host, so none takes its opening to a second keeper.
const fastBytesASecond = 2 << 20

// Room says what the links to other keepers can take. Save takes any number of proofs, but what waits
// in a socket cannot be called back, and crowds out the log. See journal/thin-links.md.
type Room struct {
	// Ample is set while proofs are saved so fast that none should wait. The rest is then empty.
	Ample bool
	// BackedUp is set while the links are full, and have over a second's work.
	BackedUp bool
	// Thin is set while the links are known to set the pace, and not a disk.
	Thin bool
	// BytesASecond is the pace at which proofs were last saved, or zero if none were lately.
	BytesASecond int
}

// Room returns the state of the links at the last Step, to whose goroutine it belongs.
func (s *Store) Room(now time.Duration) Room {
	p := &s.saver.pace
	rate := p.rate(now)
	if rate >= fastBytesASecond {
		return Room{Ample: true}
	}
	return Room{BackedUp: s.links.full() && p.underWayBytes > rate, Thin: s.links.thin(now), BytesASecond: rate}
}

// pace is how fast batches are saved.
type pace struct {
	underWayBytes int
	bytesASecond  int
	measuredAt    time.Duration
}

func (p *pace) noteSaved(b *batch, now time.Duration) {
	took := max(now-b.madeAt, batchGap)
	p.bytesASecond, p.measuredAt = int(float64(b.aheadBytes)/took.Seconds()), now
}

func (p *pace) rate(now time.Duration) (bytesASecond int) {
	if now-p.measuredAt > saveLife {
		return 0
	}
	return p.bytesASecond
}
