package client

import (
	"bytes"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// While the record is busy, no two keepers need ever read the same state. Other keepers' answers then bear one out
// if each part of it is also theirs, or lies between theirs. journal/bug-96e-an-answer-that-never-was.md has the reasons.

// erratic has the fields that change often and in no one direction, so that a true value need not lie between an earlier and a later one.
var erratic = fieldSet{
	"assay.v1.Account.balance":          true,
	"assay.v1.Account.staked":           true,
	"assay.v1.Account.last_order":       true,
	"assay.v1.Held":                     true,
	"assay.v1.Payee.withdrawal":         true,
	"assay.v1.Payee.last_credit":        true,
	"assay.v1.Payee.last_instruction":   true,
	"assay.v1.Standing.root":            true,
	"assay.v1.ClaimRecord.root":         true,
	"assay.v1.ClaimRecord.first_votes":  true,
	"assay.v1.ClaimRecord.second_votes": true,
}

type value = protoreflect.Value

// hearing compares one answer with others.
type hearing struct {
	// mayLag has the numbers that may be lower than all the others'.
	mayLag fieldSet
	// doubt adds up how far numbers lie outside the others', and counts other values that none of them has.
	doubt float64
	// leeway has, for each erratic number, how far the others differ, less how far the answer lies outside them.
	leeway map[protoreflect.FullName]float64
}

// bearOut reports whether other keepers' answers bear one out. The doubt is 0 if it lies wholly within theirs.
func bearOut(answer proto.Message, others []proto.Message, mayLag fieldSet) (doubt float64, borneOut bool) {
	h := hearing{mayLag: mayLag, leeway: map[protoreflect.FullName]float64{}}
	var theirs []value
	for _, other := range others {
		theirs = append(theirs, protoreflect.ValueOfMessage(asFarAs(answer, other).ProtoReflect()))
	}
	borneOut = h.message(protoreflect.ValueOfMessage(answer.ProtoReflect()), theirs)
	for _, left := range h.leeway {
		borneOut = borneOut && left >= 0
	}
	return h.doubt, borneOut
}

func (h *hearing) message(v value, others []value) bool {
	m := v.Message()
	if slices.ContainsFunc(others, func(o value) bool { return proto.Equal(o.Message().Interface(), m.Interface()) }) {
		return true
	}
	if !slices.ContainsFunc(others, func(o value) bool { return bytes.Equal(o.Message().GetUnknown(), m.GetUnknown()) }) {
		return false
	}
	fields, theirs := m.Descriptor().Fields(), make([]value, 0, len(others))
	for i := range fields.Len() {
		f := fields.Get(i)
		theirs = theirs[:0]
		for _, o := range others {
			if !f.HasPresence() || o.Message().Has(f) == m.Has(f) {
				theirs = append(theirs, o.Message().Get(f))
			}
		}
		if f.IsList() && !h.list(f, m.Get(f).List(), theirs) || !f.IsList() && !h.value(f, m.Get(f), theirs) {
			return false
		}
	}
	return true
}

// list holds each item against the same one of the others, in the same order. It may lack none that they all have.
func (h *hearing) list(f protoreflect.FieldDescriptor, items protoreflect.List, others []value) bool {
	places, theirs, lacking := map[any]int{}, make([][]value, items.Len()), map[any]int{}
	for i := range items.Len() {
		places[identity(f, items, i)] = i
	}
	for earlier, o := range others {
		last := -1
		for i := range o.List().Len() {
			id := identity(f, o.List(), i)
			switch at, has := places[id]; {
			case has && at > last:
				theirs[at], last = append(theirs[at], o.List().Get(i)), at
			case !has && lacking[id] == earlier:
				lacking[id]++
			}
			if lacking[id] == len(others) {
				return false
			}
		}
	}
	for i := range theirs {
		if !h.value(f, items.Get(i), theirs[i]) {
			return false
		}
	}
	return true
}

// identity returns what an item is known by. That is its place, in a list that grows only at its end.
func identity(f protoreflect.FieldDescriptor, items protoreflect.List, at int) any {
	switch f.FullName() {
	case "assay.v1.ListAccountsResponse.accounts":
		return string(items.Get(at).Message().Interface().(*pb.Account).GetKey())
	case "assay.v1.ListStatementResponse.lines":
		line := items.Get(at).Message().Interface().(*pb.Line)
		return [2]uint64{line.GetEpoch(), uint64(line.GetIndex())}
	}
	return at
}

func (h *hearing) value(f protoreflect.FieldDescriptor, v value, others []value) bool {
	switch {
	case f.Message() != nil && !f.IsMap():
		return h.message(v, others)
	case slices.ContainsFunc(others, v.Equal):
		return true
	case len(others) == 0:
		return false
	}
	if _, isOrdered := rank(f, v); isOrdered {
		return h.number(f, v, others)
	}
	h.doubt++
	return erratic.has(f) && slices.ContainsFunc(others, func(o value) bool { return !o.Equal(others[0]) })
}

func (h *hearing) number(f protoreflect.FieldDescriptor, v value, others []value) bool {
	least, most := uint64(math.MaxUint64), uint64(0)
	for _, o := range others {
		n, _ := rank(f, o)
		least, most = min(least, n), max(most, n)
	}
	n, _ := rank(f, v)
	outside := float64(max(n, least) - min(n, most))
	h.doubt += outside
	if erratic.has(f) && least < most {
		h.leeway[f.FullName()] += float64(most-least) - outside
		return true
	}
	return outside == 0 || n < least && h.mayLag.has(f)
}

// rank returns a value's place in the order of its field, if that has one.
func rank(f protoreflect.FieldDescriptor, v value) (_ uint64, isOrdered bool) {
	switch v.Interface().(type) {
	case uint32, uint64:
		return v.Uint(), true
	case int32, int64:
		return uint64(v.Int()) + 1<<63, true
	}
	if f.FullName() == "assay.v1.ListStatementResponse.next_page_token" {
		return placeOf(v.String())
	}
	return 0, false
}
