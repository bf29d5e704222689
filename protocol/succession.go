package protocol

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// MaxSuccessions is how often the operator's key can be replaced, unless it has been recovered. Every roster carries them all.
const MaxSuccessions = 32

// SuccessionHash returns what both keys sign when the operator's key is replaced for the n-th time, from 1.
func SuccessionHash(network []byte, n int, key []byte) []byte {
	return canon.New("succession").Bytes(network).Uint(uint64(n)).Bytes(key).Sum()
}

// HandOver returns the roster in force with one more succession. Ordering it makes next the operator's key.
func (s Signer) HandOver(inForce *pb.Roster, next Signer) *pb.Roster {
	r := proto.CloneOf(inForce)
	hash := SuccessionHash(s.Network, len(r.GetSuccessions())+1, next.SigningKey())
	r.Successions = append(r.Successions, &pb.Succession{Key: next.SigningKey(), Signature: s.Sign(hash), Acceptance: next.Sign(hash)})
	r.Signature = next.Sign(OrderedRosterHash(s.Network, r))
	return r
}

// IsOperator reports whether the signer's successions lead to its key.
func (s Signer) IsOperator() bool {
	return bytes.Equal(s.SigningKey(), OperatorKey(s.Public(), s.Successions))
}

// OperatorKey returns the key to which a chain of successions leads from the first.
func OperatorKey(first []byte, chain []*pb.Succession) []byte {
	if len(chain) == 0 {
		return first
	}
	return chain[len(chain)-1].GetKey()
}

// HasBeenOperators reports whether a key is the operator's first, or in a chain of successions.
func HasBeenOperators(key, first []byte, chain []*pb.Succession) bool {
	return bytes.Equal(key, first) || slices.ContainsFunc(chain, func(s *pb.Succession) bool { return bytes.Equal(s.GetKey(), key) })
}

// MostSuccessions returns how long a chain can grow with no further recovery.
func MostSuccessions(chain []*pb.Succession) int {
	return MaxSuccessions + Recoveries(chain)*successionsARecovery
}

// CheckSuccessions refuses a chain that does not lead from the network's first operator key, or that returns to a key.
func CheckSuccessions(network *pb.Network, chain []*pb.Succession) error {
	recoveries := Recoveries(chain)
	if most := MostSuccessions(chain); len(chain) > most {
		return pb.Refuse(pb.Reason_REASON_LIMIT, "the operator's key can be replaced %d times, not %d", most, len(chain))
	}
	if recoveries > MaxRecoveries {
		return pb.Refuse(pb.Reason_REASON_LIMIT, "the operator's key can be recovered %d times, not %d", MaxRecoveries, recoveries)
	}
	id, key := NetworkID(network), network.GetOperatorKey()
	used := map[string]bool{string(key): true}
	for i, next := range chain {
		hash := SuccessionHash(id, i+1, next.GetKey())
		var err error
		switch {
		case !IsRecovery(next):
			err = CheckAnySignature(key, hash, next.GetSignature())
		case !used[string(next.GetAppointer())]:
			err = malformed("key %.32x, which appointed a recovery key, has never been the operator's", next.GetAppointer())
		default:
			err = cmp.Or(CheckAnySignature(next.GetAppointer(), AppointmentHash(id, next.GetKey()), next.GetSignature()),
				CheckGroupSignature(network, RecoveredHash(id, i+1, next.GetKey()), next.GetKeepersWord()))
		}
		if err := cmp.Or(err, CheckAnySignature(next.GetKey(), hash, next.GetAcceptance())); err != nil {
			return err
		}
		key = next.GetKey()
		if used[string(key)] {
			return malformed("key %x has been the operator's before", key)
		}
		used[string(key)] = true
	}
	return nil
}

// CheckOperator refuses a signature that is not by the key to which a valid chain leads.
// That key may have been replaced since, which Extends tells.
func CheckOperator(network *pb.Network, chain []*pb.Succession, hash, signature []byte) error {
	if err := CheckSuccessions(network, chain); err != nil {
		return err
	}
	return CheckAnySignature(OperatorKey(network.GetOperatorKey(), chain), hash, signature)
}

// Extends reports whether a chain starts with all the keys of a known one.
func Extends(chain, known []*pb.Succession) bool {
	sameKey := func(a, b *pb.Succession) bool { return bytes.Equal(a.GetKey(), b.GetKey()) }
	return len(chain) >= len(known) && slices.EqualFunc(chain[:len(known)], known, sameKey)
}

// Longest returns the first of the longest chains.
func Longest(chains ...[]*pb.Succession) []*pb.Succession {
	return slices.MaxFunc(chains, func(a, b []*pb.Succession) int { return len(a) - len(b) })
}

func successorKeys(f canon.Frame, chain []*pb.Succession) canon.Frame {
	f = f.Uint(uint64(len(chain)))
	for _, s := range chain {
		f = f.Bytes(s.GetKey())
	}
	return f
}

// orderedKeysHash commits to the keys that an order puts in force. It is nil if there are none.
func orderedKeysHash(o *pb.Order) []byte {
	chain, setsPayments := o.GetRoster().GetSuccessions(), o != nil && o.PaymentsKey != nil
	if len(chain) == 0 && !setsPayments {
		return nil
	}
	return successorKeys(canon.New("order-keys"), chain).Uint(oneIf(setsPayments)).Bytes(o.GetPaymentsKey()).Sum()
}
