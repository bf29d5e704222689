package posts

import (
	"encoding/hex"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/protocol/address"
)

// checkPrivacy keeps out of the log a command that would show a payout address to others than its readers.
// That is no rule of the log, so it is judged even for a command whose refusal would be logged.
func (s *Intake) checkPrivacy(view *ledger.View, command *pb.Command) error {
	if command.GetInstruction().GetEncrypted() != nil || command.GetOwnerOrder().GetEncrypted() != nil {
		return view.Rights(s.Network, s.Now()).CheckReaders(address.InForce(view.AddressKeys()))
	}
	// An earlier network has logged the rows of an order that is paid already.
	order := command.GetOrder()
	if order == nil || order.GetAlreadyPaid() || protocol.RulesOf(view.Summary()) < protocol.Version7 {
		return nil
	}
	for _, t := range order.GetTransfers() {
		mayExpose := address.Exposes(t.GetAddress(), nil)
		if mayExpose && address.Exposes(t.GetAddress(), view.Account(hex.EncodeToString(t.GetHost())).GetPayee()) {
			return pb.Refuse(pb.Reason_REASON_CONFLICT, "the debit of key %x would publish an address: give the tag that `assay payouts due --out` writes", t.GetHost())
		}
	}
	return nil
}
