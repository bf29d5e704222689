package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/inspect/results"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func decodeAll[T any](t *testing.T, text string) (values []T) {
	t.Helper()
	for decoder := json.NewDecoder(strings.NewReader(text)); decoder.More(); {
		var value T
		if err := decoder.Decode(&value); err != nil {
			t.Fatal(err)
		}
		values = append(values, value)
	}
	return values
}

func TestAccountsOrdersAndTheFeedAddUpToTheBooks(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	order := func(o *pb.Order) {
		o.Epoch = c.Epoch().GetNumber()
		if _, err := c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: c.Operator.Order(o)}); err != nil {
			t.Fatal(err)
		}
	}
	order(&pb.Order{Id: "payout", SkipShort: true, Transfers: []*pb.Transfer{{Host: c.Hosts[0].Public(), Debit: 55}, {Host: c.Hosts[1].Public(), Debit: 1 << 60}}})
	c.Play()
	order(&pb.Order{Id: "=deposit", HoldEpoch: new(uint64(9)), Transfers: []*pb.Transfer{{Host: c.NewHost("idle").Public(), Name: "idle", Credit: 777_777}}})

	now := decodeAll[results.Books](t, expectOn(t, c, booksCommand(), 0, "", "--json"))[0]
	var held uint64
	accounts := decodeAll[results.Account](t, expectOn(t, c, accountsCommand(), 0, `"name":"idle","total":777777`, "--json"))
	for _, a := range accounts {
		held += a.Total
	}
	if len(accounts) != len(c.Hosts)+1 || held != now.Held || now.Debited != "55" || now.Rewarded == "0" || now.Settled {
		t.Errorf("%d accounts hold %d, and the books are %+v", len(accounts), held, now)
	}
	if open := decodeAll[results.Books](t, expectOn(t, c, booksCommand(), 0, "", "--json", "--from", "2"))[0]; open.Credited != "777777" || open.Fees != "0" || open.Held != held {
		t.Errorf("the open epoch's books are %+v", open)
	}
	expectOn(t, c, booksCommand(), 0, fmt.Sprint(held))
	expectOn(t, c, accountsCommand(), 0, ",idle,777777,", "--csv")
	expectOn(t, c, accountsCommand(), 0, "host-3")
	expectOn(t, c, booksCommand(), exitBadInput, "has not begun", "--from", "3")
	expectOn(t, c, booksCommand(), exitBadInput, "has not begun", "--to", "3")

	orders := decodeAll[results.Order](t, expectOn(t, c, ordersCommand(), 0, `"hold_epoch":"9"`, "--json"))
	signer := fmt.Sprintf("%x", c.Operator.Public())
	if want := (results.Order{Epoch: 1, Time: orders[0].Time, ID: "payout", Does: "transfers", Transfers: 1, LeftOut: 1, Credited: "0", Debited: "55", Signer: signer}); len(orders) != 2 || orders[0] != want {
		t.Errorf("the orders are %+v", orders)
	}
	expectOn(t, c, ordersCommand(), 0, ",'=deposit,transfers hold_epoch,1,0,777777,0,", "--csv", "--from", "2")
	expectOn(t, c, ordersCommand(), 0, "payout", "--to", "1")

	feed := expectOn(t, c, followCommand(), 0, `"outcome":"passed"`, "--json", "--to", "1")
	items := decodeAll[struct {
		Cursor, Type string
		Amount, Held int64
	}](t, feed)
	var sum int64
	for _, item := range items {
		sum += item.Amount
	}
	if last := items[len(items)-1]; last.Type != "books" || last.Held != sum || uint64(sum) != held-777_777 {
		t.Errorf("the lines come to %d, and the feed ends with %+v", sum, last)
	}
	_, rest, _ := strings.Cut(feed, "\n")
	if resumed := expectOn(t, c, followCommand(), 0, "", "--json", "--to", "1", "--cursor", items[0].Cursor); resumed != rest {
		t.Errorf("after the first item come\n%s", resumed)
	}
	expectOn(t, c, followCommand(), 0, "debit -55", "--to", "1")
	expectOn(t, c, followCommand(), exitBadInput, "not the cursor", "--cursor", "12")
	expectOn(t, c, followCommand(), exitBadInput, "another network", "--cursor", "0000000001-0000000000-00000000")
	expectOn(t, c, followCommand(), exitBadInput, "another network", "--cursor", "0000000007-0000000000-00000000")
}

func TestTheBooksStayExactPast64Bits(t *testing.T) {
	t.Parallel()
	const sum = "27000000000000000000"
	c := keepertest.New(t, keepertest.Options{})
	inAndOut := &pb.Transfer{Host: c.Hosts[0].Public(), Credit: 9e18, Debit: 9e18}
	order := c.Operator.Order(&pb.Order{Id: "huge", Epoch: 1, Transfers: []*pb.Transfer{inAndOut, inAndOut, inAndOut}})
	if _, err := c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: order}); err != nil {
		t.Fatal(err)
	}
	c.Play()
	expectOn(t, c, booksCommand(), 0, `"debited": `+sum, "--json")
	expectOn(t, c, booksCommand(), 0, "27000004000000000000")
	expectOn(t, c, booksCommand(), 0, `"debited": 0`, "--json", "--from", "2")
	expectOn(t, c, ordersCommand(), 0, sum+","+sum, "--csv")
	expectOn(t, c, followCommand(), 0, `"debited":`+sum, "--json", "--to", "1")
}

func TestTheBooksOfASettledEpochNeedNoQuorum(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 5})
	c.Play()
	c.Until("two keepers have the epoch", func() bool { return min(c.Status(1).GetEpoch().GetNumber(), c.Status(2).GetEpoch().GetNumber()) == 2 })
	for id := uint64(3); id <= 5; id++ {
		c.Stop(id)
	}
	expectOn(t, c, booksCommand(), 0, "10240", "--to", "1")
}
