package csvfile

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAMarketsTableIsReadInAnyUnitOrRefusedWithItsLine(t *testing.T) {
	for text, want := range map[string]string{
		"name,score\na,0.25\nb,12.500\nc,0\n":              "[0.25 12.5 0]",
		"Host;Score\na;1,5\nb;1.234,5\nc;2,250\nd;1 000\n": "[1.5 1234.5 2.25 1000]",
		"name,weight\na,1.234\nb,56.789\n":                 "[1.234 56.789]",
		"name,weight\na,2.5e-07\nb,1E+3\nc,.5\n":           "[2.5e-07 1000 0.5]",
		"name,score,weight\na,1,2\n":                       "[2]",
		"name;weight\na;987\nb;1.234\n":                    "line 3: weight \"1.234\" of \"b\" could be thousands",
		"name,weight\na,-1\n":                              "is negative",
		"name,weight\na,\n":                                "is missing",
		"name,weight\na,5 TFLOPS\n":                        "is not a number",
		"name,weight\na,NaN\n":                             "is not a number",
		"name,weight\na,e5\n":                              "is not a number",
		"name,weight\na,0\n":                               "every weight is 0",
		"name,weight\na,1\na,2\n":                          "already on line 2",
		"name,weight\na,1.5\nb,2\nTotal,3.5\n":             "totals row",
		"name,weight\na,1,234\n":                           "has no column",
	} {
		path := filepath.Join(t.TempDir(), "old.csv")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		rows, _, err := ReadMarketFile(path, false, nil)
		var figures []float64
		for _, row := range rows {
			figures = append(figures, row.Weight)
		}
		if got := fmt.Sprint(figures); err == nil && got != want || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %s and %v, want %s", text, got, err, want)
		}
	}
}
