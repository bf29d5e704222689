package assayv1

import (
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// Word returns an enum's value as the docs write it: OUTCOME_PASSED is
// "passed", FATE_NOT_CALLED is "not_called", and the zero value is "".
func Word[E interface {
	~int32
	protoreflect.Enum
	String() string
}](value E) string {
	if value == 0 {
		return ""
	}
	prefix := strings.TrimSuffix(string(value.Descriptor().Values().ByNumber(0).Name()), "UNSPECIFIED")
	return strings.ToLower(strings.TrimPrefix(value.String(), prefix))
}
