package ledger_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const fleetFunds, fleetAllowance = 100_000_000, 30_000

func ownerWithToken(t *testing.T, machines uint32) (*ledgertest.Net, *ledgertest.Owner) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, score, score}})
	o := n.NewMarkedOwner("acme", fleetFunds)
	accept(t, o.Give(&pb.OwnerOrder{Token: ledgertest.Token("token", machines, fleetAllowance, math.MaxInt64)}))
	return n, o
}

// enrolTogether logs each of so many enrolments twice in one entry, and returns the keys of those that counted.
func enrolTogether(n *ledgertest.Net, o *ledgertest.Owner, count int) (enrolled [][]byte) {
	var commands []*pb.Command
	for i := range count {
		name := fmt.Sprint("acme/", i)
		command := o.EnrolmentCommand(n.NewHost(name), "token", name)
		commands = append(commands, command, command)
	}
	for i, result := range n.Log(commands...) {
		if result.Changes {
			enrolled = append(enrolled, commands[i].GetEnrolment().GetHost())
		}
	}
	return enrolled
}

func TestATokenEnrolsJustItsNumberInOneEntry(t *testing.T) {
	n, o := ownerWithToken(t, 50)
	n.Settle()
	equal(t, "machines", len(enrolTogether(n, o, 60)), 50)
	n.Settle()
	equal(t, "machines of a replay", len(enrolTogether(n, o, 60)), 0)
	owner, fee := n.AccountOf(o.Public()), ledgertest.Params().GetFee()
	equal(t, "the owner's balance", owner.GetBalance(), fleetFunds-50*fleetAllowance-51*fee)
	equal(t, "its tokens", len(owner.GetTokens()), 0)
	equal(t, "its nonce", owner.GetNonce(), 1)
	first := n.NewHost("acme/0")
	equal(t, "the refusal of a repeat", n.Post(o.EnrolmentCommand(first, "token", "acme/0")).Err, nil)
	accept(t, first.Claim(score, score))
}

func TestATokenDoesNoMoreThanItSays(t *testing.T) {
	n, o := ownerWithToken(t, 5)
	h := n.NewHost("new")
	seen := o.EnrolmentCommand(n.NewHost("seen"), "token", "acme/1")
	accept(t, n.Post(seen))
	copied := o.EnrolmentCommand(h, "token", "")
	copied.GetEnrolment().TokenSignature = seen.GetEnrolment().GetTokenSignature()
	wantRefusal(t, n.Post(copied), pb.Reason_REASON_BAD_SIGNATURE)
	unwilling := o.EnrolmentCommand(h, "token", "")
	unwilling.GetEnrolment().Signature = unwilling.GetEnrolment().GetTokenSignature()
	wantRefusal(t, n.Post(unwilling), pb.Reason_REASON_BAD_SIGNATURE)
	wantRefusal(t, n.Post(o.EnrolmentCommand(n.Hosts[0], "token", "")), pb.Reason_REASON_CONFLICT)
	wantRefusal(t, n.Post(o.EnrolmentCommand(h, "token", "acme/1")), pb.Reason_REASON_CONFLICT)
	wantRefusal(t, n.Post(o.EnrolmentCommand(h, "token", "rival/1")), pb.Reason_REASON_WRONG_KEY)
	wantRefusal(t, n.Post(n.NewOwner("rival", fleetFunds).EnrolmentCommand(h, "token", "")), pb.Reason_REASON_NOT_FOUND)

	accept(t, o.Give(&pb.OwnerOrder{Token: ledgertest.Token("dear", 1, fleetFunds, math.MaxInt64)}))
	wantRefusal(t, n.Post(o.EnrolmentCommand(h, "dear", "")), pb.Reason_REASON_UNFUNDED)
	accept(t, o.Give(&pb.OwnerOrder{Token: ledgertest.Token("token", 0, 0, 0)}))
	wantRefusal(t, n.Post(o.EnrolmentCommand(h, "token", "")), pb.Reason_REASON_NOT_FOUND)

	for i := range protocol.MaxTokens - 1 {
		accept(t, o.Give(&pb.OwnerOrder{Token: ledgertest.Token(fmt.Sprint(i), 1, 1, n.Now+1000)}))
	}
	wantRefusal(t, o.Give(&pb.OwnerOrder{Token: ledgertest.Token("one more", 1, 1, n.Now+1000)}), pb.Reason_REASON_LIMIT)
	n.RunTo(n.Now + 1001)
	wantRefusal(t, n.Post(o.EnrolmentCommand(h, "0", "")), pb.Reason_REASON_TOO_LATE)
	n.Settle()
	equal(t, "the tokens that are left", len(n.AccountOf(o.Public()).GetTokens()), 1)
}

