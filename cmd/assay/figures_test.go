package main

import (
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/inspect/results"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/protocol"
)

func TestAFrozenHostsEarningsAreShownThoughNoneCanBePaid(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	expectOn(t, c, creditCommand(), 0, "1 credited", "--id", "earned", "--earnings", "host-0", "50")
	expectOn(t, c, accountCommand(), 0, "earnings 50, of which 50 can be paid now", "host-0")
	noError(t, c.AsOperator().SetFrozen(t.Context(), []string{"host-0"}, true))
	expectOn(t, c, accountCommand(), 0, "earnings 50, of which 0 can be paid now", "host-0")
	accounts := decodeAll[results.Account](t, expectOn(t, c, accountsCommand(), 0, "", "--json"))
	frozen := accounts[slices.IndexFunc(accounts, func(a results.Account) bool { return a.Name == "host-0" })]
	if frozen.Earnings != 50 || frozen.Payable != 0 {
		t.Errorf("the list has %+v", frozen)
	}
}

func TestTheNewestRulesAreNotReadyForRulesThatDoNotExist(t *testing.T) {
	t.Parallel()
	said := strings.Join(describeReadiness(operator.Readiness{Rules: protocol.Version}), "\n")
	if strings.Contains(said, "Ready for") || !strings.Contains(said, "none to activate") {
		t.Errorf("the status is:\n%s", said)
	}
}
