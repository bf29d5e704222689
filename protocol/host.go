package protocol

import (
	"encoding/base64"
	"encoding/hex"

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
