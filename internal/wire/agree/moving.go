package agree

import (
	"crypto/sha256"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// fieldSet names fields of the schema. A message's name stands for all its fields.
type fieldSet map[protoreflect.FullName]bool

func (s fieldSet) has(f protoreflect.FieldDescriptor) bool {
	return s[f.FullName()] || s[f.ContainingMessage().FullName()]
}

// moving has the numbers that can change with every entry of the log, so that sound keepers seldom give the same. They may differ
// only where keepers cannot read the same entry: in Watch, and beside one of version 5.
// One keeper's word may then lower them, but never raise them: an order that is dated ahead could undo a later one.
var moving = fieldSet{
	"assay.v1.GetSettingsResponse.index": true,
	"assay.v1.WatchResponse.now":         true,
	"assay.v1.Standing.pace":             true,
	"assay.v1.Counts":                    true,
	"assay.v1.Epoch.served_until":        true,
	"assay.v1.Epoch.outage_ms":           true,
	"assay.v1.Epoch.seal_at":             true,
	"assay.v1.Epoch.midpoint":            true,
	"assay.v1.Epoch.deadline":            true,
	"assay.v1.Epoch.second_deadline":     true,
	"assay.v1.Backup.keeper":             true,
	"assay.v1.Backup.index":              true,
	"assay.v1.Backup.stamp":              true,
	"assay.v1.Spending.amount":           true,
	"assay.v1.Spending.last_at":          true,
	"assay.v1.Usage.rows":                true,
}

// splitMoving hashes all of an answer but its moving numbers, which it lists. Answers with the same hash have equally many.
func splitMoving(answer proto.Message) (steady string, numbers []uint64) {
	rest := answer.ProtoReflect().New().Interface() // the answer may be nil
	proto.Merge(rest, answer)
	numbers = takeMoving(nil, rest.ProtoReflect())
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(rest) // it has just been decoded
	sum := sha256.Sum256(encoded)
	return string(sum[:]), numbers
}

func takeMoving(numbers []uint64, m protoreflect.Message) []uint64 {
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		switch f := fields.Get(i); {
		case moving.has(f):
			numbers = append(numbers, rank(m.Get(f)))
			m.Clear(f)
		case f.Message() == nil || f.IsMap() || !m.Has(f):
		case f.IsList():
			for items, j := m.Get(f).List(), 0; j < items.Len(); j++ {
				numbers = takeMoving(numbers, items.Get(j).Message())
			}
		default:
			numbers = takeMoving(numbers, m.Get(f).Message())
		}
	}
	return numbers
}

// rank returns a number's place in the order of its type.
func rank(v protoreflect.Value) uint64 {
	switch v.Interface().(type) {
	case int32, int64:
		return uint64(v.Int()) + 1<<63
	}
	return v.Uint()
}

// lagBehind adds up how far some numbers are below all the others' in their places. It is not ok if one is above them all.
func lagBehind(numbers []uint64, others [][]uint64) (lag float64, ok bool) {
	for i, n := range numbers {
		least, most := others[0][i], others[0][i]
		for _, other := range others {
			least, most = min(least, other[i]), max(most, other[i])
		}
		if n > most {
			return 0, false
		}
		lag += float64(max(least, n) - n)
	}
	return lag, true
}
