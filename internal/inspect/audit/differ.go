package audit

import (
	"fmt"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// maxShownBytes is the longest byte string that is shown whole. Slots' votes are longer.
const maxShownBytes = 48

// difference is a field in which two messages differ, and its two values.
type difference struct{ field, first, second string }

// differ returns the first difference between two unequal messages of one type.
func differ(a, b protoreflect.Message) difference {
	fields := a.Descriptor().Fields()
	for i := range fields.Len() {
		f := fields.Get(i)
		x, y := a.Get(f), b.Get(f)
		var d difference
		switch {
		case f.Message() != nil && !f.IsList() && a.Has(f) != b.Has(f):
			presence := map[bool]string{true: "present", false: "absent"}
			d = difference{"", presence[a.Has(f)], presence[b.Has(f)]}
		case x.Equal(y):
			continue
		case f.IsList():
			d = differLists(f, x.List(), y.List())
		default:
			d = differValues(f, x, y)
		}
		d.field = string(f.Name()) + d.field
		return d
	}
	return difference{"unknown fields", fmt.Sprintf("%.48x", a.GetUnknown()), "empty"}
}

func differLists(f protoreflect.FieldDescriptor, a, b protoreflect.List) difference {
	for i := range min(a.Len(), b.Len()) {
		if !a.Get(i).Equal(b.Get(i)) {
			d := differValues(f, a.Get(i), b.Get(i))
			d.field = fmt.Sprintf("[%d]%s", i, d.field)
			return d
		}
	}
	return difference{"", fmt.Sprint(a.Len(), " items"), fmt.Sprint(b.Len(), " items")}
}

func differValues(f protoreflect.FieldDescriptor, a, b protoreflect.Value) difference {
	if f.Message() != nil {
		d := differ(a.Message(), b.Message())
		d.field = "." + d.field
		return d
	}
	if f.Kind() == protoreflect.BytesKind && len(a.Bytes()) > maxShownBytes {
		for i := range min(len(a.Bytes()), len(b.Bytes())) {
			if x, y := a.Bytes()[i], b.Bytes()[i]; x != y {
				return difference{fmt.Sprintf("[%d]", i), fmt.Sprint(x), fmt.Sprint(y)}
			}
		}
	}
	return difference{"", show(f, a), show(f, b)}
}

func show(f protoreflect.FieldDescriptor, v protoreflect.Value) string {
	switch f.Kind() {
	case protoreflect.BytesKind:
		if n := len(v.Bytes()); n == 0 || n > maxShownBytes {
			return fmt.Sprint(n, " bytes")
		}
		return fmt.Sprintf("%x", v.Bytes())
	case protoreflect.StringKind:
		return fmt.Sprintf("%.140q", v.String())
	case protoreflect.EnumKind:
		if named := f.Enum().Values().ByNumber(v.Enum()); named != nil {
			return string(named.Name())
		}
	}
	return v.String()
}
