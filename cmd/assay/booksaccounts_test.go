package main

import (
	"encoding/json"
	"fmt"
	"math/big"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/inspect/period"
	"kestrelgrid.example/assay/internal/inspect/results"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/paging"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func accountBooks(t *testing.T, c *keepertest.Cluster, args ...string) []period.Account {
	t.Helper()
	return decodeAll[period.Account](t, expectOn(t, c, booksCommand(), 0, "", append(args, "--json")...))
}

// expectContinued checks that each closing figure of one period is an opening one of the next.
func expectContinued(t *testing.T, earlier, later []period.Account) {
	t.Helper()
	var closing, opening strings.Builder
	for _, a := range earlier {
		if a.ClosingEarnings != 0 || a.ClosingDeposit != 0 {
			fmt.Fprintln(&closing, a.Key, a.ClosingEarnings, a.ClosingDeposit)
		}
	}
	for _, a := range later {
		if a.OpeningEarnings != 0 || a.OpeningDeposit != 0 {
			fmt.Fprintln(&opening, a.Key, a.OpeningEarnings, a.OpeningDeposit)
		}
	}
	if closing.String() != opening.String() || closing.Len() == 0 {
		t.Errorf("one period closes with\n%sand the next opens with\n%s", &closing, &opening)
	}
}

// expectBooks checks that a period's columns add up to the network's totals, which count founding funds as credited.
func expectBooks(t *testing.T, c *keepertest.Cluster, accounts []period.Account) {
	t.Helper()
	first, last := accounts[0].FirstEpoch, accounts[0].LastEpoch
	books := decodeAll[results.Books](t, expectOn(t, c, booksCommand(), 0, "", "--json", "--from", fmt.Sprint(first), "--to", fmt.Sprint(last)))[0]
	sum := func(sign int64, columns func(a period.Account) []any) json.Number {
		total := new(big.Int)
		for _, a := range accounts {
			for _, cell := range columns(a) {
				amount, _ := new(big.Int).SetString(fmt.Sprint(cell), 10)
				total.Add(total, amount)
			}
		}
		return json.Number(total.Mul(total, big.NewInt(sign)).String())
	}
	got := books
	got.Credited = sum(1, func(a period.Account) []any {
		if first == 1 {
			return []any{a.Credits, a.Imported, a.OpeningEarnings, a.OpeningDeposit}
		}
		return []any{a.Credits, a.Imported}
	})
	got.Debited = sum(-1, func(a period.Account) []any { return []any{a.Debits} })
	got.Rewarded = sum(1, func(a period.Account) []any { return []any{a.Rewards} })
	got.Fees = sum(-1, func(a period.Account) []any { return []any{a.Fees} })
	got.Burnt = sum(-1, func(a period.Account) []any { return []any{a.Burns} })
	held := sum(1, func(a period.Account) []any { return []any{a.ClosingEarnings, a.ClosingDeposit} })
	if got != books || held.String() != fmt.Sprint(books.Held) {
		t.Errorf("the accounts add up to %+v and hold %s, but the books are %+v", got, held, books)
	}
}

// recordsMonth returns the month that the record's clock is in, and the start of the next.
func recordsMonth(c *keepertest.Cluster) (month string, end time.Time) {
	now := time.UnixMilli(c.Leader().GetNow()).UTC()
	return now.Format("2006-01"), time.Date(now.Year(), now.Month()+1, 1, 0, 0, 0, 0, time.UTC)
}

// skipTo moves the record's clock to an hour after a time.
func skipTo(c *keepertest.Cluster, at time.Time) {
	c.Advance(at.Add(time.Hour).Sub(time.UnixMilli(c.Leader().GetNow())))
	c.RunPast(at.UnixMilli())
}

