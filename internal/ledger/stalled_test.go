package ledger_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestNoFreezeThawOrForgottenBackupUndoesALaterOrder(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	n := smallNet(t)
	one, other := [][]byte{n.Hosts[0].Public()}, [][]byte{n.NewOwner("other", 1).Public()}
	for _, c := range []struct{ old, later *pb.Order }{
		{&pb.Order{Freeze: one}, &pb.Order{Thaw: one}},
		{&pb.Order{Thaw: one}, &pb.Order{Freeze: one}},
		{&pb.Order{ForgetBackup: new(uint64(7))}, &pb.Order{ForgetBackup: new(uint64(7))}},
		{&pb.Order{ForgetBackup: new(uint64(7))}, &pb.Order{CloseBackups: new(true)}},
		{&pb.Order{ForgetBackup: new(uint64(7))}, &pb.Order{ListBackups: []*pb.ListedBackup{{Id: 7}}}},
	} {
		stalled, unrelated := orderBy(n, n.Operator, c.old), orderBy(n, n.Operator, &pb.Order{Freeze: other})
		accept(t, n.Post(orderBy(n, n.Operator, c.later)))
		wantVoid(t, n, stalled)
		accept(t, n.Post(unrelated))
	}
}

func TestARefusedEnrolmentNeverCounts(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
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
	ledgertest.Since(t, protocol.Version6)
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
	ledgertest.Since(t, protocol.Version6)
	n, o := ownerWithToken(t, 1)
	adoption := o.Adoption(n.Hosts[0], 0)
	accept(t, n.Hosts[0].Instruct(&pb.Instruction{Close: true}))
	wantRefusal(t, o.Give(adoption), conflict)
}

