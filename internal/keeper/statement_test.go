package keeper_test

import (
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// statementAt waits until one keeper gives a host's whole statement.
func statementAt(t *testing.T, c *keepertest.Cluster, id uint64, host string) (lines []*pb.Line) {
	t.Helper()
	c.Until("the keeper gives a statement", func() bool {
		lines = nil
		for line, err := range c.Client.At(id).Statement(t.Context(), host, 0, 0) {
			if client.Retryable(err) {
				return false
			}
			lines = append(lines, get(line, err))
		}
		return true
	})
	return lines
}

func equalLines(a, b *pb.Line) bool { return proto.Equal(a, b) }

func transfer(t *testing.T, c *keepertest.Cluster, id string, transfers ...*pb.Transfer) {
	order := c.Operator.Order(&pb.Order{Id: id, Epoch: c.Epoch().GetNumber(), Transfers: transfers})
	get(c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: order}))
}

func TestStatementsAddUpAndOnlyGrowThroughRestartsAndRefills(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	var shown []*pb.Line
	check := func() {
		t.Helper()
		account := get(c.Client.GetAccount(t.Context(), &pb.GetAccountRequest{Host: "host-0"})).GetAccount()
		for _, k := range c.Network.GetKeepers() {
			lines := statementAt(t, c, k.GetId(), "host-0")
			if held := get(protocol.AddUp(0, lines)); held != protocol.Total(account) {
				t.Fatalf("keeper %d's lines come to %d, and the account is %v", k.GetId(), held, account)
			}
			if len(lines) < len(shown) || !slices.EqualFunc(lines[:len(shown)], shown, equalLines) {
				t.Fatalf("keeper %d shows %v after %v", k.GetId(), lines, shown)
			}
			shown = lines
		}
	}
	for id := uint64(1); id <= 3; id++ {
		transfer(t, c, fmt.Sprint("payout-", id), &pb.Transfer{Host: c.Hosts[0].Public(), Debit: id})
		check()
		c.Stop(id)
		if id > 1 {
			c.Disk(id).Wipe()
		}
		c.Start(id)
		c.Leader()
		check()
		c.Play()
	}
	check()
	var kinds []string
	for _, line := range shown[:4] {
		kinds = append(kinds, pb.Word(line.GetKind())+line.GetOrder())
	}
	if len(shown) != 10 || !slices.Equal(kinds, []string{"opening", "debitpayout-1", "fee", "reward"}) {
		t.Errorf("the statement is %v", shown)
	}
}

func TestLinesAreProvenOnlyByAMajorityAndReadWithoutOneOnceSettled(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, ctx := keepertest.New(t, keepertest.Options{Keepers: 3}), t.Context()
	key := c.Hosts[0].Public()
	c.Play()
	transfer(t, c, "payout", &pb.Transfer{Host: key, Debit: 5})
	lines := statementAt(t, c, 1, "host-0")
	for _, line := range lines {
		signed := get(c.Client.ProveLines(ctx, &pb.ProveLinesRequest{Epoch: line.GetEpoch(), Host: key, Lines: []uint32{line.GetIndex()}})).GetStatement()
		if !equalLines(signed.GetLines()[0], line) {
			t.Errorf("%v is proven as %v", line, signed)
		}
		signed.Lines[0].Amount++
		if proof.VerifyLines(c.Network, signed) == nil {
			t.Errorf("another amount verifies: %v", signed)
		}
	}
	for _, r := range []*pb.ProveLinesRequest{{Epoch: 2, Host: key, Lines: []uint32{1}}, {Epoch: 3, Host: key, Lines: []uint32{0}}} {
		wantReason(t, pb.Reason_REASON_NOT_FOUND, failure(c.Client.ProveLines(ctx, r)))
	}
	paidTwice := &pb.ProveLinesRequest{Epoch: 2, Host: key, Lines: []uint32{0, 0}}
	for _, r := range []*pb.ProveLinesRequest{{Epoch: 1, Host: key}, {Host: key, Lines: []uint32{0}}, {Epoch: 1, Host: key[1:], Lines: []uint32{0}}, paidTwice} {
		wantReason(t, pb.Reason_REASON_MALFORMED, failure(c.Client.ProveLines(ctx, r)))
	}
	for _, token := range []string{"?", "1", "0.0", "1.0x", "1.4294967296"} {
		wantReason(t, pb.Reason_REASON_MALFORMED, failure(c.Client.ListStatement(ctx, &pb.ListStatementRequest{Host: "host-0", PageToken: token})))
	}
	wantReason(t, pb.Reason_REASON_NOT_FOUND, failure(c.Client.ListStatement(ctx, &pb.ListStatementRequest{Host: "nobody"})))

	c.Stop(2)
	c.Stop(3)
	alone := c.Client.At(1)
	wantReason(t, pb.Reason_REASON_UNAVAILABLE, failure(alone.ProveLines(ctx, &pb.ProveLinesRequest{Epoch: 1, Host: key, Lines: []uint32{0}})))
	wantReason(t, pb.Reason_REASON_UNAVAILABLE, failure(alone.ListStatement(ctx, &pb.ListStatementRequest{Host: hex.EncodeToString(key)})))
	settled := get(alone.ListStatement(ctx, &pb.ListStatementRequest{Host: hex.EncodeToString(key), LastEpoch: 1, OldestFirst: true})).GetLines()
	if !slices.EqualFunc(settled, lines[:len(lines)-1], equalLines) {
		t.Errorf("without a quorum, epoch 1 has %v", settled)
	}
}
