package bank

import (
	"fmt"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func checkLeases(leases []*pb.Lease) error {
	if len(leases) > protocol.MaxLeases {
		return pb.Refuse(pb.Reason_REASON_LIMIT, "an order holds at most %d leases, not %d; split it", protocol.MaxLeases, len(leases))
	}
	for _, lease := range leases {
		if lease.GetEpochs() > protocol.MaxLeaseEpochs {
			return malformed("a lease is for at most %d epochs, not %d", protocol.MaxLeaseEpochs, lease.GetEpochs())
		}
		if err := CheckKey(lease.GetHost()); err != nil {
			return err
		}
	}
	return nil
}

// leaseSubjects returns the cutoffs by which an old order cannot undo a host's later lease.
func leaseSubjects(o *pb.Order) (subjects []string) {
	for _, lease := range o.GetLeases() {
		subjects = append(subjects, fmt.Sprintf("lease %x", lease.GetHost()))
	}
	return subjects
}

func (v *View) needLeasedAccounts(o *pb.Order) error {
	for _, lease := range o.GetLeases() {
		if v.Of(lease.GetHost()) == nil {
			return pb.Refuse(pb.Reason_REASON_NOT_FOUND, "key %x has no account, so it cannot be leased", lease.GetHost())
		}
	}
	return nil
}

func (w *Writer) lease(o *pb.Order) {
	notify := w.leaseNotifier(o.GetId())
	for _, lease := range o.GetLeases() {
		until := protocol.FirstNotBegun(w.Epoch) + lease.GetEpochs() - 1
		host := w.Of(lease.GetHost())
		w.remember(host)
		host.ChangeAbsence(func(a *pb.Absence) {
			if lease.GetEpochs() > 0 || until < a.GetLeasedUntil() {
				a.LeasedUntil = until
				notify(host, until)
			}
		})
	}
}

// ChangeAbsence replaces the absence with an edited copy.
func (a *Account) ChangeAbsence(edit func(*pb.Absence)) {
	a.Change(func(h *Holding) { h.Absence = protocol.EditAbsence(h.Absence, edit) })
}
