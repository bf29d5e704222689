package csvfile

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/support/testmode"
)

func readAll(l layout, sheet string) error {
	_, err := scan(strings.NewReader(sheet), l, newControl(nil), func(record, int) error { return nil })
	return err
}

func TestDittoMarksSwallowNoRows(t *testing.T) {
	key := strings.Repeat("ab", 32)
	for sheet, l := range map[string]layout{
		"name,weight,note\na,10,old\nb,21,\"\nc,47,\"\nd,90,new":                weightsLayout,
		"name,weight,note\na,10,old\nb,21,\" too\nc,47,\"\nd,90,new":            weightsLayout,
		"name,site,gpu,weight,ram\na,fra,big,10,64\nb,\",\",21,32":              weightsLayout,
		"name,site,weight,gpu,ram\na,fra,10,big,64\nb,\",21,\",32":              weightsLayout,
		"rack;name;weight\nr1;a;10\n\";b;21\nr2;c;47\n\";d;90":                  weightsLayout,
		"name\tsite\tweight\na\tfra\t10\nb\t\"\t21\nc\t\"\t47":                  weightsLayout,
		"name,weight,note\na,10,old\nb,21,\"new\nc,47,19\"":                     weightsLayout,
		"note,name,weight\nold,a,10\n\"new,b,21\n19\",c,47":                     weightsLayout,
		"name,weight,note\na,10,old\nb,21,\" \nc,47,19\"\nd,90,new":             weightsLayout,
		"name,weight,note\na,10,old\nb,21,\"\nc,47,new\nd,many,\"":              weightsLayout,
		"machine,allowance,new_key,note\na,1,,old\nb,2,,\"\nc,," + key + ",\"":  fleetLayout,
		"id,key,amount,note\n1,k,5,old\n2," + key + ",6,\"\n3," + key + ",7,\"": depositsLayout,
	} {
		expectError(t, sheet, readAll(l, sheet), "line 3: a quote")
	}
}

func TestQuotedCellsOfSeveralLinesAreRead(t *testing.T) {
	for cell, totals := range map[string]Totals{
		"Hall 2,\nrow 4, left": nil, "\nlater": nil, "Acme\nMain St, Paris\n": nil, "\n12 Main St, Paris": nil,
		", see below\nParis, France": nil, " \nAcme, Inc.\n12 Main St, 75001 Paris, France": nil,
		// These have the bytes of two ditto marks, or of a row.
		",": {TotalFlag: "31"}, ",a,": {TotalFlag: "31"}, "\nMain St, 12": {TotalFlag: "31"}, "\nMain St, 12, Paris\n": {TotalFlag: "31"},
		"\nAcme,\nParis,": {TotalFlag: "31"}, "Acme\nMain St, Paris, 75001\n": {TotalFlag: "31"}, "Acme\nMain St, 12, Paris": {TotalFlag: "31"},
	} {
		for _, form := range []string{"name,N,note\na,10,%\nb,21,%", "name,note,N\na,%,10\nb,%,21", "note,name,N\n%,a,10\n%,b,21"} {
			expectFigures(t, strings.ReplaceAll(form, "%", `"`+cell+`"`), totals, 10, 21)
		}
	}
}

func TestDittoMarksInAnyCellsAreReadRightlyOrRefused(t *testing.T) {
	const others = 4
	rows := testmode.Pick(2, 3)
	random := rand.New(rand.NewPCG(1, 2))
	for _, header := range []string{"name,amount,x,y,z", "name,x,amount,y,z", "name,x,y,amount,z", "name,x,y,z,amount", "x,name,y,amount,z", "x,amount,y,name,z"} {
		for _, end := range []string{"\n", ",\n", "\n\n"} {
			for marks := range 1 << (rows * others) {
				// No cell is a note, or all that can be, or a choice that changes with the marks.
				for _, notes := range []int{0, -1, random.Int()} {
					sheet, meant := withDittos(header, end, rows, marks, notes)
					read, _, err := ReadAmounts(strings.NewReader(sheet), false, nil)
					isRight := slices.EqualFunc(read, meant, func(a, b Amount) bool { return a.Name == b.Name && a.Amount == b.Amount })
					if !isRight && (err == nil || marks == 0) {
						t.Fatalf("%q is read as %v (%v)", sheet, read, err)
					}
				}
			}
		}
	}
}

func TestARowOfManyNotesIsRefusedOnlyIfAQuoteStandsAlone(t *testing.T) {
	sheet := "name,weight" + strings.Repeat(",note", 71) + "\na,10" + strings.Repeat(",\"two\nlines\"", 70)
	expectError(t, sheet, readAll(weightsLayout, sheet), "")
	expectError(t, sheet, readAll(weightsLayout, sheet+",\"\nb,21,\""), "a quote mark stands alone")
}

// withDittos returns a sheet with a row that is written out, and then others. Each of their cells but the name is a ditto mark if its bit is set.
// One that is neither a mark nor the amount is a quoted note of two lines if its bit is set in notes.
func withDittos(header, end string, rows, marks, notes int) (sheet string, meant []Amount) {
	titles, amount := strings.Split(header, ","), uint64(0)
	marks <<= len(titles) - 1
	for row := range rows + 1 {
		name, cells := string(rune('a'+row)), make([]string, len(titles))
		for i, title := range titles {
			if title == "name" {
				cells[i] = name
				continue
			}
			value := uint64(50 + 10*row + i)
			cells[i] = fmt.Sprint(value)
			switch {
			case marks&1 == 1:
				cells[i] = quote
			case title == "amount":
				amount = value
			case notes&1 == 1:
				cells[i] = "\"two\nlines\""
			}
			marks, notes = marks>>1, notes>>1
		}
		sheet, meant = sheet+strings.Join(cells, ",")+end, append(meant, Amount{Name: name, Amount: amount})
	}
	return header + end + sheet, meant
}
