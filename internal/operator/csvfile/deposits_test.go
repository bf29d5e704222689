package csvfile

import (
	"fmt"
	"strings"
	"testing"
)

// savedForms returns a plain file as spreadsheets and people also save it.
func savedForms(plain string) []string {
	header, rows, _ := strings.Cut(plain, "\n")
	return []string{
		plain, "\ufeff" + strings.ReplaceAll(plain, "\n", "\r\n"), strings.ReplaceAll(plain, ",", ";"), strings.ReplaceAll(plain, ",", " , "),
		strings.ToUpper(header) + "\n" + rows, header + "\n,,\n" + rows + "\n\n", "March\n\n" + plain, strings.ReplaceAll(plain, "\n", ",note\n"),
	}
}

func TestTheBanksAndTheFleetsFilesAreReadAsTheyAreSaved(t *testing.T) {
	for _, text := range savedForms("id,key,amount\ninvoice-1," + usableKey + ",500\n") {
		rows, skipped, err := ReadDepositsFile(saved(t, text))
		if err != nil || skipped != nil || len(rows) != 1 || fmt.Sprintf("%s %x %d", rows[0].ID, rows[0].Key, rows[0].Amount) != "invoice-1 "+usableKey+" 500" {
			t.Errorf("%q gives %v, %v, %v", text, rows, skipped, err)
		}
	}
	for _, text := range savedForms("machine,new_key,allowance\n7,,500\n") {
		rows, _, err := ReadFleetFile(saved(t, text), nil)
		if err != nil || len(rows) != 1 || rows[0].Machine != "7" || *rows[0].Allowance != 500 {
			t.Errorf("%q gives %v, %v", text, rows, err)
		}
	}
	_, _, err := ReadFleetFile(saved(t, "machine,new_key,allowance,note\nm1,,60,000\n"), nil)
	expectError(t, "a split allowance", err, "line 2: 60,000 may be one number")
}

func TestABadRowOfTheBanksCostsOnlyItself(t *testing.T) {
	for _, bad := range []string{"x,nokey,5", "x," + usableKey + ",-5", "Total,,900", `"open,quote,5`, `a"b,c,5`, "a,b,c,d"} {
		rows, skipped, err := ReadDepositsFile(saved(t, fmt.Sprintf("id,key,amount\n%[1]s\n\" a\",%[2]s,1\n%[1]s\n,%[2]s,2\n", bad, usableKey)))
		if err != nil || len(rows) != 2 || rows[0].ID != " a" || rows[1].Amount != 2 || len(skipped) != 2 {
			t.Fatalf("%q gives %v, %v, %v", bad, rows, skipped, err)
		}
		expectError(t, bad, skipped[0], "line 2: ")
		expectError(t, bad, skipped[1], "line 4: ")
	}
}

func TestAFleetsFileLosesNoMistitledColumn(t *testing.T) {
	for _, text := range []string{"machine,allowance,new public key\nm1,7,abc\n", "machine,new_key,budget\nm1,abc,7\n"} {
		_, _, err := ReadFleetFile(saved(t, text), nil)
		expectError(t, text, err, "may be meant as")
	}
	if _, _, err := ReadFleetFile(saved(t, "machine,allowance,new_key,rack\nm1,7,,r2\n"), nil); err != nil {
		t.Error(err)
	}
}

func TestAFleetsTotalsRowIsNoMachine(t *testing.T) {
	for label, want := range map[string]string{"Total": `line 4: "Total" looks like a totals row`, "Summe:": "totals row", "acme/total": "", "total-7": ""} {
		_, _, err := ReadFleetFile(saved(t, "machine,allowance\nm1,7\nm2,5\n"+label+",12\n"), nil)
		expectError(t, label, err, want)
	}
}

func TestAFleetsFileMayHaveColumnsThatHoldNoChange(t *testing.T) {
	for text, want := range map[string]string{
		"machine,allowance,Remarks,rack\nm1,7,as agreed,12\n":      "",
		"machine,new_key,site\nm1,abc,Oslo 2\n":                    "",
		"machine,allowance,signer\nm1,7\nm2,5," + usableKey + "\n": "may be meant as",
		"machine,new_key,site,funds\nm1,abc\nm2,def,Oslo,$5000\n":  `"funds" may be meant as`,
	} {
		_, _, err := ReadFleetFile(saved(t, text), nil)
		expectError(t, text, err, want)
	}
}

func TestScientificNotationIsReadOnlyIfItShowsEveryDigit(t *testing.T) {
	for text, want := range map[string]uint64{"1.500000E+06": 1_500_000, "7,0000e2": 700, "1.5E+06": 0, "1.2345E+03": 0, "1.000E-03": 0, "1E+03": 0} {
		if got, err := parseWhole(text); got != want || (err == nil) != (want > 0) {
			t.Errorf("%s gives %d, %v", text, got, err)
		}
	}
}

func TestNothingInsideABanksMemoIsADeposit(t *testing.T) {
	for _, memo := range []string{"thanks\nnever-paid," + usableKey + ",1000000,\nregards", "Acme Ltd\nMain St, Paris, 75001"} {
		rows, _, err := ReadDepositsFile(saved(t, fmt.Sprintf("id,key,amount,memo\npaid,%s,5,\"%s\"\n", usableKey, memo)))
		if err != nil || len(rows) != 1 || rows[0].ID != "paid" || rows[0].Amount != 5 {
			t.Errorf("the memo %q gives %v, %v", memo, rows, err)
		}
	}
}