func TestAGoodbyeAfterAMoveReturnsAMachinesFunds(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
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

func TestTheLaterOfAFirstGoodbyeAndAnAllowanceStands(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	for _, want := range []uint64{700, 0} {
		n, o := ownerWithToken(t, 1)
		h := n.NewHost("machine")
		accept(t, n.Post(o.EnrolmentCommand(h, "token", "")))
		if want > 0 {
			accept(t, h.Leave())
		}
		accept(t, o.Give(&pb.OwnerOrder{Machine: h.Public(), Allowance: new(uint64(700))}))
		accept(t, h.Leave())
		n.Settle()
		equal(t, "the machine's funds", protocol.Total(n.AccountOf(h.Public())), want)
	}
}

func TestARefusedInstructionNeverCounts(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	n := smallNet(t)
	h, stranger := n.Hosts[0], n.NewHost("new")
	address := func(text string) *pb.Instruction { return &pb.Instruction{Address: &text} }
	accept(t, n.Order(&pb.Order{Id: "key", AddressKey: ledgertest.AddressKey(1)}))
	undelayed := h.InstructionCommand(address(homeTag))
	undated := &pb.Command{Kind: &pb.Command_Instruction{Instruction: h.Instruction(&pb.Instruction{Epoch: n.Open().Number(), Address: new(ledgertest.Tag("old")), Encrypted: ledgertest.Encrypted(1)})}}
	wantRefusal(t, n.Post(undelayed), pb.Reason_REASON_LIMIT)
	wantRefusal(t, n.Post(undated), pb.Reason_REASON_LIMIT)
	accept(t, n.Post(orderBy(n, n.Operator, &pb.Order{PayoutDelayMs: payoutDelayMs})))
	wantRefusal(t, n.Log(undelayed)[0], conflict)
	wantRefusal(t, n.Log(undated)[0], conflict)

	unfunded := stranger.InstructionCommand(&pb.Instruction{Close: true})
	wantRefusal(t, n.Post(unfunded), pb.Reason_REASON_UNFUNDED)
	first, second := h.InstructionCommand(address(homeTag)), h.InstructionCommand(address(ledgertest.Tag("away")))
	credit(t, n, stranger.Public(), 5)
	wantRefusal(t, n.Log(unfunded)[0], conflict)
	accept(t, stranger.Instruct(address(homeTag)))

	second.GetInstruction().Follows = protocol.InstructionID(h.Network, first.GetInstruction())
	h.Instruction(second.GetInstruction())
	wantRefusal(t, n.Post(second), conflict)
	repeat, closing := h.InstructionCommand(address(homeTag)), h.InstructionCommand(&pb.Instruction{Close: true})
	accept(t, n.Post(first))
	accept(t, n.Post(repeat))
	wantRefusal(t, n.Log(second)[0], conflict)
	accept(t, n.Post(closing))
}

// undatedInstructions returns a network that takes them, and a maker of one host's, each of which follows another or none.
func undatedInstructions(t *testing.T) (*ledgertest.Net, func(address string, follows *pb.Command) *pb.Command) {
	n := smallNet(t)
	accept(t, n.Post(orderBy(n, n.Operator, &pb.Order{PayoutDelayMs: payoutDelayMs, AddressKey: ledgertest.AddressKey(1)})))
	n.Settle()
	h := n.Hosts[0]
	return n, func(address string, follows *pb.Command) *pb.Command {
		i := &pb.Instruction{Epoch: n.Open().Number(), Address: new(ledgertest.Tag(address)), Encrypted: ledgertest.Encrypted(1)}
		if follows != nil {
			i.Follows = protocol.InstructionID(h.Network, follows.GetInstruction())
		}
		return &pb.Command{Kind: &pb.Command_Instruction{Instruction: h.Instruction(i)}}
	}
}

func TestARefusedUndatedInstructionNeverCounts(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	n, undated := undatedInstructions(t)
	first := undated("home", nil)
	second := undated("away", first)
	wantRefusal(t, n.Post(second), conflict)
	accept(t, n.Post(first))
	wantRefusal(t, n.Log(second)[0], conflict)
	accept(t, n.Post(undated("elsewhere", first)))
	equal(t, "a replay is logged", n.Post(first).NeedsEntry() || n.Post(second).NeedsEntry(), false)
}

func TestRefusedUndatedInstructionsNeitherFillTheLogNorKeepDatedOnesOut(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	n, undated := undatedInstructions(t)
	first := undated("home", nil)
	var last *pb.Command
	for try := range 20 {
		last = undated(fmt.Sprint("away-", try), first)
		equal(t, fmt.Sprint("refusal ", try, " is logged"), n.Post(last).NeedsEntry(), try < 16)
	}
	accept(t, n.Hosts[0].Instruct(&pb.Instruction{Address: new(homeTag)}))
	wantRefusal(t, n.Log(last)[0], overLimit)
	accept(t, n.Post(&pb.Command{Kind: &pb.Command_Instruction{Instruction: n.Hosts[0].Instruction(&pb.Instruction{Epoch: 2, Close: true})}}))
}

func TestAnOrderAboutMachinesThatEnrolLaterStaysRefused(t *testing.T) {
	for _, count := range []int{15, 16, 40} {
		n, o := ownerWithToken(t, 64)
		var enrolments []*pb.Command
		var changes []*pb.MachineChange
		for i := range count {
			h := n.NewHost(fmt.Sprint("machine ", i))
			enrolments = append(enrolments, o.EnrolmentCommand(h, "token", ""))
			changes = append(changes, &pb.MachineChange{Machine: h.Public(), Allowance: new(uint64(1))})
		}
		slices.SortFunc(changes, func(a, b *pb.MachineChange) int { return bytes.Compare(a.GetMachine(), b.GetMachine()) })
		early := o.Command(&pb.OwnerOrder{Changes: changes})
		refused := n.Post(early)
		n.Log(enrolments...)
		wantRefusal(t, n.Log(early)[0], conflict)
		wantRefusal(t, refused, pb.Reason_REASON_WRONG_KEY)
		sound := o.Command(&pb.OwnerOrder{Changes: changes})
		for i := range 16 {
			accept(t, n.Post(o.EnrolmentCommand(n.NewHost(fmt.Sprint("later ", i)), "token", "")))
		}
		accept(t, n.Post(sound))
	}
}

func TestARepeatOfASealedClaimIsNotRefused(t *testing.T) {
	ledgertest.Since(t, protocol.Version6)
	n := smallNet(t)
	h := n.Hosts[0]
	claim := h.ClaimCommand(h.Work(score, score))
	accept(t, n.Post(claim))
	n.Seal()
	accept(t, n.Post(claim))
	wantRefusal(t, h.Claim(score+1, score+1), pb.Reason_REASON_TOO_LATE)
}
