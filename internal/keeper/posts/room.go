package posts

import (
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/serve"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// An epoch's orders stay in memory until it settles. The rules bound those of granted keys. They cannot know a keeper's
// memory, so each keeper bounds the operator's transfers and leases by its own. journal/bugs/99o-an-epochs-orders-passed-the-memory.md has the figures.

const (
	lineBytes  = 220
	orderBytes = 1100
	leaseBytes = 50
	// ordersShareDivisor gives the open epoch's orders a quarter of the memory.
	ordersShareDivisor = 4
)

var errEpochFull = serve.Overloaded(5*time.Second,
	"the open epoch has as many transfers and leases as this keeper's --memory holds; repeat the order once that epoch has settled")

// needRoom refuses a new order of the operator's that has transfers or leases, once the epoch's orders fill their share of the memory.
func (s *Intake) needRoom(view *ledger.View, order *pb.Order) error {
	signer := protocol.SigningKey(s.Network.GetOperatorKey(), order.GetSigner())
	if len(order.GetTransfers())+len(order.GetLeases()) == 0 || protocol.FindGrant(view.Grants(), view.PaymentsKey(), signer) != nil {
		return nil
	}
	used := lineBytes*len(view.BookedSoFar()) + orderBytes*len(view.Orders()) + leaseBytes*view.NoticeCount()
	if int64(used) > s.Memory/ordersShareDivisor {
		return errEpochFull
	}
	return nil
}
