package csvfile

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"kestrelgrid.example/assay/protocol"
)

// A record is the text of one row's cells. A missing cell is empty.
type record struct {
	name, weight, key, balance, amount, earnings, address string
	id, allowance, newKey                                 string
	// untrimmed is the name's cell with its spaces.
	untrimmed string
}

func (r record) parse() (row Row, err error) {
	row.Name = Name(r.name)
	if err := checkName(r.name); err != nil {
		return Row{}, fmt.Errorf("name %.80q %w", r.name, err)
	}
	if row.Weight, err = parseWhole(r.weight); err != nil {
		return Row{}, fmt.Errorf("weight %.40q of %.80q %w", r.weight, r.name, err)
	}
	if row.Weight == 0 {
		return Row{}, fmt.Errorf("weight %.40q of %.80q is zero: leave out hosts that have no weight", r.weight, r.name)
	}
	if row.Key, err = parseKey(r.key); err != nil {
		return Row{}, fmt.Errorf("key %.80q of %.80q %w", r.key, r.name, err)
	}
	row.HasBalance = r.balance != ""
	if row.HasBalance {
		if row.Balance, err = parseWhole(r.balance); err != nil {
			return Row{}, fmt.Errorf("balance %.40q of %.80q %w", r.balance, r.name, err)
		}
	}
	return row, nil
}

// parseKey returns nil for an empty cell.
func parseKey(text string) ([]byte, error) {
	if text == "" {
		return nil, nil
	}
	key, isKey := protocol.ParseKey(strings.TrimPrefix(protocol.CanonicalHost(text), "0x"))
	if !isKey {
		return nil, errors.New("is not an Ed25519 public key of 64 hex digits, or in base64")
	}
	return key[:], nil
}

// Name returns a name as Read spells it. Systems store accents in different
// ways, and the bytes of a name decide its place in the table.
func Name(text string) string { return norm.NFC.String(text) }

func checkName(name string) error {
	switch {
	case name == "":
		return errors.New("is empty")
	case strings.ContainsRune(name, utf8.RuneError):
		return errors.New(`is not UTF-8: save the file as "CSV UTF-8"`)
	case strings.ContainsFunc(name, unicode.IsControl):
		return errors.New("contains a line break or another control character")
	}
	return nil
}

var (
	// wholeNumber matches the spellings that mean the same in every locale.
	// Its groups hold the digits and their separators, without the zero decimals.
	wholeNumber = regexp.MustCompile(`^\+?(?:` +
		`(\d+|\d{1,3}(?:[\pZ'’_]\d{3})+)(?:[.,](?:0{1,2}|0{4,}))?` + // 1234, 1 234, 1234.00
		`|(\d{1,3}(?:,\d{3})+)\.0+|(\d{1,3}(?:\.\d{3})+),0+` + // 1,234.00 and 1.234,00
		`|(\d{1,3}(?:,\d{3}){2,}|\d{1,3}(?:\.\d{3}){2,})` + // 1,234,567 and 1.234.567
		`)$`)
	// zerosOrGroup matches a number whose zeros are decimals to a database, but a group of digits in China or Japan.
	zerosOrGroup     = regexp.MustCompile(`^\+?([1-9]\d{0,3})[.,](0{4,})$`)
	ambiguousNumber  = regexp.MustCompile(`^[1-9]\d{0,2}[.,]\d{3}$`)
	scientificNumber = regexp.MustCompile(`^[\d.,]+[eE][+-]?\d+$`)
	exponentNumber   = regexp.MustCompile(`^([1-9])[.,](\d+)[eE]\+?(\d\d?)$`)
	notDigit         = regexp.MustCompile(`\D`)
)

// withoutExponent spells out a whole number in scientific notation, if that shows every digit. It leaves any other text.
func withoutExponent(text string) string {
	groups := exponentNumber.FindStringSubmatch(text)
	if groups == nil {
		return text
	}
	places, _ := strconv.Atoi(groups[3])
	if decimals := groups[2]; len(decimals) >= places && strings.Trim(decimals[places:], "0") == "" {
		return groups[1] + decimals[:places]
	}
	return text
}

// parseWhole reads a whole number. Its errors complete a sentence about the value.
func parseWhole(text string) (uint64, error) {
	const fix = "format the column as plain whole numbers"
	if value, err := strconv.ParseUint(text, 10, 63); err == nil {
		return value, nil
	}
	isAmbiguous := ambiguousNumber.MatchString(text) || zerosOrGroup.MatchString(text)
	if groups := wholeNumber.FindStringSubmatch(withoutExponent(text)); groups != nil && !isAmbiguous {
		value, err := strconv.ParseUint(notDigit.ReplaceAllString(strings.Join(groups[1:], ""), ""), 10, 63)
		if err != nil {
			return 0, errors.New("is above 2^63-1")
		}
		return value, nil
	}
	switch {
	case text == "":
		return 0, errors.New("is missing")
	case strings.HasPrefix(text, "-"):
		return 0, errors.New("is negative")
	case isAmbiguous:
		return 0, errors.New("could be thousands or a decimal: " + fix + ", or confirm thousands with a control total")
	case scientificNumber.MatchString(text):
		return 0, errors.New("is in scientific notation, which can drop digits: " + fix)
	}
	return 0, errors.New("is not a whole number")
}
