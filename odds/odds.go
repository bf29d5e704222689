// Package odds gives the chances that a padded claim is accepted and that a
// verdict is undecided, and how many samples silence leaves to the keepers.
//
// The figures are binomial: each slot falls to a group of hosts with
// probability equal to its share of the weight. For an event that needs at
// least one slot more than the group expects, the real draw does no worse.
// Shares are in [0, 1]. No rule of the protocol depends on this package, so it
// is free to use floating point.
package odds

import (
	"math"

	"kestrelgrid.example/assay/committee"
)

// AtLeast returns the chance that a share of the weight holds k or more of n slots.
func AtLeast(k, n int, share float64) float64 {
	return between(k, n, n, share)
}

// Capture returns the chance that an attacker holds a quorum of one committee.
// That accepts no claim: see [Accepted].
func Capture(slots int, attacker float64) float64 {
	return AtLeast(committee.Quorum(slots), slots, attacker)
}

// Undecided returns the chance that silent hosts leave one committee short of a
// quorum. An honest claim is then upheld once its samples are covered.
func Undecided(slots int, silent float64) float64 {
	return AtLeast(slots-committee.Quorum(slots)+1, slots, silent)
}

// Split returns the chance that neither the attacker nor the rest hold a
// quorum, so that a fake which the attacker backs is left undecided.
func Split(slots int, attacker float64) float64 {
	quorum := committee.Quorum(slots)
	return between(slots-quorum+1, quorum-1, slots, attacker)
}

// Any returns the chance that at least one of several independent tries succeeds.
func Any(chance float64, tries int) float64 {
	if tries == 0 {
		return 0
	}
	return -math.Expm1(float64(tries) * math.Log1p(-chance))
}

// between returns the chance that a share holds from low to high of n slots.
// It adds the terms themselves, because one minus the rest would round a small
// tail to zero.
func between(low, high, n int, share float64) float64 {
	sum := 0.0
	for k := max(low, 0); k <= high; k++ {
		sum += math.Exp(logFactorial(n) - logFactorial(k) - logFactorial(n-k) + logPower(share, k) + logPower(1-share, n-k))
	}
	return min(sum, 1)
}

func logFactorial(n int) float64 {
	value, _ := math.Lgamma(float64(n + 1))
	return value
}

// logPower returns the logarithm of x^k, with 0^0 = 1.
func logPower(x float64, k int) float64 {
	if k == 0 {
		return 0
	}
	return float64(k) * math.Log(x)
}
