package ledgertest

import (
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// NewMarkedOwner is NewOwner with a key that has the owners' mark, and so needs no approval.
func (n *Net) NewMarkedOwner(name string, funds uint64) *Owner {
	n.tb.Helper()
	return n.fundOwner(protocol.DeriveKey([]byte(name), true), name, funds)
}

// InstructionCommand signs an instruction as the host's next.
func (h *Host) InstructionCommand(i *pb.Instruction) *pb.Command {
	i.Epoch, i.Follows = h.net.Open().Number(), h.net.AccountOf(h.Public()).GetPayee().GetLastInstruction()
	if open := h.net.Open(); protocol.RulesOf(open.Summary()) >= protocol.Version6 {
		i.SeenIndex = open.Index()
	}
	return &pb.Command{Kind: &pb.Command_Instruction{Instruction: h.Instruction(i)}}
}

// Instruct signs an instruction and posts it.
func (h *Host) Instruct(i *pb.Instruction) ledger.Result { return h.net.Post(h.InstructionCommand(i)) }

// Token returns the token whose secret a label stands for.
func Token(label string, machines uint32, allowance uint64, until int64) *pb.Token {
	return &pb.Token{Key: protocol.Signer{Key: Key(label)}.Public(), Machines: machines, Allowance: allowance, Until: uint64(until)}
}

// EnrolmentCommand returns a host's enrolment by the token that a label stands for.
func (o *Owner) EnrolmentCommand(h *Host, token, name string) *pb.Command {
	e := &pb.Enrolment{Epoch: o.net.Open().Number(), Owner: o.Public(), Name: name}
	if o.net.Open().Rules() >= protocol.Version6 {
		e.SeenIndex = o.net.Open().Index()
	}
	return &pb.Command{Kind: &pb.Command_Enrolment{Enrolment: h.Enrolment(e, Key(token))}}
}
