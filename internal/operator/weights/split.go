package weights

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// grouped matches cells that begin with a number in groups, such as 2,500 or 1,00,000. A unit or a remark may follow it.
var grouped = regexp.MustCompile(`^([-+]?\p{Sc}?[1-9](?:\d{0,2}|\d?(?:,\d\d)+),\d{3}(?:\.\d+)?)[^\d, ]*(?:$|[, ])`)

// resultsHeader begins the results that every release exports. Their rows fill every column, so a comma too many shows in the width.
const resultsHeader = "epoch,host,name,settled,weight,score,verdict,valid_slots,invalid_slots,resolution,offence," +
	"slots_owed,slots_done,fee,reward,burnt,next_weight,balance,bond"

// checkUnsplit refuses a row that is also whole, with other figures, if a comma in it is part of a number such as 2,500.
// No other row can show which is meant, as a typist may leave out the last cell of any. text is the row as it is in the file.
func checkUnsplit(cells []string, text string, positions map[string]int) error {
	for i := range len(cells) - 1 {
		match := grouped.FindStringSubmatch(strings.Join(cells[i:], ","))
		if name, named := positions["name"]; match == nil || strings.Contains(cells[i], ",") || named && i == name {
			continue
		}
		number := match[1]
		whole, after := strings.ReplaceAll(number, ",", ""), min(i+1+strings.Count(number, ","), len(cells))
		joined := slices.Concat(cells[:i], []string{whole}, cells[after:], make([]string, after-i))
		if strings.Contains(text, number) && readsJoined(cells, joined, i, positions) {
			return fmt.Errorf("%s may be one number, which its comma splits into two cells: write it as %s or, "+
				"if they are two, put a space after the comma or save the file with semicolons", number, whole)
		}
	}
	return nil
}

// readsJoined reports whether a row is whole, and has other figures, once a cell is joined with those after it.
func readsJoined(cells, joined []string, at int, positions map[string]int) (differs bool) {
	var key []byte
	if i, found := positions["key"]; found && i < len(cells) {
		key, _ = parseKey(joined[i])
	}
	for column, i := range positions {
		optional := column == "balance" || column == "name" && key != nil
		if i < at || i >= len(cells) || cells[i] == "" || optional && joined[i] == "" {
			continue
		}
		isFigure := column == "amount" || column == "weight" || column == "balance"
		if _, err := parseWhole(joined[i]); joined[i] == "" || isFigure && err != nil || column == "key" && key == nil {
			return false
		}
		differs = differs || isFigure
	}
	return differs
}
