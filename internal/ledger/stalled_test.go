package ledger_test

import (
	"fmt"
	"math"
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestNoFreezeThawOrForgottenBackupUndoesALaterOrder(t *testing.T) {
	n := smallNet(t)
	one, other := [][]byte{n.Hosts[0].Public()}, [][]byte{n.NewOwner("other", 1).Public()}
	for _, c := range []struct{ old, later *pb.Order }{
		{&pb.Order{Freeze: one}, &pb.Order{Thaw: one}},
		{&pb.Order{Thaw: one}, &pb.Order{Freeze: one}},
		{&pb.Order{ForgetBackup: new(uint64(7))}, &pb.Order{ForgetBackup: new(uint64(7))}},
		{&pb.Order{ForgetBackup: new(uint64(7))}, &pb.Order{CloseBackups: new(true)}},
	} {
		stalled, unrelated := orderBy(n, n.Operator, c.old), orderBy(n, n.Operator, &pb.Order{Freeze: other})
		accept(t, n.Post(orderBy(n, n.Operator, c.later)))
		wantVoid(t, n, stalled)
		accept(t, n.Post(unrelated))
	}
}

func TestARefusedEnrolmentNeverCounts(t *testing.T) {
	n, o := ownerWithToken(t, 5)
	h := n.NewHost("new")
	early := o.EnrolmentCommand(h, "dear", "")
	wantRefusal(t, n.Post(early), pb.Reason_REASON_NOT_FOUND)
	accept(t, o.Give(&pb.OwnerOrder{Token: ledgertest.Token("dear", 3, fleetFunds, math.MaxInt64)}))
	poor := n.NewHost("poor")
	refused, unrelated := o.EnrolmentCommand(poor, "dear", ""), o.EnrolmentCommand(n.NewHost("other"), "dear", "")
	wantRefusal(t, n.Post(refused), unfunded)
	credit(t, n, o.Public(), 3*fleetFunds)
	accept(t, n.Post(unrelated))
	wantVoid(t, n, early, refused)
	wantRefusal(t, n.Log(refused)[0], pb.Reason_REASON_TOO_LATE)
	accept(t, n.Post(o.EnrolmentCommand(poor, "dear", "")))
}

func TestRefusedEnrolmentsNeitherFillTheLogNorKeepOthersOut(t *testing.T) {
	n, o := ownerWithToken(t, 5)
	h := n.NewHost("new")
	for try := range 20 {
		r := n.Post(o.EnrolmentCommand(h, "token", "rival/1"))
		equal(t, fmt.Sprint("refusal ", try, " is logged"), r.NeedsEntry(), try < 16)
		equal(t, "it is final", pb.ReasonOf(r.Err) != pb.Reason_REASON_TOO_EARLY, try < 16)
	}
	accept(t, n.Post(o.EnrolmentCommand(h, "token", "acme/1")))
}

func TestAClosedAccountIsNotAdopted(t *testing.T) {
	n, o := ownerWithToken(t, 1)
	adoption := o.Adoption(n.Hosts[0], 0)
	accept(t, n.Hosts[0].Instruct(&pb.Instruction{Close: true}))
	wantRefusal(t, o.Give(adoption), conflict)
}

func TestAGoodbyeAfterAMoveReturnsAMachinesFunds(t *testing.T) {
	n, o := ownerWithToken(t, 1)
	h := n.NewHost("machine")
	accept(t, n.Post(o.EnrolmentCommand(h, "token", "")))
	accept(t, n.SetClass("gpu", nil, nil))
	accept(t, h.Move("gpu"))
	accept(t, h.Leave())
	accept(t, h.Move("gpu"))
	n.Settle()
	equal(t, "the machine's funds", protocol.Total(n.AccountOf(h.Public())), 0)
}

func TestKnownIssueSomeRefusalsAreNotFinal(t *testing.T) {
	n := smallNet(t)
	stalled := orderBy(n, n.Operator, depositOf(n, 5))
	repeat := depositOf(n, 5)
	repeat.Id = stalled.GetOrder().GetId()
	wantRefusal(t, n.Post(signedNow(n, inOperatorsName(n, "stranger"), repeat)), pb.Reason_REASON_WRONG_KEY)
	knownbug.Want(t, !n.Post(stalled).Changes, "an earlier try is carried out after a key with no right was refused under its ID")

	instruction := n.Hosts[0].InstructionCommand(&pb.Instruction{Address: new("home")})
	wantRefusal(t, n.Post(instruction), pb.Reason_REASON_LIMIT)
	accept(t, n.Post(orderBy(n, n.Operator, &pb.Order{PayoutDelayMs: payoutDelayMs})))
	knownbug.Want(t, !n.Post(instruction).Changes, "a refused instruction counts later in its epoch")
}

func TestARepeatOfASealedClaimIsNotRefused(t *testing.T) {
	n := smallNet(t)
	h := n.Hosts[0]
	claim := h.ClaimCommand(h.Work(score, score))
	accept(t, n.Post(claim))
	n.Seal()
	accept(t, n.Post(claim))
	wantRefusal(t, h.Claim(score+1, score+1), pb.Reason_REASON_TOO_LATE)
}
