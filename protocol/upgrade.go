package protocol

import (
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// From version 5 on, a program runs the rules in force, which may be older than its own. journal/rolling-upgrades.md has the reasons.

// FieldsAVersion divides the schema's field numbers among versions. Rules v, from 6 on, number their fields from v times this.
const FieldsAVersion = 10_000

// hostChanges lists, in rising order, the versions that changed what a host must do.
var hostChanges = []uint32{HostRules} // guard: host-changes

// HostRulesUnder returns the version that a host must know to take part under some rules, from version 5 on.
func HostRulesUnder(rules uint32) uint32 {
	later, _ := slices.BinarySearch(hostChanges, rules+1)
	return hostChanges[later-1]
}

// KnowsNextRules reports whether this program knows rules that the operator could activate after an epoch.
func KnowsNextRules(e *pb.Epoch) bool { return Version5 <= RulesOf(e) && RulesOf(e) < Version }

// KeepersToActivate returns how many keepers must know the next rules before those begin. That is a
// majority though one of them lies, unless it would take them all, since one could then block the upgrade.
func KeepersToActivate(keepers int) int {
	majority := Majority(keepers)
	return max(majority, min(majority+1, keepers-1))
}

// HasLaterField reports whether a well-formed encoding has a field of later rules than a version. It goes by
// the numbers alone, so a program that knows the field and one that does not give the same answer.
func HasLaterField(encoded []byte, message protoreflect.MessageDescriptor, version uint32) bool {
	messages, known := messageFieldsByType.Load(message)
	if !known {
		messages, _ = messageFieldsByType.LoadOrStore(message, messageFieldsOf(message))
	}
	return hasLaterField(encoded, messages.([]messageField), version)
}

// messageField is a field that holds a message, with that message's own such fields. No message of the record holds its own type.
type messageField struct {
	number   protowire.Number
	messages []messageField
}

var messageFieldsByType sync.Map // protoreflect.MessageDescriptor to []messageField

func messageFieldsOf(message protoreflect.MessageDescriptor) (found []messageField) {
	for i := range message.Fields().Len() {
		if field := message.Fields().Get(i); field.Message() != nil {
			found = append(found, messageField{field.Number(), messageFieldsOf(field.Message())})
		}
	}
	return found
}

func hasLaterField(encoded []byte, messages []messageField, version uint32) bool {
	for len(encoded) > 0 {
		number, kind, tagSize := protowire.ConsumeTag(encoded)
		if tagSize < 0 || uint32(number)/FieldsAVersion > version {
			return true
		}
		encoded = encoded[tagSize:]
		size := protowire.ConsumeFieldValue(number, kind, encoded)
		if size < 0 {
			return true
		}
		for _, field := range messages {
			if field.number != number || kind != protowire.BytesType {
				continue
			}
			if inner, _ := protowire.ConsumeBytes(encoded); hasLaterField(inner, field.messages, version) {
				return true
			}
		}
		encoded = encoded[size:]
	}
	return false
}
