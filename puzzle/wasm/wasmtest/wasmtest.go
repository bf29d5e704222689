// Package wasmtest has small modules, sound and broken, for tests of code that runs benchmarks.
//
// Each is built from the text beside it with wat2wasm, by go generate.
package wasmtest

import (
	"bytes"
	"embed"
	"encoding/binary"

	"kestrelgrid.example/assay/puzzle/wasm"
)

//go:generate sh -c "cd modules && for text in *.wat; do wat2wasm $DOLLAR{text}; done"
//go:embed modules/*.wasm
var modules embed.FS

// Named returns the module that is built from modules/NAME.wat. It panics if there is none.
func Named(name string) []byte {
	module, err := modules.ReadFile("modules/" + name + ".wasm")
	if err != nil {
		panic(err)
	}
	return module
}

// Mix returns a sound benchmark. Its cost is rounds of a few nanoseconds.
func Mix() []byte { return Named("mix") }

// TrapsOn returns a module like [Mix] that traps on one unit of every job.
func TrapsOn(index uint64) []byte {
	return bytes.Replace(Mix(), []byte("trap on:"), binary.LittleEndian.AppendUint64(nil, index), 1)
}

// Loops returns a module whose every unit runs out of steps.
func Loops() []byte { return Named("loops") }

// Traps returns a module whose every unit traps.
func Traps() []byte { return Named("traps") }

// Grows returns a module whose every unit takes all the memory that it can get.
func Grows() []byte { return Named("grows") }

// ImportsFiles returns a module that is refused because it asks for files.
func ImportsFiles() []byte { return Named("files") }

// Largest returns [Mix] at the largest size that is allowed.
func Largest() []byte { return padded(wasm.MaxSize) }

// TooLarge returns a module that is refused only for its size.
func TooLarge() []byte { return padded(wasm.MaxSize + 1) }

// padded returns Mix with a custom section that brings it to a size of about a mebibyte.
func padded(size int) []byte {
	const customSection, lengthBytes, nameLength = 0, 3, 1
	module := append(Mix(), customSection)
	length := size - len(module) - lengthBytes
	section := make([]byte, length)
	section[0] = nameLength
	return append(binary.AppendUvarint(module, uint64(length)), section...)
}
