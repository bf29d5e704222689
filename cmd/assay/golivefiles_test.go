package main

import (
	"fmt"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/testmode"
)

func TestGoLiveNamesTheHostsThatAShortFileLacks(t *testing.T) {
	t.Parallel()
	c, file := inShadow(t), fileHolding(t, "name,weight,balance\nhost-0,1,50000\nhost-1,1,50000\n")
	playWith(c, c.Hosts[0])
	expectOn(t, c, goLiveCommand(), exitBadInput, "lacks 2 admitted hosts", "--hosts", file)
	expectOn(t, c, goLiveCommand(), 0, "host-3", "--hosts", file, "--force")
}

func TestGoLiveDoubtsAnOwnersSubtotalWhereverItStands(t *testing.T) {
	t.Parallel()
	s := shopOn(t, inShadow(t), nil)
	s.do(fmt.Sprintf("credit --id a --name acme %s 0; credit --id b --name m1 %s 0", s.do("owner init"), s.do("host init --dir M1")))
	approved := expectOn(t, s.c, approveCommand(), 0, "", "m1", "acme", s.do("host consent acme --dir M1"))
	s.do("owner add " + approved + " 0")
	goLive := func(owner string) string {
		return "go-live --force --dry-run --hosts " + fileHolding(t, "name,weight,balance\n"+owner+"\nhost-0,1,50000\nm1,3,7000\n")
	}
	s.expect(goLive("acme,0,7000"), exitBadInput, `line 2: "acme" looks like a totals row`)
	s.expect(goLive("acme,3,9000"), exitBadInput, `line 2: "acme" looks like a totals row`)
	s.do(goLive("acme,0,7000") + " --total-balance 64000;" + goLive("acme,0,2000"))
}

// latecomersStatement goes live with old weights for four hosts that work alike. The last joins in the first paid epoch, and earns 2,560.
func latecomersStatement(t *testing.T, weights ...any) string {
	c := inShadow(t)
	playWith(c, c.Hosts[:3]...)
	file := fileHolding(t, fmt.Sprintf("name,weight,balance\nhost-0,%d,100000\nhost-1,%d,100000\nhost-2,%d,100000\nhost-3,%d,100000\n", weights...))
	expectOn(t, c, goLiveCommand(), 0, "", "--hosts", file)
	playWith(c, c.Hosts[:3]...)
	playWith(c, c.Hosts...)
	return expectOn(t, c, statementCommand(), 0, ",reward,", "host-3", "--csv")
}

func TestALatecomerDoesNotPayForAnothersOverstatedScore(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	if lines := latecomersStatement(t, 10, 10, 500, 10); !strings.Contains(lines, "reward,2560,") {
		t.Errorf("the latecomer's statement is %s", lines)
	}
}

func TestKnownIssueALatecomerThatWasUnderratedIsPaidLessAtFirst(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	lines := latecomersStatement(t, 10, 10, 10, 5)
	knownbug.Want(t, strings.Contains(lines, "reward,2560,"), "the latecomer's statement is %s", lines)
}
