//go:build !unix

package process

import "errors"

// makePipe needs named pipes, which this system lacks.
func makePipe(string) error { return errors.ErrUnsupported }
