package peer

import (
	"bytes"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"
)

func TestALongMessageIsReportedOnceAPulseWhileItArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pulses, bytesAPulse = 10, 5
		told := 0
		r := &watchedReader{Reader: iotest.OneByteReader(bytes.NewReader(make([]byte, pulses*bytesAPulse))), arriving: func() { told++ }}
		for _, err := r.Read(make([]byte, 100)); err == nil; _, err = r.Read(make([]byte, 100)) {
			time.Sleep(pulse / bytesAPulse)
		}
		if told != pulses {
			t.Errorf("it told %d times in %d pulses", told, pulses)
		}
	})
}
