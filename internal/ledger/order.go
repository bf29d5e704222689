package ledger

import (
	"bytes"
	"cmp"

	"kestrelgrid.example/assay/internal/ledger/bank"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// The bank decides who may give an order, and whether it is a repeat or void. This file has the parts that are not about accounts.

func (s *state) planOrder(o *pb.Order) (change, error) {
	return inBank(s.bankView().PlanOrder(o, s.checkOrder))
}

func (s *state) checkOrder(o *pb.Order) bank.Refusals {
	return bank.Refusals{
		Settings: cmp.Or(s.checkAgainstShadow(o), s.checkParams(o)),
		Keepers:  cmp.Or(s.checkRoster(o.GetRoster()), s.checkUpgrade(o.GetUpgrade())),
		Backups:  s.checkRoomForBackups(o),
		Dealing:  s.checkDealing(o),
	}
}

// checkParams refuses settings that were made from others than the next epoch's, or that lack their module.
func (s *state) checkParams(o *pb.Order) error {
	if err := s.checkClassExists(o); err != nil {
		return err
	}
	switch {
	case len(o.GetReplacesParams()) > 0 && !bytes.Equal(o.GetReplacesParams(), protocol.ParamsHash(s.nextParamsOf(o.GetClass()))):
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the settings have changed since this order was made from them; make it again")
	case s.lacksModule(o):
		return pb.Refuse(pb.Reason_REASON_NOT_FOUND, "the order changes the puzzle to %s, so it must bring that module", o.GetParams().GetPuzzle())
	}
	return s.checkPlaces(o)
}

func (l *Ledger) carryOut(o *pb.Order) {
	if o.GetParams() != nil || o.GetRetireClass() {
		defer l.notifyOfSettings(o.GetId(), l.settings())
	}
	l.orderBackups(o)
	if o.GetParams() != nil { // guard: order-params
		l.setNextParams(o)
	}
	if o.GetUpgrade() != nil {
		l.orderUpgrade(o.GetUpgrade())
	}
	if o.ResetPeak != nil {
		l.resetPeak(o.GetResetPeak())
	}
	if o.GetGoLive() != nil {
		l.gather(o.GetGoLive())
	}
	if o.GetRetireClass() {
		l.nextClasses = withoutClass(l.nextClasses, o.GetClass())
	}
	if o.HoldEpoch != nil {
		l.hold(o.GetHoldEpoch())
	}
	if o.GetAtOnce() {
		l.applyAtOnce(o.GetParams())
	}
	if o.GetRoster() != nil {
		l.orderRoster(o.GetRoster(), o.GetDealing())
	}
}
