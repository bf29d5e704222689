package mend

import (
	"testing"
	"time"
)

func TestAScanOfAYearTakesADayAndASmallOneRestsMostly(t *testing.T) {
	const year, work = 48 * 365, 2 * time.Second
	if took := year * (work + restAfter(work, year)); took > scanGap {
		t.Errorf("a year's scan takes %v", took)
	}
	if rest := restAfter(work, 100); rest != scanRest*work {
		t.Errorf("a small scan rests for %v", rest)
	}
	if rest := restAfter(work, 10*year); rest < work {
		t.Errorf("a scan that cannot keep up rests for %v", rest)
	}
}
