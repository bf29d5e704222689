package protocol

import (
	"encoding/base64"
	"encoding/hex"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// CanonicalHost returns the spelling under which the record knows a host. A key
// in base64, as JSON answers give it, becomes hex. A name gets its accents
// composed (NFC), since systems store them in different ways.
func CanonicalHost(text string) string {
	if key, err := base64.StdEncoding.Strict().DecodeString(text); err == nil && len(key) == len(Key{}) {
		return hex.EncodeToString(key)
	}
	return norm.NFC.String(text)
}

// CheckNewName reports why no account may be given a name: it is malformed, or a look-up or a file would read it as another text.
func CheckNewName(name string) error {
	_, spellsKey := ParseKey(CanonicalHost(name))
	switch {
	case spellsKey:
		return malformed("name %q could be taken for a key", name)
	case !norm.NFC.IsNormalString(name):
		return malformed("name %+.140q must have its accents composed (Unicode form NFC)", name)
	case name != strings.TrimSpace(name):
		return malformed("name %.140q must not start or end with a space", name)
	}
	return CheckName(name)
}
