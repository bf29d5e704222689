// Package wasmtest has small modules, sound and broken, for tests of code that runs benchmarks.
//
// Each is built from the text beside it with wat2wasm, by go generate.
package wasmtest

import (
	"bytes"
	"embed"
	"encoding/binary"
	"strings"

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

// DeeplyNested returns a valid module that a network may have stored, but takes no more: its blocks nest too deeply.
func DeeplyNested() []byte {
	const depth = 1025
	const start = "\x00asm\x01\x00\x00\x00\x01\x0b\x01\x60\x06\x7e\x7e\x7e\x7e\x7e\x7f\x01\x7f\x03\x02\x01\x00\x05\x03\x01\x00\x01" +
		"\x07\x11\x02\x04unit\x00\x00\x06memory\x02\x00\x0a"
	sized := func(content string) string { return string(binary.AppendUvarint(nil, uint64(len(content)))) + content }
	body := "\x00" + strings.Repeat("\x02\x40", depth) + strings.Repeat("\x0b", depth) + "\x41\x00\x0b"
	return []byte(start + sized("\x01"+sized(body)))
}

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
