package protocol

import (
	"regexp"
	"time"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	// MaxPayoutDelay bounds how long an address waits, and a credit is held.
	MaxPayoutDelay = 366 * 24 * time.Hour
	// MaxInstructions is how many a host may give in one epoch, apart from one to close.
	MaxInstructions = 8
)

// An address has nothing that a shell, a CSV file or a spreadsheet would take for more than text.
var addressPattern = regexp.MustCompile(`^[0-9A-Za-z][0-9A-Za-z@._:+/=-]{0,127}$`)

// CheckAddress reports why a text cannot be a payout address.
func CheckAddress(text string) error {
	if !addressPattern.MatchString(text) {
		return malformed("the address %.140q must be 1 to 128 ASCII letters, digits and signs from @._:+-/=, and start with a letter or digit", text)
	}
	return nil
}

// InstructionHash returns what a host signs to say how it is paid.
func InstructionHash(network []byte, i *pb.Instruction) []byte {
	return MessageHash("instruction", network, i)
}

// InstructionID returns what an instruction leaves as Payee.LastInstruction. Tries that differ only in seen_index share it, and so are repeats.
func InstructionID(network []byte, i *pb.Instruction) []byte {
	undated := proto.CloneOf(i)
	undated.SeenIndex = 0
	return InstructionHash(network, undated)
}

// Instruction signs i.
func (s Signer) Instruction(i *pb.Instruction) *pb.Instruction {
	i.Host = s.Public()
	i.Signature = s.Sign(InstructionHash(s.Network, i))
	return i
}

// HeldCredits returns the sum of an account's recent credits, or the largest number if that is too large.
func HeldCredits(p *pb.Payee) (sum uint64) {
	for _, held := range p.GetHeld() {
		sum = cappedSum(sum, held.GetAmount())
	}
	return sum
}

// Cleared returns the part of an account's free balance that may leave as cash.
func Cleared(a *pb.Account) uint64 {
	if a.GetPayee().GetFrozen() {
		return 0
	}
	return a.GetBalance() - min(a.GetBalance(), HeldCredits(a.GetPayee()))
}

// Due returns what a payout can send to an account's address now: its earnings, and what it has asked for beyond them.
func Due(a *pb.Account) uint64 {
	switch p := a.GetPayee(); {
	case p.GetAddress() == "":
		return 0
	case p.GetClosed():
		return Cleared(a)
	default:
		return min(a.GetEarnings()+p.GetWithdrawal(), Cleared(a))
	}
}

// Owed returns what would be Due if an account had an address, and all its funds were cleared.
func Owed(a *pb.Account) uint64 {
	if a.GetPayee().GetClosed() {
		return Total(a)
	}
	return min(a.GetEarnings()+a.GetPayee().GetWithdrawal(), Total(a))
}

// Stakeable returns a host's free and staked funds, without what it has asked to withdraw.
func Stakeable(a *pb.Account) uint64 {
	if a.GetPayee().GetClosed() {
		return 0
	}
	funds := a.GetBalance() + a.GetStaked()
	return funds - min(funds, a.GetPayee().GetWithdrawal())
}

// BearsOnFunds reports whether an order moves funds, or says when or how they may leave as cash.
func BearsOnFunds(o *pb.Order) bool {
	return len(o.GetTransfers())+len(o.GetFreeze())+len(o.GetThaw()) > 0 || o.GetPayoutDelayMs() > 0 || o.GetAddressKey() != nil || o.GetGoLive() != nil
}
