// Package formula keeps a spreadsheet from taking a cell's text for a formula, in a way that can be undone.
package formula

import (
	"regexp"
	"strings"
)

const (
	// signs starts with the dash, which is then no range in a pattern.
	signs = `-=+@'＝＋－＠`
	// A spreadsheet could see a formula begin at the start of a text, or after a sign that it may take for
	// the separator. A quote is no help there, since the cell that it would see does not start with one.
	cellStart    = `(^|[,;|\t])`
	formulaStart = `([\s\pZ"]*[` + signs + `])`
)

var (
	bare    = regexp.MustCompile(cellStart + formulaStart)
	escaped = regexp.MustCompile(cellStart + `'` + formulaStart)
)

// Escape puts an apostrophe before each possible formula in a text. One that is there already gets another.
func Escape(text string) string {
	// Most cells have no such sign, and the pattern is slow enough to set the pace of a large file.
	if !strings.ContainsAny(text, signs) {
		return text
	}
	return bare.ReplaceAllString(text, "$1'$2")
}

// Unescape undoes Escape. A text that Escape cannot have written stays as it is.
func Unescape(text string) string {
	if !strings.Contains(text, "'") {
		return text
	}
	if plain := escaped.ReplaceAllString(text, "$1$2"); Escape(plain) == text {
		return plain
	}
	return text
}
