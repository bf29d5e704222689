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

func readMarket(t *testing.T, text string, totals Totals) string {
	path := filepath.Join(t.TempDir(), "old.csv")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	rows, _, err := ReadMarketFile(path, strings.Contains(strings.ToLower(text), "balance"), totals)
	if err != nil {
		return err.Error()
	}
	var figures []string
	for _, row := range rows {
		figures = append(figures, fmt.Sprint(row.Weight, ":", row.Balance))
	}
	return fmt.Sprint(figures)
}

func TestAMarketsTableIsHeldToTheRulesOfOtherFunds(t *testing.T) {
	const grouped, typed = "name,score,balance\na,3,4000\nb,5,6500\nacme,8,10500\nc,4,2000\n", "name,score,balance,note\na,3,4000,paid\nb,5,6500\nc,2,5,1800\n"
	for _, c := range []struct {
		text   string
		totals Totals
		want   string
	}{
		{grouped, nil, `line 4: "acme" looks like a totals row`},
		{grouped, Totals{BalanceFlag: "12500"}, "adds up to 23000"},
		{grouped, Totals{BalanceFlag: "23000"}, "[3:4000 5:6500 8:10500 4:2000]"},
		{"name,score,balance\na,3,4000\nb,5,6500\nc,8,70\n", nil, "[3:4000 5:6500 8:70]"},

		{"Name,Score,Opening balance,Closing balance\na,1,2,3\n", nil, `two "balance" columns`},
		{"Name,Score,Initial balance,Balance at close\na,1,2,3\n", nil, `two "balance" columns`},
		{"Name,Score,Opening balance,Balance\na,1,2,3\n", nil, "[1:3]"},
		{"Name,Score,Closing balance\na,1,3\n", nil, "[1:3]"},

		{typed, nil, "line 4: 2,5 may be one number"},
		{typed, Totals{TotalFlag: "10"}, "give --total-balance"},
		{typed, Totals{BalanceFlag: "12300"}, "adds up to 10505"},
		{typed, Totals{BalanceFlag: "10505"}, "[3:4000 5:6500 2:5]"},
		{"name,score,balance,region,note\na,3,4000,eu\nc,2,5,1800,eu\n", nil, "line 3: 2,5 may be"},
		{"name,score,balance,gpus,note\na,3,4000,8\nc,2,5,1800,8\n", nil, "line 3: 2,5 may be"},
		{"name,uptime,score,balance,note\na,99.5,3,4000\nc,98,5,2,1800\n", nil, "line 3: 98,5 may be"},
		{"name,score,balance,gpus,note\na,3,4000,8\nc,2,5,4,new\n", nil, "[3:4000 2:5]"},

		{"name;score;balance\na;1;400.000\n", nil, "could be thousands"},
		{"name;score;balance\na;1;400.000\n", Totals{BalanceFlag: "400000"}, "[1:400000]"},
		{"name;score;balance\na;1;400.000\n", Totals{BalanceFlag: "400"}, "adds up to 400000"},

		{"name,score\na,0.8731\nb,1.0000\n", nil, "[0.8731:0 1:0]"},
		{"name,score\na,0.8731\nb,1.0000\n", Totals{TotalFlag: "1.8731"}, "[0.8731:0 1:0]"},
		{"name,score\na,0.8731\nb,1.0000\n", Totals{TotalFlag: "2"}, "[0.8731:0 1:0]"},
		{"name,score\na,0.8731\nb,1.0000\n", Totals{TotalFlag: "1.8732"}, "adds up to 1.8731"},
		{"name,score\na,0.8731\nb,1.0000\n", Totals{TotalFlag: "2.00"}, "adds up to 1.8731"},
		{"name,score\na,7\nb,1.0000\n", nil, "give --total"},
		{"name,score\na,12.375\nb,3\n", nil, "give --total"},
		{"name,score\na,12.375\nb,3\n", Totals{TotalFlag: "15.375"}, "[12.375:0 3:0]"},
		{"name,score\na,12.375\nb,3\n", Totals{TotalFlag: "12378"}, "[12375:0 3:0]"},
		{"name,score\na,\"2,500\"\nb,\"12,000\"\n", Totals{TotalFlag: "14500"}, "[2500:0 12000:0]"},
	} {
		if got := readMarket(t, c.text, c.totals); !strings.Contains(got, c.want) {
			t.Errorf("%q with %v gives %s, want %s", c.text, c.totals, got, c.want)
		}
	}
}

func TestAnAmountHasNoRivalAndIsPushedByNoDecimalComma(t *testing.T) {
	for text, want := range map[string]string{
		"name,Amount (credits),Net amount\na,5,4\n":       `two "amount" columns`,
		"name,rate,amount,note\na,1.5,4000\nb,2,5,1800\n": "line 3: 2,5 may be one number",
	} {
		_, _, err := ReadAmounts(strings.NewReader(text), false, nil)
		expectError(t, text, err, want)
	}
}

// The weights go into the hash by which a repeat of go-live knows its file.
func TestATotalChangesNoScaleOfScoresThatNeedNone(t *testing.T) {
	const text = "name,score,balance\na,\"2,500\",7\nb,\"12,000\",8\nc,0,9\n"
	for _, totals := range []Totals{nil, {TotalFlag: "14500"}, {TotalFlag: "14.5"}} {
		if got := readMarket(t, text, totals); got != "[2.5:7 12:8 0:9]" {
			t.Errorf("with %v the file gives %s", totals, got)
		}
	}
}
