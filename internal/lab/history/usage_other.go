//go:build !linux

package history

// usage is measured on Linux only.
func usage() *End { return new(End) }
