package protocol

import (
	"strings"
	"testing"
)

func TestEverySpellingOfAHostHasOneCanonicalForm(t *testing.T) {
	key := strings.Repeat("ff", 32)
	for text, want := range map[string]string{
		key:                            key,
		strings.Repeat("/", 42) + "8=": key,
		"cafe\u0301":                   "caf\u00e9",
		"rack":                         "rack", // valid base64, of another length
		strings.Repeat("a", 44):        strings.Repeat("a", 44),
	} {
		if got := CanonicalHost(text); got != want {
			t.Errorf("%q became %q, want %q", text, got, want)
		}
	}
}
