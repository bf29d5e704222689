package owner

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Appoint drafts the order for a recovery key, or for none. The countersigner is nil, or the recovery key in force.
func (d Drafter) Appoint(key []byte, delay time.Duration, countersigner []byte) *pb.OwnerOrder {
	order := d.about(nil)
	order.Recovery = &pb.RecoveryStep{Appoint: new(pb.RecoveryKey), Countersigner: countersigner}
	if key != nil {
		order.Recovery.Appoint = &pb.RecoveryKey{Key: key, DelayMs: delay.Milliseconds()}
	}
	return order
}

// TakeOver drafts the order with which the recovery key begins to take the place of the owner's.
func (d Drafter) TakeOver() (*pb.OwnerOrder, error) {
	order := d.about(nil)
	order.Nonce, order.Signer, order.Recovery = 0, d.owner.GetRecovery().GetKey().GetKey(), &pb.RecoveryStep{TakeOver: true}
	if order.GetSigner() == nil {
		return nil, errors.New("this owner has no recovery key, or that has taken over already")
	}
	return order, nil
}

// Sign adds a key's signature or countersignature to a drafted order. It reports whether the order asks for either.
func Sign(order *pb.OwnerOrder, signer protocol.Signer) bool {
	hash := protocol.OwnerOrderHash(signer.Network, order)
	switch key := signer.SigningKey(); {
	case bytes.Equal(key, protocol.SigningKey(order.GetOwner(), order.GetSigner())):
		order.Signature = signer.Sign(hash)
	case bytes.Equal(key, order.GetRecovery().GetCountersigner()):
		order.Recovery.Countersignature = signer.Sign(protocol.CountersignatureHash(hash))
	default:
		return false
	}
	return true
}

func describeStep(order *pb.OwnerOrder) string {
	switch step := order.GetRecovery(); {
	case step.GetTakeOver():
		return fmt.Sprintf("The key of owner %x is frozen, and its recovery key begins to take over.\n", order.GetOwner())
	case len(step.GetAppoint().GetKey()) == 0:
		return fmt.Sprintf("Order %d leaves owner %x with no recovery key.\n", order.GetNonce(), order.GetOwner())
	default:
		return fmt.Sprintf("Order %d lets key %x TAKE OVER owner %x, after a delay of %s.\n",
			order.GetNonce(), step.GetAppoint().GetKey(), order.GetOwner(), time.Duration(step.GetAppoint().GetDelayMs())*time.Millisecond)
	}
}
