package tournament_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/lab/tournament"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/protocol"
)

func TestNoUseOfClassesBeatsStayingInOne(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	epochs := sized(10, 40)
	main, other, both := []string{protocol.MainClass}, []string{tournament.OtherClass}, []string{protocol.MainClass, tournament.OtherClass}
	turns := func(turns ...[]string) [][]string { return turns }
	honest := tournament.PlayClasses(t, tournament.ClassStrategy{Turns: turns(other)}, epochs)
	for _, s := range []tournament.ClassStrategy{
		{Name: "one machine in two classes", Turns: turns(both)},
		{Name: "the same, claiming all its time in each", Turns: turns(both), PadPercent: 100},
		{Name: "hopping with one key", Turns: turns(main, other), OneKey: true},
		{Name: "hopping every fifth epoch", Turns: turns(main, main, main, main, main, other, other, other, other, other), OneKey: true},
		{Name: "hopping with a key in each class", Turns: turns(main, other)},
		{Name: "padding alone in a small class", Turns: turns(other), Alone: true, PadPercent: 10},
		{Name: "capturing a class", Turns: turns(other), Alone: true, Splits: true},
		{Name: "capturing a class, and padding a tenth", Turns: turns(other), Alone: true, Splits: true, PadPercent: 10},
		{Name: "capturing a class, and doubling", Turns: turns(other), Alone: true, Splits: true, PadPercent: 100},
	} {
		got := tournament.PlayClasses(t, s, epochs)
		t.Logf("%-40s %6.1f%% of honest pay; %d of %d claims were padded and passed", s.Name, 100*float64(got.CartelNet)/float64(honest.CartelNet), got.PaddedPassed, got.Claims)
		if got.CartelNet >= honest.CartelNet || got.Claims < honest.Claims {
			t.Errorf("%s earns %d from %d claims, and honest play %d from %d", s.Name, got.CartelNet, got.Claims, honest.CartelNet, honest.Claims)
		}
		if captured := s.Splits && s.PadPercent > 0; (got.PaddedPassed > 0) != captured {
			t.Errorf("%s passes %d padded claims", s.Name, got.PaddedPassed)
		}
	}
}
