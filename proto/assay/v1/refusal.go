// Package assayv1 holds the messages of the API and the record, generated
// from the schema beside it.
package assayv1

import (
	"errors"
	"fmt"
)

// Refuse returns a refusal whose message is formatted as by fmt.Sprintf.
func Refuse(reason Reason, format string, args ...any) error {
	return &Refusal{Reason: reason, Message: fmt.Sprintf(format, args...)}
}

// Error makes a refusal usable as an error.
func (x *Refusal) Error() string { return x.GetMessage() }

// ReasonOf returns the reason of the refusal in err's chain, or
// REASON_UNSPECIFIED if there is none.
func ReasonOf(err error) Reason {
	refusal, _ := errors.AsType[*Refusal](err)
	return refusal.GetReason()
}
