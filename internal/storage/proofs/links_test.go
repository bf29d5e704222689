package proofs

import (
	"slices"
	"testing"
	"time"
)

const thinProofBytes = 15_000

// saveOverThinLink saves proofs at keeper 1, all of whose messages share 2 Mbit/s. It returns how many copies of each were sent.
func (c *cluster) saveOverThinLink(proofs int) (copies int) {
	const byteTime, arrivingGap = 4 * time.Microsecond, 250 * time.Millisecond
	type packet struct {
		to        uint64
		data      []byte
		arrivesAt time.Duration
	}
	sender, send := c.machines[0].store, c.machines[0].store.config.Send
	defer func() { sender.config.Send = send }()
	var onTheWay []packet
	var freeAt time.Duration
	sentBytes := 0
	sender.config.Send = func(to uint64, data []byte, _ bool) bool {
		sentBytes += len(data)
		freeAt = max(freeAt, c.now) + time.Duration(len(data))*byteTime
		onTheWay = append(onTheWay, packet{to, data, freeAt})
		return true
	}
	for range proofs {
		c.begin(c.machines[0], thinProofBytes)
	}
	c.until("all saves ended", func() bool {
		for ; len(onTheWay) > 0 && onTheWay[0].arrivesAt <= c.now; onTheWay = onTheWay[1:] {
			send(onTheWay[0].to, onTheWay[0].data, false)
		}
		// TCP shares a link among its connections, so each keeper sees bytes arrive.
		for _, p := range onTheWay {
			if c.now%arrivingGap == 0 && len(p.data) > thinProofBytes {
				c.machines[p.to-1].store.Arriving(1)
			}
		}
		return c.unsaved == 0
	})
	return sentBytes / (proofs * thinProofBytes)
}

func TestALinkThatIsOnlyBusyCarriesNoSpareCopies(t *testing.T) {
	// The two copies need 2.4 s, or more than saveLife.
	for _, proofs := range []int{20, 140} {
		c := newCluster(t, 5)
		if copies := c.saveOverThinLink(proofs); copies != 2 || len(c.saved) != proofs {
			t.Errorf("%d of %d proofs were saved, with %d copies sent of each", len(c.saved), proofs, copies)
		}
		const bytesASecond = 2e6 / 8 / 2
		if room := c.machines[0].store.Room(c.now); !room.Thin || room.BytesASecond < bytesASecond*9/10 || room.BytesASecond > bytesASecond {
			t.Errorf("after %d proofs the room is %+v", proofs, room)
		}
	}
}

func TestOnceThinLinksHaveMendedAPausedKeeperIsNoticedAsSoonAsEver(t *testing.T) {
	c := newCluster(t, 5)
	c.saveOverThinLink(20)
	c.begin(c.machines[0], thinProofBytes)
	c.finish()
	c.machines[1].paused, c.machines[3].paused = true, true
	for range 4 {
		c.begin(c.machines[0], thinProofBytes)
		if took := c.finish(); took > stallLimit+5*hop {
			t.Errorf("a proof took %v", took)
		}
	}
}

func TestOneKeepersThinLinkHoldsNoProofUp(t *testing.T) {
	c := newCluster(t, 3)
	c.machines[0].unreached = []uint64{2}
	c.begin(c.machines[0], thinProofBytes)
	took := c.until("it was saved", func() bool {
		c.machines[1].store.Arriving(1)
		return c.unsaved == 0
	})
	if room := c.machines[0].store.Room(c.now); took > stallLimit+5*hop || room.Thin {
		t.Errorf("it took %v, and the room is %+v", took, room)
	}
}

func TestKeepersThatAreBusyForEverHoldNoProofOnceOthersCouldTakeIt(t *testing.T) {
	for name, test := range map[string]struct {
		busy []uint64
		// After a hiccup of all, the others answer once in each answerGap.
		answerGap time.Duration
	}{
		"one":                     {[]uint64{2}, hop},
		"two":                     {[]uint64{2, 3}, hop},
		"one beside slow keepers": {[]uint64{2}, 4 * fullDelay},
	} {
		c := newCluster(t, 5)
		sender := c.machines[0]
		sender.unreached = test.busy
		c.begin(sender, thinProofBytes)
		took := c.until("it was saved", func() bool {
			for _, m := range c.machines[1:] {
				busy := slices.Contains(test.busy, m.id)
				m.paused = !busy && (c.now < time.Second || c.now%test.answerGap != 0)
				if busy {
					m.store.Arriving(sender.id)
				}
			}
			return c.unsaved == 0
		})
		if room := sender.store.Room(c.now); len(c.saved) != 1 || took > thinLife+2*time.Second || room.Thin {
			t.Errorf("%s: it took %v, the refusals are %v, and the room is %+v", name, took, c.refusals, room)
		}
	}
}
