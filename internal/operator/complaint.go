package operator

import (
	"context"
	"fmt"

	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// unprovenDeal rules out a handover that may leave a sound keeper no share.
type unprovenDeal struct {
	dealer uint64
	// failure is why the dealer gave no answer, or nil if its answer was wrong.
	failure error
}

func (e unprovenDeal) Error() string {
	if e.failure != nil && pb.ReasonOf(e.failure) != pb.Reason_REASON_MALFORMED {
		return fmt.Sprintf("keeper %d could not be asked about its deal: %v", e.dealer, e.failure)
	}
	return fmt.Sprintf("keeper %d does not show that its deal is sound", e.dealer)
}

// hearComplaint asks a keeper why it rejects a handover, and has the dealer answer. It returns an unprovenDeal if the complaint stands.
func (o Operator) hearComplaint(ctx context.Context, id uint64, h *pb.Handover, signed, proposal *signedRoster) error {
	ceremony := keys.Ceremony(h.GetRoster(), h.GetOldCommits())
	reason, err := o.Client.At(id).Prepare(ctx, &pb.PrepareRequest{Handover: h, Signature: signed.signature, WantsComplaint: true})
	if err != nil {
		return fmt.Errorf("it gave no complaint: %w", err)
	}
	dealer, err := ceremony.Accused(id, reason.GetComplaint(), h.GetDeals())
	if err != nil {
		return err
	}
	request := proposal.reshareRequest()
	request.Complainant, request.Complaint = id, reason.GetComplaint()
	defence, err := o.Client.At(dealer).Reshare(ctx, request)
	if err != nil || !ceremony.Refutes(id, reason.GetComplaint(), defence.GetAnswer()) {
		return unprovenDeal{dealer, err}
	}
	return nil
}
