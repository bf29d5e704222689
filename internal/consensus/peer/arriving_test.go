package peer

import (
	"bytes"
	"net"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"
)

func TestALongMessageIsReportedAtEvenGapsWhileItArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gaps, bytesAGap = 10, 5
		told := 0
		r := &watchedReader{Reader: iotest.OneByteReader(bytes.NewReader(make([]byte, 1+gaps*bytesAGap))), arriving: func() { told++ }}
		for _, err := r.Read(make([]byte, 100)); err == nil; _, err = r.Read(make([]byte, 100)) {
			time.Sleep(arrivingGap / bytesAGap)
		}
		if told != gaps {
			t.Errorf("it told %d times in %d gaps", told, gaps)
		}
	})
}

func TestASilentLaneIsKeptOnlyOnAFullLinkToAMemberThatIsAlive(t *testing.T) {
	for _, c := range []struct {
		full, alive bool
		want        time.Duration
	}{{false, false, silence}, {true, false, silence}, {false, true, silence}, {true, true, fullSilence}} {
		synctest.Test(t, func(t *testing.T) {
			transport, m, start := new(Transport), new(member), time.Now()
			silent, _ := net.Pipe()
			took := make(chan time.Duration)
			go func() {
				_ = transport.hearPulses(m, silent)
				took <- time.Since(start)
			}()
			for range 2 * fullSilence / pulse {
				if c.full {
					transport.slowArrival.note()
				}
				if c.alive {
					m.pulsed.note()
				}
				time.Sleep(pulse)
			}
			if got := <-took; got != c.want {
				t.Errorf("%+v: the lane was given up after %v", c, got)
			}
		})
	}
}
