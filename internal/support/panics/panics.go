// Package panics keeps a fault in one reader's request from ending the process. Code that changes
// the record must not use it: nothing can be trusted after a panic there, so the keeper halts.
package panics

import (
	"fmt"
	"runtime/debug"
)

// Error is a panic that was caught. Its text is for a log, not for a client.
type Error struct {
	cause any
	stack []byte
}

func (e *Error) Error() string { return fmt.Sprintf("panic: %v\n%s", e.cause, e.stack) }

// Catch returns what run returns, or an *Error if it panics. A panic reaches
// only its own goroutine's Catch, so each one that a request starts needs one.
func Catch(run func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = &Error{cause, debug.Stack()}
		}
	}()
	return run()
}

// CatchValue is Catch for a function with a result.
func CatchValue[T any](run func() (T, error)) (value T, _ error) {
	err := Catch(func() (err error) {
		value, err = run()
		return err
	})
	return value, err
}
