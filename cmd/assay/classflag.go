package main

import (
	"cmp"

	"kestrelgrid.example/assay/protocol"
)

// classFlag names a class. It is nil until it is set.
type classFlag struct{ class *string }

func (f *classFlag) Type() string { return "name" }

func (f *classFlag) String() string {
	if f.class == nil {
		return ""
	}
	return protocol.ClassName(*f.class)
}

func (f *classFlag) Set(name string) error {
	class, err := protocol.ParseClass(name)
	f.class = &class
	return err
}

// or returns the class, or another if the flag is not set.
func (f *classFlag) or(other string) string { return *cmp.Or(f.class, &other) }