func TestOneOrderChangesManyMachinesOrNone(t *testing.T) {
	const count = 129
	n, o := ownerWithToken(t, count)
	machines := enrolTogether(n, o, count)
	changes := func(allowance uint64, keys ...[]byte) (all []*pb.MachineChange) {
		for _, key := range slices.SortedFunc(slices.Values(keys), bytes.Compare) {
			all = append(all, &pb.MachineChange{Machine: key, Allowance: &allowance})
		}
		return all
	}
	before := n.AccountOf(o.Public()).GetBalance()
	wantRefusal(t, o.Give(&pb.OwnerOrder{Changes: changes(0, machines[0], n.Hosts[0].Public())}), pb.Reason_REASON_WRONG_KEY)
	wantRefusal(t, o.Give(&pb.OwnerOrder{Changes: changes(0, machines[0], machines[0])}), pb.Reason_REASON_MALFORMED)
	wantRefusal(t, o.Give(&pb.OwnerOrder{Changes: changes(1<<63+fleetAllowance, machines[:2]...)}), pb.Reason_REASON_UNFUNDED)
	wantRefusal(t, o.Give(&pb.OwnerOrder{Changes: changes(fleetFunds/100, machines...)}), pb.Reason_REASON_UNFUNDED)

	order := &pb.OwnerOrder{Changes: changes(fleetAllowance+7, machines...)}
	order.GetChanges()[0].NewSigner = n.NewHost("next key").Public()
	accept(t, o.Give(order))
	equal(t, "the owner's balance", n.AccountOf(o.Public()).GetBalance(), before-7*count-2*ledgertest.Params().GetFee())
	for _, c := range order.GetChanges() {
		machine := n.AccountOf(c.GetMachine())
		equal(t, "a machine's balance", machine.GetBalance(), fleetAllowance+7)
		equal(t, "its signer", string(machine.GetSigner()), string(c.GetNewSigner()))
	}
}

func TestATakeoverEndsTheThiefsTokenAndAddressAtOnce(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	g := newGuardedOwner(t)
	accept(t, g.Order(g.Delay(payoutDelayMs)))
	accept(t, g.Post(g.order(g.owner, &pb.OwnerOrder{Address: thiefsTag, Encrypted: ledgertest.Encrypted(1), Withdrawal: new(uint64(1)), Token: ledgertest.Token("thief", 1, 1, math.MaxInt64)})))
	accept(t, g.Post(g.takeover()))
	if a := g.AccountOf(g.owner.Public()); !proto.Equal(a.GetPayee(), &pb.Payee{LastCredit: ledgertest.Funds}) || len(a.GetTokens()) > 0 {
		t.Errorf("the account is %v", a)
	}
}

func TestAnOwnersChangesAreBoundedByItsMachines(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	const count, fitting = 128, 6
	n, o := ownerWithToken(t, count)
	machines := enrolTogether(n, o, count)
	changeAll := func(keys [][]byte) ledger.Result {
		order := new(pb.OwnerOrder)
		for _, key := range slices.SortedFunc(slices.Values(keys), bytes.Compare) {
			order.Changes = append(order.Changes, &pb.MachineChange{Machine: key, Allowance: new(uint64(fleetAllowance))})
		}
		return o.Give(order)
	}
	for range fitting {
		accept(t, changeAll(machines))
	}
	wantRefusal(t, changeAll(machines[:1]), pb.Reason_REASON_LIMIT)
	n.Settle()
	accept(t, changeAll(machines))
	for i := range 17 {
		machines = append(machines, n.NewHost(fmt.Sprint("stranger ", i)).Public())
	}
	stray := changeAll(machines)
	wantRefusal(t, stray, pb.Reason_REASON_WRONG_KEY)
	equal(t, "whether an order about strangers is logged", stray.NeedsEntry(), false)
}
