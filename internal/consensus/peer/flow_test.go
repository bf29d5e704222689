package peer

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

// sharedLink carries lanes that are always backed up. TCP gives each its share, and fills the queue unless they are limited to less.
type sharedLink struct {
	bytesASecond       int
	trip, longestQueue time.Duration
	// othersQueue is made by traffic that the lanes cannot slow.
	othersQueue time.Duration
}

// play returns the share of the link that is used, and the mean wait in its queue, in the second half of a minute.
func (l sharedLink) play() (used float64, wait time.Duration) {
	const lanes, looks = 10, int(time.Minute / lookGap)
	flows, acknowledged := make([]flow, lanes), make([]int64, lanes)
	for i := range flows {
		flows[i].look(0, 0, l.trip)
	}
	var queue time.Duration
	for look := range looks {
		offered := 0
		for i := range flows {
			pace := flows[i].limit
			if pace == 0 {
				pace = 2 * l.bytesASecond / lanes
			}
			offered += pace
		}
		load := float64(offered) / float64(l.bytesASecond)
		queue = min(max(queue+time.Duration((load-1)*float64(lookGap)), 0), l.longestQueue)
		for i := range flows {
			acknowledged[i] += int64(min(load, 1) * float64(l.bytesASecond) / lanes * lookGap.Seconds())
			flows[i].look(acknowledged[i], 1, l.trip+queue+l.othersQueue)
		}
		if look >= looks/2 {
			used += min(load, 1) / float64(looks/2)
			wait += queue / time.Duration(looks/2)
		}
	}
	return used, wait
}

func TestLanesKeepAThinLinksQueueShortAndLeaveOtherLinksFull(t *testing.T) {
	const ms = time.Millisecond
	for name, try := range map[string]struct {
		link     sharedLink
		used     float64
		mostWait time.Duration
	}{
		"thin":                    {sharedLink{375_000, ms, 1000 * ms, 0}, 0.8, 100 * ms},
		"thin and far":            {sharedLink{375_000, 300 * ms, 1000 * ms, 0}, 0.8, 100 * ms},
		"thin, with others":       {sharedLink{1_000_000, ms, 0, 200 * ms}, 0.8, 0},
		"fast, with a long queue": {sharedLink{10_000_000, ms, 200 * ms, 0}, 0.999, 200 * ms},
		"slow, with no queue":     {sharedLink{375_000, 300 * ms, 0, 0}, 0.999, 0},
	} {
		if used, wait := try.link.play(); used < try.used || wait > try.mostWait {
			t.Errorf("%s: %.2f of the link is used, and its queue takes %v", name, used, wait)
		}
	}
}

func TestAPauseLimitsNoLaneAndALinkThatMendsIsSoonFree(t *testing.T) {
	const ms, fastBytes = time.Millisecond, 1 << 20
	var f flow
	var acknowledged int64
	play := func(looks int, bytesALook int64, trip time.Duration) (limited bool) {
		for range looks {
			acknowledged += bytesALook
			f.look(acknowledged, 1, trip)
			limited = limited || f.limit > 0
		}
		return limited
	}
	// The round trips are long once the other machine runs again, even before the lane moves.
	if play(10, 0, ms) || play(1, 0, 2000*ms) || play(10, fastBytes, 500*ms) {
		t.Error("a pause has limited the lane")
	}
	if !play(10, 1000, 2000*ms) {
		t.Error("a full link has not limited the lane")
	}
	play(int(7*time.Second/lookGap), 1000, ms)
	if f.limit != 0 {
		t.Errorf("7 s after the link has mended, the limit is %d", f.limit)
	}
}

func TestOnlyALaneThatIsLimitedWaitsBetweenWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 20
		for limit, want := range map[int64]time.Duration{0: 0, size / 8: 8 * time.Second} {
			q, began := newQueue(bulkLane), time.Now()
			q.limit.Store(limit)
			written, err := pacedWriter{t.Context(), io.Discard, q}.Write(make([]byte, size))
			if took := time.Since(began).Round(time.Millisecond); written != size || err != nil || took != want {
				t.Errorf("with a limit of %d, %d bytes took %v: %v", limit, written, took, err)
			}
		}
	})
}

func TestALaneDropsWhatItsSenderHasGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue(bulkLane)
		q.push([]byte("old"))
		time.Sleep(time.Second)
		q.push([]byte("new"))
		time.Sleep(longestWait - time.Second)
		if message, _ := q.pop(); string(message) != "new" || q.size() != 0 {
			t.Errorf("it gave %q, and holds %d bytes", message, q.size())
		}
	})
}
