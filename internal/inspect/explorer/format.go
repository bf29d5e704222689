package explorer

import (
	"encoding/hex"
	"fmt"
	"html/template"
	"math"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/inspect/explain"
	"kestrelgrid.example/assay/internal/owner"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// functions are what templates may call. None returns markup.
var functions = template.FuncMap{
	"number": number, "count": count, "percent": percent, "span": span, "date": date, "clock": clock,
	"word": word, "mark": markOf, "label": label, "hex": hex.EncodeToString, "chance": chance, "keeperState": client.KeeperState,
	"settled": isSettled, "accepted": accepted, "refused": refused, "unresolved": unresolved, "phrases": phrases,
	"outcome": explain.Outcome, "lineKind": explain.LineKind, "signed": signed, "isPayout": isPayout, "total": protocol.Total,
	"classes": classesOf, "part": protocol.PartOf, "sealedClaims": protocol.SealedClaims,
	"absence": explain.Absence, "banTerms": func(ban *pb.Ban) string { return unescaped(protocol.BanTerms(ban)) },
	"pool":      func(e *pb.Epoch) string { return explain.Pool(rateOf(e)) },
	"locked":    func(a *pb.Account) uint64 { return owner.Sum(a).Locked },
	"list":      func(items ...any) []any { return items },
	"bigNumber": humanize.BigComma,
	"plus":      func(a, b any) int64 { return integer(a) + integer(b) },
}

// integer takes any of the record's integers, which all fit in an int64.
func integer(n any) int64 { return reflect.ValueOf(n).Convert(reflect.TypeFor[int64]()).Int() }

func number(n any) string { return humanize.Comma(integer(n)) }

// signed gives an amount with its sign.
func signed(amount int64) string {
	if amount < 0 {
		return "−" + number(-amount)
	}
	return "+" + number(amount)
}

// isPayout reports whether a line follows from a host's part in an epoch, which has a page.
func isPayout(l *pb.Line) bool { return l.GetAtSettlement() && len(l.GetOther()) == 0 }

// count gives a number with its noun, which takes an s in the plural.
func count(n any, noun string) string {
	if integer(n) != 1 {
		noun += "s"
	}
	return number(n) + " " + noun
}

// share returns a part of a whole in percent, and 0 of nothing.
func share(part, whole any) float64 {
	return 100 * float64(integer(part)) / float64(max(integer(whole), 1))
}

// percent never rounds to none or to all.
func percent(part, whole any) string {
	switch s := share(part, whole); {
	case integer(whole) == 0:
		return "–"
	case s > 0 && s < 0.1:
		return "<0.1%"
	case s > 99.9 && s < 100:
		return ">99.9%"
	default:
		return strings.TrimSuffix(strconv.FormatFloat(s, 'f', 1, 64), ".0") + "%"
	}
}

// chance gives a probability in percent, to two or three digits. It never rounds to none or to all.
func chance(p float64) string {
	const least, most = 1e-9, 99.9
	switch inPercent := 100 * p; {
	case p == 0 || p == 1:
		return fmt.Sprint(inPercent, "%")
	case inPercent < least:
		return "<" + strconv.FormatFloat(least, 'f', -1, 64) + "%"
	case inPercent > most:
		return fmt.Sprint(">", most, "%")
	default:
		decimals := max(1, 1-int(math.Floor(math.Log10(inPercent))))
		return strconv.FormatFloat(inPercent, 'f', decimals, 64) + "%"
	}
}

// span gives a length of time in milliseconds to about three digits.
func span(ms int64) string {
	switch {
	case ms < 1000:
		return fmt.Sprintf("%d ms", ms)
	case ms < 120_000:
		return fmt.Sprintf("%.3g s", float64(ms)/1000)
	}
	return humanize.FtoaWithDigits(float64(ms)/60_000, 1) + " min"
}

func date(stamp int64) string { return time.UnixMilli(stamp).UTC().Format("2 Jan 2006, 15:04:05 UTC") }

// clock gives a countdown, as assets/live.js goes on to.
func clock(ms int64) string {
	seconds := (ms + 999) / 1000
	return fmt.Sprintf("%d:%02d", seconds/60, seconds%60)
}

// word turns a value of an enum, such as BASIS_SECOND_COMMITTEE, into "second committee".
func word(value fmt.Stringer) string {
	_, name, _ := strings.Cut(value.String(), "_")
	return strings.ToLower(strings.ReplaceAll(name, "_", " "))
}

// label names a host, by the start of its key if it has no name.
func label(name string, key []byte) string {
	if name == "" {
		return fmt.Sprintf("%.6x…", key)
	}
	return name
}

// mark is how an outcome or a vote is drawn. Its sign, and its class's pattern, say what its colour says.
type mark struct{ Class, Sign, Name string }

var marks = [...]mark{
	pb.Outcome_OUTCOME_UNSPECIFIED: {"waiting", "", "no verdict yet"},
	pb.Outcome_OUTCOME_PASSED:      {"passed", "✓", "passed"},
	pb.Outcome_OUTCOME_FAILED:      {"failed", "✕", "failed"},
	pb.Outcome_OUTCOME_UNDECIDED:   {"undecided", "?", "undecided"},
	pb.Outcome_OUTCOME_UPHELD:      {"upheld", "↑", "upheld"},
	pb.Outcome_OUTCOME_REJECTED:    {"rejected", "↓", "rejected"},
	pb.Outcome_OUTCOME_ABANDONED:   {"abandoned", "–", "abandoned"},
	pb.Outcome_OUTCOME_ACCEPTED:    {"upheld", "✓", "accepted, verdict to come"},
}

// markOf returns the zero mark for an outcome that no claim has.
func markOf(o pb.Outcome) mark {
	if o < 0 || int(o) >= len(marks) {
		return mark{}
	}
	return marks[o]
}

// accepted counts the accepted claims. Rules 1 and 2 kept no such count.
func accepted(n *pb.Counts) uint32 { return max(n.GetAccepted(), n.GetPassed()+n.GetUpheld()) }

func refused(n *pb.Counts) uint32 { return n.GetFailed() + n.GetRejected() + n.GetAbandoned() }

// unresolved counts the escalated claims that have no resolution yet.
func unresolved(n *pb.Counts) uint32 {
	return n.GetUndecided() - n.GetUpheld() - n.GetRejected() - n.GetAbandoned()
}

// phrase is a piece of a sentence. If Claim is set, the piece names the claim of that index.
type phrase struct{ Text, Claim string }

// quotedOrClaim also matches quoted names, so that nothing within one is taken for a claim.
var quotedOrClaim = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|\b[Cc]laim (\d+)`)

// phrases cuts a sentence of package explain around the claims that it names.
func phrases(sentence string) (pieces []phrase) {
	from := 0
	for _, match := range quotedOrClaim.FindAllStringSubmatchIndex(sentence, -1) {
		if start, end, index := match[0], match[1], match[2]; index >= 0 {
			pieces = append(pieces, phrase{Text: sentence[from:start]}, phrase{sentence[start:end], sentence[index:end]})
			from = end
		}
	}
	return append(pieces, phrase{Text: sentence[from:]})
}

// unescaped takes Go's escapes, which are for terminals, out of a ban's reason, where nothing follows that it could forge.
// One with a mark that turns the direction of text keeps them.
func unescaped(sentence string) string {
	return quotedOrClaim.ReplaceAllStringFunc(sentence, func(quoted string) string {
		plain, err := strconv.Unquote(quoted)
		if err != nil || strings.ContainsFunc(plain, func(r rune) bool { return unicode.Is(unicode.Bidi_Control, r) || unicode.IsControl(r) }) {
			return quoted
		}
		return `"` + plain + `"`
	})
}
