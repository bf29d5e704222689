package csvfile

import (
	"strings"
	"testing"
)

func FuzzAmounts(f *testing.F) {
	f.Add("name;key;amount\na;;1 000\n")
	f.Fuzz(func(t *testing.T, text string) {
		rows, _, _ := ReadAmounts(strings.NewReader(text), false, nil)
		for _, row := range rows {
			if row.Name == "" && row.Key == nil {
				t.Error("a row names no host")
			}
		}
	})
}

func TestNamesAreReadAsTheyWereMeant(t *testing.T) {
	key := strings.Repeat("ab", 32)
	for text, want := range map[string]struct {
		name   string
		hasKey bool
	}{
		"host,name,amount\n" + key + ",'-rack7,5": {"-rack7", true},
		"key,name,amount\n" + key + ",''=1,5":     {"'=1", true},
		"key,name,amount\n" + key + ",'t Hooft,5": {"'t Hooft", true},
		"host,name,amount\nbox.lan,-rack7,5":      {"-rack7", false},
		"name,amount\n't Hooft,5":                 {"'t Hooft", false},
	} {
		rows, _, err := ReadAmounts(strings.NewReader(text), true, nil)
		if err != nil || rows[0].Name != want.name || (rows[0].Key != nil) != want.hasKey {
			t.Errorf("%q is read as %v (%v), not as %v", text, rows, err, want)
		}
	}
}

func TestAHostsFileLosesApostrophesOnlyIfTheProductWroteIt(t *testing.T) {
	for title, want := range map[string]string{"host": "=1", "key": "'=1"} {
		rows, err := Read(strings.NewReader(title+",name,weight\n"+strings.Repeat("ab", 32)+",'=1,5"), nil)
		if err != nil || rows[0].Name != want || rows[0].Key == nil {
			t.Errorf("beside %q, the row is read as %v (%v)", title, rows, err)
		}
	}
}

func TestAnAddressOfDigitsIsNoPartOfItsAmount(t *testing.T) {
	for _, address := range []string{"500", "062-000/12345678"} {
		text := FormatAmounts([]Amount{{Key: make([]byte, 32), Amount: 12, Address: address}})
		rows, _, err := ReadAmounts(strings.NewReader(string(text)), true, nil)
		if err != nil || rows[0].Amount != 12 || rows[0].Address != address {
			t.Errorf("%q reads as %v, %v", text, rows, err)
		}
	}
}
