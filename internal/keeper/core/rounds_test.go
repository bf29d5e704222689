package core

import (
	"math"
	"testing"

	"kestrelgrid.example/assay/internal/storage/proofs"
)

func TestOpeningsGoInRoundsOnlyOverThinLinks(t *testing.T) {
	const pace = 100_000
	var all openings
	for _, step := range []struct {
		name     string
		room     proofs.Room
		underWay int64
		want     int
	}{
		{"nothing is known", proofs.Room{}, 5, math.MaxInt},
		{"the links are backed up", proofs.Room{BackedUp: true}, 5, 0},
		{"that was a slow disk", proofs.Room{BytesASecond: pace}, 5, math.MaxInt},
		{"they are thin", proofs.Room{Thin: true, BytesASecond: pace}, 5, 0},
		{"the log takes long", proofs.Room{}, 5, 0},
		{"the round is logged", proofs.Room{Thin: true, BytesASecond: pace}, 0, pace},
		{"no message was slow", proofs.Room{BytesASecond: pace}, 0, 2 * pace},
		{"they have mended", proofs.Room{Ample: true}, 5, math.MaxInt},
	} {
		all.underWay.Store(step.underWay)
		if got := all.nextRound(step.room); got != step.want {
			t.Errorf("%s: a round has %d bytes, want %d", step.name, got, step.want)
		}
	}
}
