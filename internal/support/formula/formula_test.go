package formula

import (
	"math/rand/v2"
	"testing"
)

func TestUnescapeUndoesEscapeAndNothingElse(t *testing.T) {
	letters, random := []rune(`a'=-,; "＠|`), rand.New(rand.NewPCG(1, 2))
	for range 20000 {
		runes := make([]rune, random.IntN(7))
		for i := range runes {
			runes[i] = letters[random.IntN(len(letters))]
		}
		text := string(runes)
		if back := Unescape(Escape(text)); back != text {
			t.Fatalf("%q is written %q, and read as %q", text, Escape(text), back)
		}
		if plain := Unescape(text); plain != text && Escape(plain) != text {
			t.Fatalf("%q is read as %q, which is written otherwise", text, plain)
		}
	}
}
