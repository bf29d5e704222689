package customers

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	boardMembers, boardQuorum = 3, 2
	// staffLimit lasts for about two orders.
	staffLimit = largestAmount
)

// Staff is a clerk and a board with a joint key. They try more than their grants allow, while the operator changes those.
type Staff struct {
	operator, clerk protocol.Signer
	board           *pb.JointKey
	members         map[string]protocol.Signer
	account         []byte
	rand            *rand.Rand
	sent            []*pb.Order
}

// NewStaff returns a staff whose orders follow from a seed.
func NewStaff(operator protocol.Signer, seed uint64) *Staff {
	signer := func(name string) protocol.Signer {
		return protocol.Signer{Network: operator.Network, Key: protocol.DeriveKey([]byte(name), false), For: operator.Public()}
	}
	s := &Staff{
		operator: operator, clerk: signer("clerk"), board: &pb.JointKey{Threshold: boardQuorum}, members: map[string]protocol.Signer{},
		account: signer("staff's customer").SigningKey(), rand: rand.New(rand.NewPCG(seed, 0)),
	}
	for i := range boardMembers {
		member := signer(fmt.Sprint("member ", i))
		s.members[string(member.SigningKey())] = member
		s.board.Members = append(s.board.Members, member.SigningKey())
	}
	slices.SortFunc(s.board.GetMembers(), bytes.Compare)
	return s
}

// Play posts orders until ctx ends. It drops all errors, since the judge reads from the log what came of each.
func (s *Staff) Play(ctx context.Context, keepers *client.Client) {
	for client.Pause(ctx, Pause, nil) == nil {
		if now, err := keepers.GetSettings(ctx, new(pb.GetSettingsRequest)); err == nil {
			order := s.next(now)
			s.sent = append(s.sent, order)
			_, _ = keepers.CarryOut(ctx, &pb.PostOrderRequest{Order: order})
		}
	}
}

func (s *Staff) next(now *pb.GetSettingsResponse) *pb.Order {
	const grantShare, replayShare, clerkShare = 0.15, 0.3, 0.65
	o := &pb.Order{Id: fmt.Sprint("staff-", len(s.sent)), Epoch: now.GetEpoch().GetNumber(), SeenIndex: now.GetIndex()}
	switch draw := s.rand.Float64(); {
	case draw < grantShare || len(s.sent) == 0:
		o.Grants = []*pb.Grant{s.grant()}
		return s.operator.Order(o)
	case draw < replayShare:
		return pick(s.rand, s.sent...)
	case draw < clerkShare:
		return s.clerk.Order(s.withTransfer(o))
	default:
		return s.signJointly(s.withTransfer(o))
	}
}

func (s *Staff) grant() *pb.Grant {
	key := pick(s.rand, s.clerk.SigningKey(), protocol.JointKeyOf(s.board))
	may := func(rights ...pb.Right) *pb.Grant { return &pb.Grant{Key: key, Rights: rights, Limit: staffLimit} }
	revocation := &pb.Grant{Key: key}
	return pick(s.rand, revocation, may(pb.Right_RIGHT_DEPOSIT), may(pb.Right_RIGHT_DEBIT), may(pb.Right_RIGHT_DEPOSIT, pb.Right_RIGHT_DEBIT))
}

func (s *Staff) withTransfer(o *pb.Order) *pb.Order {
	amount := 1 + s.rand.Uint64N(largestAmount)
	o.Transfers = []*pb.Transfer{pick(s.rand, &pb.Transfer{Host: s.account, Credit: amount}, &pb.Transfer{Host: s.account, Debit: amount})}
	return o
}

func (s *Staff) signJointly(o *pb.Order) *pb.Order {
	o.Signer = protocol.JointKeyOf(s.board)
	hash, absent := protocol.MemberHash(o.GetSigner(), protocol.OrderHash(s.operator.Network, o)), pick(s.rand, s.board.GetMembers()...)
	o.Signature = protocol.JoinSignatures(s.board, func(member []byte) []byte {
		if bytes.Equal(member, absent) {
			return nil
		}
		return s.members[string(member)].Sign(hash)
	})
	return o
}