func TestMonthsAddUpAcrossABucket(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, data, _ := withBucket(t)
	transfer := func(id string, transfers ...*pb.Transfer) {
		order := c.Operator.Order(&pb.Order{Id: id, Epoch: c.Epoch().GetNumber(), Transfers: transfers})
		_, err := c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: order})
		noError(t, err)
	}
	_, start := recordsMonth(c)
	skipTo(c, start) // so that no month ends by itself
	first, end := recordsMonth(c)
	expectOn(t, c, booksCommand(), exitBadInput, "no epoch has settled yet", "--month", first)
	inAndOut := &pb.Transfer{Host: c.Hosts[0].Public(), Credit: 9e18, Debit: 9e18}
	transfer("early", inAndOut, inAndOut, inAndOut, &pb.Transfer{Host: c.NewHost("idle").Public(), Name: "=idle", Credit: 777})
	c.Play()
	transfer("passing", &pb.Transfer{Host: c.NewHost("gone").Public(), Name: "gone", Credit: 5, Debit: 5})
	playWith(c, c.Hosts[:3]...)
	soFar := accountBooks(t, c, "--month", first)
	skipTo(c, end)
	second, _ := recordsMonth(c)
	transfer("late", &pb.Transfer{Host: c.Hosts[1].Public(), Debit: 55})
	c.Play()
	c.Play()
	awaitFirstEpochMoved(t, c, data)

	one, two := accountBooks(t, c, "--month", first), accountBooks(t, c, "--month", second)
	if len(one) != 6 || len(two) != 5 || one[0].LastEpoch != 2 || two[0].FirstEpoch != 3 || two[0].LastEpoch != 4 || fmt.Sprint(one) != fmt.Sprint(soFar) {
		t.Fatalf("the months are %+v and %+v", one, two)
	}
	expectContinued(t, one, two)
	expectBooks(t, c, one)
	expectBooks(t, c, two)
	t.Log(expectOn(t, c, booksCommand(), 0, "gone", "--month", first))
	expectOn(t, c, booksCommand(), 0, ",'=idle,,0,0,0,777,0,", "--month", first, "--csv")
	expectOn(t, c, booksCommand(), 0, ",27000000000000000000,-27000000000000000000,5120,-500,", "--month", first, "--csv")
	// An hour into a month in UTC, the last one goes on in Lima.
	expectOn(t, c, booksCommand(), 0, "-05:00 (America/Lima)", "--month", first, "--zone", "America/Lima", "--csv")
	if lima := accountBooks(t, c, "--month", first, "--zone", "America/Lima"); lima[0].FirstEpoch != 3 {
		t.Errorf("in Lima the month begins with epoch %d", lima[0].FirstEpoch)
	}
	lastDay := end.AddDate(0, 0, -1).Format(time.DateOnly)
	for _, late := range []string{expectOn(t, c, ordersCommand(), 0, "late", "--month", second), expectOn(t, c, statementCommand(), 0, "late", "host-1", "--from", lastDay)} {
		if strings.Contains(late, "early") || strings.Contains(late, "opening") {
			t.Errorf("the second month has\n%s", late)
		}
	}
	if early := expectOn(t, c, ordersCommand(), 0, "passing", "--to", lastDay); strings.Contains(early, "late") {
		t.Errorf("the first month has\n%s", early)
	}
	expectOn(t, c, ordersCommand(), exitBadInput, "no epoch was settled", "--from", lastDay, "--to", lastDay)
	expectOn(t, c, booksCommand(), exitBadInput, "settled no epoch before", "--month", "2001-01")
	expectOn(t, c, booksCommand(), exitBadInput, "reaches only to", "--month", "2999-01")
	expectOn(t, c, booksCommand(), exitBadInput, "not settled", "--to", "5", "--csv")
	expectSamePages(t, c)
}

// expectSamePages checks that sums do not depend on the size of a page.
func expectSamePages(t *testing.T, c *keepertest.Cluster) {
	read := func(size uint32) *pb.SumLinesResponse {
		all := new(pb.SumLinesResponse)
		for a, err := range paging.Items((*pb.SumLinesResponse).GetAccounts, func(token string) (*pb.SumLinesResponse, error) {
			return c.Client.SumLines(t.Context(), &pb.SumLinesRequest{FirstEpoch: 1, LastEpoch: 4, PageSize: size, PageToken: token})
		}) {
			noError(t, err)
			all.Accounts = append(all.Accounts, a)
		}
		return all
	}
	for size := uint32(1); size <= 6; size++ {
		if paged := read(size); !proto.Equal(paged, read(0)) {
			t.Errorf("pages of %d give %v", size, paged)
		}
	}
}

