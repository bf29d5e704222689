//go:build !unix

package spool

import "os"

// StandardFiles returns the standard output and error. A crash here waits for the reader of the latter.
func StandardFiles() (stdout, stderr *os.File) { return os.Stdout, os.Stderr }
