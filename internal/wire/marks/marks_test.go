package marks

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestChangesLeadFromAnyMarksToAnyOthers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		claims := rapid.Uint32Range(1, 100).Draw(t, "claims")
		draw := func() Marks {
			m := New(claims)
			for _, claim := range rapid.SliceOf(rapid.Uint32Max(claims-1)).Draw(t, "marked") {
				m.Of(Mark(rapid.IntRange(0, int(count)-1).Draw(t, "mark"))).Add(claim)
			}
			return m
		}
		before, after := draw(), draw()
		kept := slices.Clone(before)
		got, err := before.With(after.Since(before))
		if err != nil || !bytes.Equal(got, after) || !bytes.Equal(before, kept) {
			t.Errorf("got %x (%v), want %x", got, err, after)
		}
	})
}

func TestChangesThatDoNotFitAreRefused(t *testing.T) {
	for _, changes := range []*pb.MarkChanges{{Gaps: []uint32{5}, Values: []byte{1}}, {Gaps: []uint32{0}}} {
		if _, err := New(8).With(changes); err == nil {
			t.Errorf("%v passed", changes)
		}
	}
}