func TestBooksContinueAcrossARefounding(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, folder := withListedBackup(t)
	c.Play()
	expectOn(t, c, creditCommand(), 0, "", "--id", "after the last settlement", "host-0", "4321")
	c.Seal(c.Hosts...)
	c.Stop(1)
	old := accountBooks(t, c, "--from-backup", folder)
	expectOn(t, c, booksCommand(), 0, ",0,4321,0,2560,-250,", "--from-backup", folder, "--csv")
	books, err := remains{backup: folder}.replay(t.Context())
	noError(t, err)
	next := keepertest.New(t, keepertest.Options{From: books.Checkpoint})
	next.Play()
	refounded := decodeAll[period.Account](t, expectOn(t, next, booksCommand(), 0, "", "--json", "--month", monthOfEpoch(t, next, 1)))
	expectContinued(t, old, refounded)
	expectBooks(t, next, refounded)
}

func monthOfEpoch(t *testing.T, c *keepertest.Cluster, epoch uint64) string {
	books, err := c.Client.Books(t.Context(), epoch)
	noError(t, err)
	return time.UnixMilli(books.GetStamp()).UTC().Format("2006-01")
}

func TestBooksContinueAcrossGoingLive(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := inShadow(t)
	_, start := recordsMonth(c)
	skipTo(c, start)
	first, end := recordsMonth(c)
	playWith(c, c.Hosts[:3]...)
	expectOn(t, c, goLiveCommand(), 0, "", "--hosts", fileHolding(t, oldHosts))
	playWith(c, c.Hosts[:3]...)
	skipTo(c, end)
	second, _ := recordsMonth(c)
	playWith(c, c.Hosts[:3]...)
	one, two := accountBooks(t, c, "--month", first), accountBooks(t, c, "--month", second)
	expectContinued(t, one, two)
	expectBooks(t, c, one)
	expectBooks(t, c, two)
	expectOn(t, c, booksCommand(), 0, ",host-3,,0,0,100000,0,", "--month", first, "--csv")
}

func TestALongReadSaysHowFarItIs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var said strings.Builder
		cmd := booksCommand()
		cmd.SetErr(&said)
		progress := (&epochSpan{first: 11, last: 58}).showProgress(cmd)
		progress(16)
		time.Sleep(progressPause)
		progress(16)
		progress(16)
		if said.String() != "Read 32 of 48 epochs.\n" {
			t.Errorf("it says %q", &said)
		}
	})
}

func TestDatesAreReadInTheirZone(t *testing.T) {
	t.Parallel()
	for want, span := range map[string]epochSpan{
		"from 2027-03-01T00:00:00+01:00 before 2027-04-01T00:00:00+02:00 (Europe/Oslo)": {month: "2027-03", zone: "Europe/Oslo"},
		"from 2027-12-31T10:30:00Z before 2028-01-01T00:00:00Z (UTC)":                   {from: "2027-12-31T10:30", to: "2027-12-31", zone: "UTC"},
		"from 2023-10-01T01:00:00-03:00 before":                                         {month: "2023-10", zone: "America/Asuncion"}, // it had no midnight
		"not a month":                                                                   {month: "2027-13", zone: "UTC"},
		"not an epoch":                                                                  {from: "06/01/2027", zone: "UTC"},
		"is after --to":                                                                 {from: "2027-01-02", to: "2027-01-01", zone: "UTC"},
		"not the name of a time zone":                                                   {zone: "Local"},
	} {
		err := span.parse()
		if got := fmt.Sprint(span.dates(), err); !strings.Contains(got, want) {
			t.Errorf("%q lacks %q", got, want)
		}
	}
}
