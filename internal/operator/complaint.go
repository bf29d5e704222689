package operator

import (
	"context"
	"errors"
	"fmt"

	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// errBadDeal marks the rejection of a handover that would leave a sound keeper no share.
var errBadDeal = errors.New("does not show that its deal is sound")

// hearComplaint asks a keeper why it rejects a handover, and has the dealer answer. It returns errBadDeal if the complaint stands, or else nil.
func (o Operator) hearComplaint(ctx context.Context, id uint64, h *pb.Handover, signed, proposal *signedRoster) error {
	ceremony := keys.Ceremony(h.GetRoster(), h.GetOldCommits())
	// A call that fails gives no complaint, or no answer.
	reason, _ := o.Client.At(id).Prepare(ctx, &pb.PrepareRequest{Handover: h, Signature: signed.signature, WantsComplaint: true})
	if dealer, err := ceremony.Accused(id, reason.GetComplaint()); err == nil {
		request := proposal.reshareRequest()
		request.Complainant, request.Complaint = id, reason.GetComplaint()
		defence, _ := o.Client.At(dealer).Reshare(ctx, request)
		if !ceremony.Refutes(id, reason.GetComplaint(), defence.GetAnswer()) {
			return fmt.Errorf("keeper %d %w", dealer, errBadDeal)
		}
	}
	return nil
}
