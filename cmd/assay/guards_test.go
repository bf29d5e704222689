package main

import (
	"fmt"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/protocol"
)

func TestABondThatHostsCanPayOnceButNotTwiceNeedsForce(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	c.Play()
	// A host that goes on claiming needs two bonds: one behind its weight, and one for the claim.
	tenth := balanceOf(t, c, "host-0") / 10
	expectOn(t, c, paramsCommand(), exitBadInput, "locks out 100.0%", "--bond-fixed", fmt.Sprint(6*tenth))
	expectOn(t, c, paramsCommand(), 0, "", "--bond-fixed", fmt.Sprint(4*tenth))
}

func TestInitFundsHostsWithSmallWeightsForTheirSecondClaim(t *testing.T) {
	t.Parallel()
	genesis, err := foundWith(t, "--hosts", fileHolding(t, "name,weight\na,50\nb,50\nc,50\n"))
	noError(t, err)
	p := genesis.GetParams()
	// After epoch 1 the weights are in units of score.
	held, needed := protocol.Total(genesis.GetAccounts()[0]), protocol.Bond(p, p.GetMinScore())+protocol.Stake(p, p.GetMinScore())
	if held < needed {
		t.Errorf("a host is given %d, and needs %d for the least claim in epoch 2", held, needed)
	}
}

func TestInitFundsNoHostsAlikeWhoseWeightsDiffer(t *testing.T) {
	t.Parallel()
	for rows, isFlattened := range map[string]bool{
		"a,3\nb,9\nc,27": true, "a,3\nb,9,50000000": true, "a,199\nb,900": true,
		"a,300\nb,900\nc,2700": false, "a,3,50000000\nb,9,50000000": false, "a,3,50000000\nb,900": false,
	} {
		_, err := foundWith(t, "--min-score", "200", "--force", "--hosts", fileHolding(t, "name,weight,balance\n"+rows))
		if (err != nil) != isFlattened || isFlattened && !strings.Contains(err.Error(), `"a" has no balance`) {
			t.Errorf("%q gives %v", rows, err)
		}
	}
}

func TestInitTakesNoSubtotalForAHost(t *testing.T) {
	t.Parallel()
	_, err := foundWith(t, "--hosts", fileHolding(t, "name,weight\na,100\nb,250\nc,70\nNorth hall,420\nd,30\ne,45\n"))
	if !strings.Contains(fmt.Sprint(err), "totals row") {
		t.Errorf("five hosts and a subtotal give %v", err)
	}
}
