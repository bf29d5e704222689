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
	genesis, err := foundWith(t, "--hosts", fileHolding(t, "name,weight\na,50\nb,30\nc,20\n"))
	noError(t, err)
	p := genesis.GetParams()
	// After epoch 1 the weights are in units of score.
	held, needed := protocol.Total(genesis.GetAccounts()[0]), protocol.Bond(p, p.GetMinScore())+protocol.Stake(p, p.GetMinScore())
	if held < needed {
		t.Errorf("a host is given %d, and needs %d for the least claim in epoch 2", held, needed)
	}
}

func TestInitTakesNoSubtotalForAHost(t *testing.T) {
	t.Parallel()
	_, err := foundWith(t, "--hosts", fileHolding(t, "name,weight\na,100\nb,250\nc,70\nNorth hall,420\nd,30\ne,45\n"))
	if !strings.Contains(fmt.Sprint(err), "totals row") {
		t.Errorf("five hosts and a subtotal give %v", err)
	}
}
