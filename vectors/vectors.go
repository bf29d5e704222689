// Package vectors holds the protocol's language-neutral test vectors, as JSON
// files with bytes in hex, and reads them for Go tests.
package vectors

import (
	"bytes"
	"embed"
	"encoding/hex"
	"encoding/json"
)

//go:embed *.json
var files embed.FS

// Hex is a byte string that JSON carries in hex.
type Hex []byte

// UnmarshalText decodes hex.
func (h *Hex) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

// Load decodes the named file into v. A field that v lacks is an error, so
// that no part of a file goes unread.
func Load(name string, v any) error {
	data, err := files.ReadFile(name)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode(v)
}
