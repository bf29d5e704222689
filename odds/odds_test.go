package odds

import (
	"math"
	"math/big"
	"testing"
)

// TestPublishedFigures checks each figure to the digits that it is quoted with.
func TestPublishedFigures(t *testing.T) {
	for _, figure := range []struct {
		name            string
		got, want, unit float64
	}{
		{"40% wins one committee", Capture(128, 0.40), 4.8e-10, 1e-11},
		{"45% wins one committee", Capture(128, 0.45), 3.5e-7, 1e-8},
		{"49% wins one committee", Capture(128, 0.49), 2.5e-5, 1e-6},
		{"50% wins one committee", Capture(128, 0.50), 6.3e-5, 1e-6},
		{"40% wins one of 10,000", Any(Capture(128, 0.40), 10000), 0.000005, 1e-6},
		{"45% wins one of 10,000", Any(Capture(128, 0.45), 10000), 0.0034, 1e-4},
		{"49% wins one of 10,000", Any(Capture(128, 0.49), 10000), 0.22, 0.01},
		{"40% fails one of 4,000", Any(Capture(128, 0.40), 4000), 0.000002, 1e-6},
		{"45% fails one of 4,000", Any(Capture(128, 0.45), 4000), 0.0014, 1e-4},
		{"49% fails one of 4,000", Any(Capture(128, 0.49), 4000), 0.09, 0.01},
		{"40% leaves a fake undecided", Split(128, 0.40), 0.94, 0.01},
		{"45% leaves a fake undecided", Split(128, 0.45), 0.997, 0.001},
		{"49% leaves a fake undecided", Split(128, 0.49), 0.9998, 0.0001},
		{"tries to find a captured committee", 1 / Capture(128, 0.49), 41000, 1000},
		{"30% silent", Undecided(128, 0.3), 0.213, 0.001},
		{"49% wins a redraw among the 70% who voted", Capture(128, 0.49/0.7), 0.79, 0.01},
		{"second committee resolves at 30% silent", 1 - Undecided(512, 0.3), 0.95, 0.01},
		{"1% of padding against 49.9%", Accepted(1/1.01, 0.499), 0.31, 0.01},
		{"5% of padding against 49.9%", Accepted(1/1.05, 0.499), 0.0036, 1e-4},
		{"10% of padding against 49.9%", Accepted(1/1.1, 0.499), 2.0e-5, 1e-6},
		{"the same with a second committee, at most", AcceptedWithSecond(1/1.1, 0.499), 2.9e-5, 1e-6},
		{"10% of padding against 71%", Accepted(1/1.1, 0.71), 4.8e-3, 1e-4},
		{"10% of padding passes every sample", Accepted(1/1.1, 0), 5e-6, 1e-6},
		{"no work is accepted", Accepted(0, 1), 0, 0},
	} {
		if !(math.Abs(figure.got-figure.want) <= figure.unit/2) {
			t.Errorf("%s: got %g, want %g", figure.name, figure.got, figure.want)
		}
	}
}

func exactAtLeast(k, n, percent int64) float64 {
	power := func(x, y int64) *big.Int { return new(big.Int).Exp(big.NewInt(x), big.NewInt(y), nil) }
	sum := new(big.Int)
	for i := k; i <= n; i++ {
		term := new(big.Int).Binomial(n, i)
		sum.Add(sum, term.Mul(term, power(percent, i)).Mul(term, power(100-percent, n-i)))
	}
	chance, _ := new(big.Rat).SetFrac(sum, power(100, n)).Float64()
	return chance
}

func TestTailsEqualExactArithmetic(t *testing.T) {
	for _, n := range []int64{1, 2, 7, 128, 512} {
		for _, percent := range []int64{0, 10, 30, 49, 67, 99, 100} {
			for _, k := range []int64{0, 1, n / 3, 2*n/3 + 1, n + 1} {
				got, want := AtLeast(int(k), int(n), float64(percent)/100), exactAtLeast(k, n, percent)
				if !(math.Abs(got-want) <= want*1e-10) {
					t.Errorf("%d of %d at %d%%: got %g, want %g", k, n, percent, got, want)
				}
			}
		}
	}
}

func TestAnyKeepsTinyChancesAndHandlesCertainty(t *testing.T) {
	if got := Any(1e-30, 1000); math.Abs(got/1e-27-1) > 1e-12 {
		t.Errorf("1,000 tries at 1e-30 gave %g", got)
	}
	if Any(1, 0) != 0 || Any(1, 3) != 1 || Any(0, 3) != 0 {
		t.Errorf("got %g, %g and %g, want 0, 1 and 0", Any(1, 0), Any(1, 3), Any(0, 3))
	}
}
