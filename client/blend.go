package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// moving has the numbers that can change with every entry of the log, so that sound keepers seldom give the same.
// A message's name stands for all its fields. Every other field of an answer must be equal.
var moving = map[protoreflect.FullName]bool{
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
	"assay.v1.Payee.last_credit":         true,
	"assay.v1.Held.wait_ms":              true,
	"assay.v1.Token.machines":            true,
	"assay.v1.Usage.rows":                true,
	"assay.v1.Account.balance":           true,
	"assay.v1.Account.staked":            true,
	"assay.v1.Held.amount":               true,
}

// wholeAnswers returns the agreement on every field of an answer.
func wholeAnswers[T proto.Message](ask func(context.Context, *Client) (T, error), lookUp bool) agreement[T] {
	return agreement[T]{ask: ask, gist: steadyPart[T], blend: blend[T], lookUp: lookUp}
}

// number is one field of one message.
type number struct {
	in    protoreflect.Message
	field protoreflect.FieldDescriptor
}

// movingNumbers appends those of a message. Answers with the same steady part have theirs in the same order.
func movingNumbers(numbers []number, m protoreflect.Message) []number {
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		switch f := fields.Get(i); {
		case moving[f.FullName()] || moving[m.Descriptor().FullName()]:
			numbers = append(numbers, number{m, f})
		case f.Message() == nil || f.IsMap() || !m.Has(f):
		case f.IsList():
			for list, j := m.Get(f).List(), 0; j < list.Len(); j++ {
				numbers = movingNumbers(numbers, list.Get(j).Message())
			}
		default:
			numbers = movingNumbers(numbers, m.Get(f).Message())
		}
	}
	return numbers
}

// steadyPart hashes all of an answer but its moving numbers.
func steadyPart[T proto.Message](answer T) string {
	steady := proto.CloneOf(answer)
	for _, n := range movingNumbers(nil, steady.ProtoReflect()) {
		n.in.Clear(n.field)
	}
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(steady) // it has just been decoded
	sum := sha256.Sum256(encoded)
	return string(sum[:])
}

// blend gives each moving number the second highest of its values, so that no one keeper can raise it: an order that is dated ahead
// could undo a later one. The result is firm if no one keeper can have lowered a number either.
func blend[T proto.Message](answers []T) (_ T, firm bool) {
	blended, same := proto.CloneOf(answers[0]), true
	given := make([][]number, len(answers))
	for i, answer := range answers {
		given[i] = movingNumbers(nil, answer.ProtoReflect())
	}
	values := make([]protoreflect.Value, len(answers))
	for at, n := range movingNumbers(nil, blended.ProtoReflect()) {
		for i := range given {
			values[i] = given[i][at].in.Get(n.field)
		}
		slices.SortFunc(values, compareNumbers)
		n.in.Set(n.field, values[max(len(values)-secondOpinion, 0)])
		same = same && values[0].Equal(values[len(values)-1])
	}
	return blended, same || len(answers) > secondOpinion
}

func compareNumbers(a, b protoreflect.Value) int {
	if _, signed := a.Interface().(int64); signed {
		return cmp.Compare(a.Int(), b.Int())
	}
	return cmp.Compare(a.Uint(), b.Uint())
}
