//go:build !unix

package process

import "errors"

// Pause needs signals that this system lacks.
func (p *Process) Pause() error { return errors.ErrUnsupported }

// Resume needs signals that this system lacks.
func (p *Process) Resume() error { return errors.ErrUnsupported }

func makePipe(string) error { return errors.ErrUnsupported }
