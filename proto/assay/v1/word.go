package assayv1

import (
	"fmt"
	"strings"
)

// Word returns an enum's value as the docs write it: OUTCOME_PASSED is
// "passed", FATE_NOT_CALLED is "not_called", and the zero value is "".
func Word[E interface {
	~int32
	fmt.Stringer
}](value E) string {
	if value == 0 {
		return ""
	}
	_, word, _ := strings.Cut(value.String(), "_")
	return strings.ToLower(word)
}
