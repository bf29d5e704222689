package weights

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// grouped matches cells whose first ends in the start of a number in groups, such as 2,500 or 1,00,000. Anything but a digit
// may follow it. Its word has no digits before it, as a date or a decimal would. Nor is it a label, which has a
// hyphen after its letters, or one letter that is not the rand's.
var grouped = regexp.MustCompile(`^(?:[^,]*[\s\pZ])?((?:R|[^\d,\pL]*|[^\d,\s\pZ]+[^\d,\s\pZ-])` +
	`[1-9](?:\d{0,2}|\d?(?:,\d\d)+),\d{3}(?:\.\d+)?)(?:\D|$)`)

// identifier matches a hash, a UUID or an IP address, which ends no number.
var identifier = regexp.MustCompile(`^(?:[[:xdigit:]]{8}[[:xdigit:]-]*|\d+(?:\.\d+){3}(?:[:/]\d+)?)$`)

// oneNumber matches a cell that may be meant as a figure, whether or not it can be read as one.
var oneNumber = regexp.MustCompile(`^\D*\d[\d\pZ'’_.,]*\D*$`)

// resultsHeader begins the results that every release exports. Their rows fill every column, so a comma too many shows.
const resultsHeader = "epoch,host,name,settled,weight,score,verdict,valid_slots,invalid_slots,resolution,offence," +
	"slots_owed,slots_done,fee,reward,burnt,next_weight,balance,bond"

// laterResults are the titles that later releases export after those.
var laterResults = []string{"earned", "unpaid", "left", "accepted", "pace", "scaled_weight", "back_pay"}

// isResults reports whether a header is that of exported results, of which a few titles may have been changed or deleted.
func (h header) isResults() bool {
	const edits = 4
	lost := slices.DeleteFunc(strings.Split(resultsHeader, ","), func(title string) bool { return slices.Contains(h, title) })
	return len(lost) <= edits
}

// inPlace returns how many of the first cells in a row of results no comma can have split, as a later one is still in its column.
func (h header) inPlace(cells []string) int {
	left := slices.Index(h, "left")
	end := max(left, slices.Index(h, "bond")) + 1
	for end < len(h) && slices.Contains(laterResults, h[end]) {
		end++
	}
	switch {
	case left >= 0 && left < len(cells) && (strings.EqualFold(cells[left], "true") || strings.EqualFold(cells[left], "false")):
		return end
	case left < 0 && end <= len(cells) && strings.Join(cells[end:], "") == "":
		// The first results have no such column. A split would push their last cell out.
		return end
	}
	return 0
}

// checkUnsplit refuses a row that has other figures if a comma in it, after the first sure cells, is part of a number such as 2,500.
// No other row can show which is meant, as a typist may leave out the last cell of any. text is the row as it is in the file.
func checkUnsplit(cells []string, sure int, text string, positions map[string]int) error {
	for i := sure; i < len(cells)-1; i++ {
		match := grouped.FindStringSubmatch(strings.Join(cells[i:], ","))
		if name, named := positions["name"]; match == nil || strings.Contains(cells[i], ",") || named && i == name {
			continue
		}
		number := match[1]
		whole, after := strings.ReplaceAll(number, ",", ""), min(i+1+strings.Count(number, ","), len(cells))
		joined := slices.Concat(cells[:i], []string{whole}, cells[after:], make([]string, after-i))
		if strings.Contains(text, number) && !identifier.MatchString(cells[after-1]) && readsJoined(cells, joined, i, positions) {
			return fmt.Errorf("%s may be one number, which its comma splits into two cells: write it as %s or, "+
				"if they are two, put a space after the comma or save the file with semicolons", number, whole)
		}
	}
	return nil
}

// readsJoined reports whether a row has all that it needs, and other figures, once a cell is joined with those after it.
func readsJoined(cells, joined []string, at int, positions map[string]int) (differs bool) {
	var key []byte
	if i, found := positions["key"]; found && i < len(cells) {
		key, _ = parseKey(joined[i])
	}
	for column, i := range positions {
		if i < at || i >= len(cells) || cells[i] == "" {
			continue
		}
		isFigure := column == "amount" || column == "weight" || column == "balance"
		differs = differs || isFigure
		if joined[i] == "" && (column == "balance" || column == "name" && key != nil) {
			continue
		}
		if joined[i] == "" || isFigure && !oneNumber.MatchString(joined[i]) || column == "key" && key == nil {
			return false
		}
	}
	return differs
}
