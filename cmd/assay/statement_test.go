package main

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAStatementAddsUpAndItsAmountsAreProvenOffline(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	c.Play()
	order := c.Operator.Order(&pb.Order{Id: "@payout 7", Epoch: 2, Transfers: []*pb.Transfer{{Host: c.Hosts[0].Public(), Debit: 777}}})
	if _, err := c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: order}); err != nil {
		t.Fatal(err)
	}
	found, err := c.Client.GetAccount(t.Context(), &pb.GetAccountRequest{Host: "host-0"})
	if err != nil {
		t.Fatal(err)
	}
	var sum int64
	var kinds []string
	for text := range strings.Lines(expectOn(t, c, statementCommand(), 0, "", "host-0", "--json")) {
		var line struct {
			Kind                 string
			Epoch, Amount, Total int64
		}
		err := json.Unmarshal([]byte(text), &line)
		if sum += line.Amount; err != nil || line.Total != sum || line.Epoch == 0 {
			t.Errorf("the sum is %d after %s: %v", sum, text, err)
		}
		kinds = append(kinds, line.Kind)
	}
	if got := strings.Join(kinds, " "); got != "opening fee reward debit" || uint64(sum) != protocol.Total(found.GetAccount()) {
		t.Errorf("the lines are %s, and come to %d; the account is %v", got, sum, found)
	}
	expectOn(t, c, statementCommand(), 0, "+2560", "host-0")
	// A proof that ended with epoch 1 would have a reader who pages miss the debit.
	expectOn(t, c, statementCommand(), exitBadInput, "of 1 and 2: prove each epoch in turn, with --epoch", "host-0", "--skip", "0", "--proof")
	expectOn(t, c, statementCommand(), 0, "2560", "host-0", "--epoch", "1", "--skip", "1", "--proof")
	expectOn(t, c, statementCommand(), 0, "777", "host-0", "--skip", "3", "--proof")
	expectOn(t, c, statementCommand(), 0, ",'@payout 7,", "host-0", "--csv", "--from", "2")
	expectOn(t, c, statementCommand(), 0, "no such line", "host-0", "--order", "other")
	expectOn(t, c, statementCommand(), exitBadAnswer, "", "host-0", "--order", "other", "--proof")
	expectOn(t, c, statementCommand(), exitBadInput, "one epoch", "host-0", "--proof")
	expectOn(t, c, statementCommand(), exitBadInput, "", "host-0", "--from", "2", "--to", "1")
	expectOn(t, c, statementCommand(), exitBadInput, "", "nobody")
	debit := expectOn(t, c, statementCommand(), 0, "", "host-0", "--order", "@payout 7", "--proof")
	verdict := expectOn(t, c, verdictCommand(), 0, "", "--epoch", "1", "--host", "host-0", "--json")
	export := filepath.Join(t.TempDir(), "epoch-1")
	expectOn(t, c, exportCommand(), 0, "Wrote", "--epoch", "1", "--out", export)
	for id := range uint64(3) {
		c.Stop(id + 1)
	}

	expectOn(t, c, verifyCommand(), 0, `debit -777, by order "@payout 7"`, fileHolding(t, debit))
	expectOn(t, c, verifyCommand(), exitBadAnswer, "", fileHolding(t, strings.Replace(debit, `"-777"`, `"-778"`, 1)))
	expectOn(t, c, verifyCommand(), 0, "reward +2560", fileHolding(t, verdict))
	expectOn(t, c, verifyCommand(), exitBadAnswer, "", fileHolding(t, strings.Replace(verdict, `"2560"`, `"2561"`, 1)))
	expectOn(t, c, auditCommand(), 0, "2 proven lines", export, "--proof", fileHolding(t, verdict))
	expectOn(t, c, auditCommand(), exitBadInput, "epoch 2", export, "--proof", fileHolding(t, debit))
}

func TestSkipProvesEveryLineOfAnEpochThatOneProofCannotHold(t *testing.T) {
	t.Parallel()
	const credits, least = 2*proof.MaxLines + 20, 1000
	c, order := keepertest.New(t, keepertest.Options{}), &pb.Order{Id: "many", Epoch: 1}
	for i := range uint64(credits) {
		order.Transfers = append(order.Transfers, &pb.Transfer{Host: c.Hosts[0].Public(), Credit: least + i})
	}
	_, err := c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: c.Operator.Order(order)})
	noError(t, err)
	expectOn(t, c, statementCommand(), exitBadInput, "--skip", "host-0", "--epoch", "1", "--proof")
	var proven string
	for part := range 3 {
		text := expectOn(t, c, statementCommand(), 0, "", "host-0", "--epoch", "1", "--proof", "--skip", fmt.Sprint(part*proof.MaxLines))
		proven += expectOn(t, c, verifyCommand(), 0, "", fileHolding(t, text))
	}
	for i := range credits {
		if times := strings.Count(proven, fmt.Sprintf("credit +%d,", least+i)); times != 1 {
			t.Fatalf("credit %d is proven %d times", i, times)
		}
	}
	expectOn(t, c, statementCommand(), exitBadAnswer, "no such line", "host-0", "--epoch", "1", "--proof", "--skip", fmt.Sprint(3*proof.MaxLines))
}
