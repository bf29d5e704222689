//go:build !amd64 || purego

package batchsig

// Available reports whether this processor can run AllValid.
var Available = false

// AllValid proves nothing here.
func AllValid[S ~Signed]([]S) bool { return false }
