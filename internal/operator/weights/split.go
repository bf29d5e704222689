package weights

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// grouped matches cells that begin with a number in groups, such as 2,500 or 1,00,000. A remark may follow it.
var grouped = regexp.MustCompile(`^(\+?[1-9](?:\d{0,2}|\d?(?:,\d\d)+),\d{3}(?:\.\d+)?)(?:$|[, ])`)

var beginsWithNumber = regexp.MustCompile(`^\d+(\.\d+)?($| )`)

// numberAt is a cell that begins with a number. A plain one has only digits.
type numberAt struct {
	cell  int
	plain bool
}

// splits finds a number such as 2,500 that was typed without quotes, and so fills two cells. A row that can be read
// both ways stands only if the others show that its cells are meant: some cannot be, and all have numbers in the same columns.
type splits struct {
	// doubt is about the first row that can be read both ways.
	doubt error
	// numeric says which cells of the first row are numbers, and mixed whether a later row differs in that.
	numeric         []numberAt
	mixed, anyClear bool
	rows            int
}

// add takes a row's cells, and its text as it is in the file.
func (s *splits) add(line int, cells []string, text string, positions map[string]int) {
	var numeric []numberAt
	for i, cell := range cells {
		if name, named := positions["name"]; beginsWithNumber.MatchString(cell) && (!named || i != name) {
			numeric = append(numeric, numberAt{i, strings.Trim(cell, "0123456789") == ""})
		}
	}
	if s.rows++; s.rows == 1 {
		s.numeric = numeric
	}
	s.mixed = s.mixed || !slices.Equal(numeric, s.numeric)
	for i := range len(cells) - 1 {
		match := grouped.FindStringSubmatch(strings.Join(cells[i:], ","))
		if match == nil || strings.Contains(cells[i], ",") {
			continue
		}
		number := match[1]
		whole, after := strings.ReplaceAll(number, ",", ""), min(i+1+strings.Count(number, ","), len(cells))
		joined := slices.Concat(cells[:i], []string{whole}, cells[after:], make([]string, after-i))
		if strings.Contains(text, number) && readsJoined(cells, joined, i, positions) {
			if s.doubt == nil {
				s.doubt = fmt.Errorf("line %d: %s may be one number, which its comma splits into two cells: write it as %s or, if they are two, put a space after the comma",
					line, number, whole)
			}
			return
		}
	}
	s.anyClear = true
}

func (s *splits) check() error {
	if s.anyClear && !s.mixed {
		return nil
	}
	return s.doubt
}

// readsJoined reports whether a row is whole, and has other figures, once a cell is joined with those after it.
func readsJoined(cells, joined []string, at int, positions map[string]int) (differs bool) {
	for column, i := range positions {
		if i < at || i >= len(cells) || cells[i] == "" || column == "balance" && joined[i] == "" {
			continue
		}
		isFigure := column == "amount" || column == "weight" || column == "balance"
		if _, err := parseWhole(joined[i]); joined[i] == "" || isFigure && err != nil {
			return false
		}
		differs = differs || isFigure
	}
	return differs
}
