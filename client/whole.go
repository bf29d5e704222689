package client

import (
	"context"
	"crypto/sha256"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// fieldSet names fields of the schema. A message's name stands for all its fields.
type fieldSet map[protoreflect.FullName]bool

func (s fieldSet) has(f protoreflect.FieldDescriptor) bool {
	return s[f.FullName()] || s[f.ContainingMessage().FullName()]
}

// moving has the numbers that can change with every entry of the log, so that sound keepers seldom give the same.
// One keeper's word may lower them, but never raise them: an order that is dated ahead could undo a later one.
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

// wholeAnswers returns the agreement on every field of an answer.
func wholeAnswers[T proto.Message](ask func(context.Context, *Client) (T, error), lookUp bool) agreement[T] {
	return agreement[T]{ask: ask, gist: steadyPart[T], moving: moving, lookUp: lookUp}
}

// steadyPart hashes all of an answer but its moving numbers.
func steadyPart[T proto.Message](answer T) string {
	steady := proto.CloneOf(answer)
	clearMoving(steady.ProtoReflect())
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(steady) // it has just been decoded
	sum := sha256.Sum256(encoded)
	return string(sum[:])
}

func clearMoving(m protoreflect.Message) {
	for f, v := range m.Range {
		switch {
		case moving.has(f):
			m.Clear(f)
		case f.Message() == nil || f.IsMap():
		case f.IsList():
			for i := range v.List().Len() {
				clearMoving(v.List().Get(i).Message())
			}
		default:
			clearMoving(v.Message())
		}
	}
}
