package epochs

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Sums adds up lines, by account and kind. The order in which they come does not matter.
type Sums map[protocol.Key]*AccountSums

// AccountSums is one account's part of Sums.
type AccountSums struct {
	Name  string
	kinds []kindSum
}

type kindSum struct {
	kind   pb.LineKind
	amount *big.Int
}

// Of returns the sum of a kind, which the caller may change.
func (a *AccountSums) Of(kind pb.LineKind) *big.Int {
	at, found := slices.BinarySearchFunc(a.kinds, kind, func(k kindSum, kind pb.LineKind) int { return cmp.Compare(k.kind, kind) })
	if !found {
		a.kinds = slices.Insert(a.kinds, at, kindSum{kind, new(big.Int)})
	}
	return a.kinds[at].amount
}

// Account returns a key's sums, which may be new, and notes a name of its.
func (s Sums) Account(key []byte, name string) *AccountSums {
	a := s[protocol.Key(key)]
	if a == nil {
		a = new(AccountSums)
		s[protocol.Key(key)] = a
	}
	a.Name = max(a.Name, name)
	return a
}

// AddLine counts one line.
func (s Sums) AddLine(l *pb.Line) {
	sum := s.Account(l.GetHost(), l.GetName()).Of(l.GetKind())
	sum.Add(sum, big.NewInt(l.GetAmount()))
}

// Add counts what other lines add up to.
func (s Sums) Add(other *pb.LineSums) error {
	if len(other.GetHost()) != len(protocol.Key{}) {
		return fmt.Errorf("%.40x is not an account's key", other.GetHost())
	}
	a, amount := s.Account(other.GetHost(), other.GetName()), new(big.Int)
	for _, part := range other.GetSums() {
		if _, isNumber := amount.SetString(part.GetAmount(), 10); !isNumber {
			return fmt.Errorf("the sum %.40q is not a number", part.GetAmount())
		}
		sum := a.Of(part.GetKind())
		sum.Add(sum, amount)
	}
	return nil
}

// Keys returns the accounts' keys in order.
func (s Sums) Keys() []protocol.Key {
	return slices.SortedFunc(maps.Keys(s), func(a, b protocol.Key) int { return bytes.Compare(a[:], b[:]) })
}

// Message returns one account's sums.
func (s Sums) Message(key protocol.Key) *pb.LineSums {
	m := &pb.LineSums{Host: key[:], Name: s[key].Name}
	for _, k := range s[key].kinds {
		m.Sums = append(m.Sums, &pb.LineSums_Sum{Kind: k.kind, Amount: k.amount.String()})
	}
	return m
}

// EachAmount passes on the epoch's lines of the accounts from a key on. Of a payout's lines it gives only host, kind and amount,
// and take must keep none. After so many accounts it may stop, and then returns a key below which it has passed on all.
func (b Books) EachAmount(from protocol.Key, accounts int, take func(*pb.Line)) (until []byte, _ error) {
	line, payout := new(pb.Line), new(pb.Payout)
	untilBooked, err := eachRow(b.booked, sectionLines, from, accounts, func(key, value []byte) error {
		line.Reset()
		if err := b.decode(archive.Index, value, nil, line); err != nil {
			return err
		}
		line.Host = key
		take(line)
		return nil
	})
	if err != nil {
		return nil, err
	}
	line.Reset()
	pass := func(kind pb.LineKind, amount int64) {
		if amount != 0 {
			line.Kind, line.Amount = kind, amount
			take(line)
		}
	}
	untilPaid, err := eachRow(b.table, sectionHosts, from, accounts, func(key, value []byte) error {
		payout.Reset()
		encoded, err := payoutOf(value)
		if err != nil {
			return b.damaged(archive.Index, err)
		}
		if err := b.decode(archive.Index, encoded, nil, payout); err != nil {
			return err
		}
		line.Host = key
		pass(pb.LineKind_LINE_KIND_FEE, -int64(payout.GetFee()))
		pass(pb.LineKind_LINE_KIND_BURN, -int64(payout.GetBurnt()))
		pass(pb.LineKind_LINE_KIND_REWARD, int64(payout.GetReward()))
		return nil
	})
	return EarlierBound(untilBooked, untilPaid), err
}

// EarlierBound returns the lower of two keys, where nil is above all.
func EarlierBound(a, b []byte) []byte {
	if a == nil || b != nil && bytes.Compare(b, a) < 0 {
		return b
	}
	return a
}

// eachRow reads some accounts' rows of a section, and returns the next account's key if there is one.
func eachRow(table *archive.Table, section byte, from protocol.Key, accounts int, read func(key, value []byte) error) (next []byte, _ error) {
	var last []byte
	for r, err := range table.Scan(textKey(section, from[:])) {
		if err != nil || len(r.Key) <= len(from) || r.Key[0] != section {
			return nil, err
		}
		key := r.Key[1 : 1+len(from)]
		if !bytes.Equal(key, last) {
			if accounts == 0 {
				return bytes.Clone(key), nil
			}
			accounts--
			last = append(last[:0], key...)
		}
		if err := read(key, r.Value); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

var payoutField = new(pb.HostRecord).ProtoReflect().Descriptor().Fields().ByName("payout").Number()

// payoutOf finds the payout in an encoded HostRecord, which saves decoding its claim and facts.
func payoutOf(record []byte) ([]byte, error) {
	for len(record) > 0 {
		number, _, size := protowire.ConsumeField(record)
		if size < 0 {
			return nil, protowire.ParseError(size)
		}
		if number == payoutField {
			_, _, tagSize := protowire.ConsumeTag(record)
			payout, size := protowire.ConsumeBytes(record[tagSize:])
			return payout, protowire.ParseError(size)
		}
		record = record[size:]
	}
	return nil, nil
}
