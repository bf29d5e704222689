package csvfile

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	// fraction matches a number whose one mark is a decimal point or comma, perhaps with an exponent.
	fraction = regexp.MustCompile(`^\+?(\d+|\d{1,3}(?:[\pZ'’_]\d{3})+|)(?:[.,](\d+))?([eE][+-]?\d\d?)?$`)
	// groupedFraction matches 1,234.5 and 1.234,5.
	groupedFraction = regexp.MustCompile(`^\+?(?:(\d{1,3}(?:,\d{3})+)\.|(\d{1,3}(?:\.\d{3})+),)(\d+)$`)
)

// hasTwoReadings reports whether a number's one mark may part decimals or groups of digits, as in 1.234 and 5,0000.
func hasTwoReadings(text string) bool {
	return ambiguousNumber.MatchString(text) || zerosOrGroup.MatchString(text)
}

// areAlike reports whether all cells but zeros are like 1.234, with one mark.
func areAlike(cells []string, mark string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool {
		return cell != "0" && (!strings.Contains(cell, mark) || !ambiguousNumber.MatchString(cell))
	})
}

// readWeights gives each row the weight in its cell. If there is a control total, it says how 1.234 is meant.
// Without one that is a decimal if other cells use its mark so, or if all are like it, since only proportions count.
func readWeights(rows []MarketRow, cells []string, totals Totals) error {
	if total, given := totals[TotalFlag]; given {
		return readWeightsByTotal(rows, cells, total)
	}
	isDecimalMark := func(mark string) bool {
		shows := func(cell string) bool {
			return strings.Contains(cell, mark) && fraction.MatchString(cell) && !hasTwoReadings(cell)
		}
		return slices.ContainsFunc(cells, shows) || areAlike(cells, mark)
	}
	pointIsDecimal, commaIsDecimal := isDecimalMark("."), isDecimalMark(",")
	return setWeights(rows, cells, func(cell string) (float64, error) {
		isDecimal := pointIsDecimal && strings.Contains(cell, ".") || commaIsDecimal && strings.Contains(cell, ",")
		if hasTwoReadings(cell) && !isDecimal {
			return 0, errors.New("could be thousands or a decimal: give --total with what the column should add up to")
		}
		return parseFraction(cell)
	})
}

// readWeightsByTotal takes the first reading of the cells that adds up to a total, as far as that has digits.
func readWeightsByTotal(rows []MarketRow, cells []string, total string) error {
	var sums []string
	for _, groupMarks := range []string{"", ",", "."} {
		read := func(text string) (float64, error) { return parseFraction(withoutGroups(text, groupMarks)) }
		if err := setWeights(rows, cells, read); err != nil {
			return err
		}
		// The total is read as the cells are, or else they could be a thousand times what it says.
		want, err := read(total)
		sum := sumOfWeights(rows)
		if err != nil || roundsTo(sum, want, withoutGroups(total, groupMarks)) {
			return err
		}
		sums = append(sums, strconv.FormatFloat(sum, 'g', 15, 64))
	}
	return errOtherSum("weight", strings.Join(slices.Compact(sums), " or "), total)
}

// withoutGroups takes a mark out of a number that has two readings.
func withoutGroups(text, mark string) string {
	if mark == "" || !hasTwoReadings(text) {
		return text
	}
	return strings.ReplaceAll(text, mark, "")
}

// roundsTo reports whether a sum is a total, to the last decimal that the total was typed with.
func roundsTo(sum, total float64, typed string) bool {
	const errorOfAdding = 1e-12
	_, decimals, _ := strings.Cut(strconv.FormatFloat(total, 'f', -1, 64), ".")
	if plain := fraction.FindStringSubmatch(typed); plain != nil && plain[3] == "" {
		decimals = plain[2]
	}
	return math.Abs(sum-total) <= math.Pow10(-len(decimals))/2+errorOfAdding*total
}

func setWeights(rows []MarketRow, cells []string, read func(string) (float64, error)) (err error) {
	for i, cell := range cells {
		if rows[i].Weight, err = read(cell); err != nil {
			return fmt.Errorf("line %d: weight %.40q of %.80q %w", rows[i].Line, cell, rows[i].Label(), err)
		}
	}
	return nil
}

func sumOfWeights(rows []MarketRow) (sum float64) {
	for _, row := range rows {
		sum += row.Weight
	}
	return sum
}

// parseFraction reads a number that is not negative, and takes the mark of 1.234 for a decimal one. Its errors complete a sentence about the value.
func parseFraction(text string) (float64, error) {
	const longest = 64
	whole, notWhole := parseWhole(text)
	var digits, decimals, exponent string
	plain, inGroups := fraction.FindStringSubmatch(text), groupedFraction.FindStringSubmatch(text)
	switch {
	case notWhole == nil:
		return float64(whole), nil
	case text == "" || strings.HasPrefix(text, "-"):
		return 0, notWhole
	case plain != nil:
		digits, decimals, exponent = plain[1], plain[2], plain[3]
	case inGroups != nil:
		digits, decimals = inGroups[1]+inGroups[2], inGroups[3]
	}
	value, err := strconv.ParseFloat(notDigit.ReplaceAllString(digits, "")+"."+decimals+exponent, 64)
	if err != nil || len(text) > longest {
		return 0, errors.New("is not a number: write it with no unit")
	}
	return value, nil
}
