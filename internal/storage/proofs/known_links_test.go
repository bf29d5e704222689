package proofs

import (
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
)

func TestKnownIssueThinKeeperLinks(t *testing.T) {
	// The link carries 2 Mbit/s, so the two copies of all proofs need 2.4 s.
	const byteTime, proofs, proofBytes = 4 * time.Microsecond, 20, 15_000
	type packet struct {
		arrivesAt time.Duration
		deliver   func()
	}
	c := newCluster(t, 5)
	sender, send := c.machines[0], c.machines[0].store.config.Send
	var onTheWay []packet
	var freeAt time.Duration
	sentBytes := 0
	sender.store.config.Send = func(to uint64, data []byte, urgent bool) bool {
		freeAt, sentBytes = max(freeAt, c.now)+time.Duration(len(data))*byteTime, sentBytes+len(data)
		onTheWay = append(onTheWay, packet{freeAt, func() { send(to, data, urgent) }})
		return true
	}
	for range proofs {
		c.begin(sender, proofBytes)
	}
	c.until("all saves ended", func() bool {
		for ; len(onTheWay) > 0 && onTheWay[0].arrivesAt <= c.now; onTheWay = onTheWay[1:] {
			onTheWay[0].deliver()
		}
		return c.unsaved == 0
	})
	copies := sentBytes / (proofs * proofBytes)
	knownbug.Want(t, copies == 2, "a link that is only busy carried %d copies of each proof, where 2 are needed", copies)
}
