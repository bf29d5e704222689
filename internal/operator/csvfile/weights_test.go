package csvfile

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/support/testmode"
)

func TestSavedFormsGiveTheSameRows(t *testing.T) {
	const plain = "name,weight\nzoë,1234567\nbob,20\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("name\tweight\r\nzoë\t1234567\r\nbob\t20\r\n")
	if err != nil {
		t.Fatal(err)
	}
	want := []Row{{Name: "zoë", Weight: 1234567}, {Name: "bob", Weight: 20}}
	for form, text := range map[string]string{
		"plain":              plain,
		"no last newline":    strings.TrimSpace(plain),
		"byte-order mark":    "\ufeff" + plain,
		"UTF-16 with tabs":   utf16,
		"Windows line ends":  strings.ReplaceAll(plain, "\n", "\r\n"),
		"old Mac line ends":  strings.ReplaceAll(plain, "\n", "\r"),
		"separate accents":   strings.ReplaceAll(plain, "ë", "e\u0308"),
		"semicolons":         "sep=;\nname;weight\nzoë;1.234.567\nbob;20,00\n",
		"title and blanks":   "Hosts on 19\" racks,\n,\nname,weight\n\nzoë,1234567\n,\nbob,20\n \n",
		"spaces and quotes":  " Name , \"WEIGHT\"\n\"zoë\", \"1,234,567.00\"\n bob\u00a0, 20.0 \n",
		"other columns":      ",weight,note,name,,\n0,1\u202f234\u202f567,\"two\nlines\",zoë,,\n1,+20,,bob,,\n",
		"empty cells in TSV": "note\tname\tkey\tweight\n\tzoë\t\t1234567\n\tbob\t\t20\n",
	} {
		if got, err := Read(strings.NewReader(text), nil); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %v, %v", form, got, err)
		}
	}
}

func TestKeysAndBalancesAreOptionalInEachRow(t *testing.T) {
	got, err := Read(strings.NewReader("name,weight,key,balance\na,1,"+strings.Repeat("Ab", 32)+",0\nb,2,,7\nc,3\n"), nil)
	want := []Row{
		{Name: "a", Weight: 1, Key: bytes.Repeat([]byte{0xab}, 32), HasBalance: true},
		{Name: "b", Weight: 2, Balance: 7, HasBalance: true},
		{Name: "c", Weight: 3},
	}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestErrorsNameTheLineValueAndCause(t *testing.T) {
	const top = "Title\r\nname,weight,key,balance\r\n\r\na,1\r\n"
	key := strings.Repeat("ab", 32)
	for text, want := range map[string]string{
		"":                                    `line 1 is "": a weights file`,
		"host,score\na,1\n":                   `line 1 is "host,score"`,
		"name,weight\n":                       "no hosts",
		"name,weight,Weight\na,1,2\n":         `line 1: the header has two "weight" columns`,
		"name,weight\na,1,000\n":              `line 2: "000" has no column`,
		top + "b,1,,5,":                       "",
		top + "b,1,,5,000":                    `line 5: "000" has no column`,
		top + "a,2":                           `line 5: name "a" is already on line 4`,
		top + ",2":                            `line 5: name "" is empty`,
		top + "zo\xeb,2":                      `line 5: name "zo\xeb" is not UTF-8`,
		top + "\"b\x1b\",2":                   `line 5: name "b\x1b" contains`,
		top + "\"b,2\nc,3":                    `line 5: extraneous or missing "`,
		top + "Total,1":                       `line 5: "Total" looks like a totals row`,
		top + "b":                             `line 5: weight "" of "b" is missing`,
		top + "b,0":                           `line 5: weight "0" of "b" is zero`,
		top + "b,-3":                          `line 5: weight "-3" of "b" is negative`,
		top + "b,1.5":                         `line 5: weight "1.5" of "b" is not a whole number`,
		top + "b,30%":                         `line 5: weight "30%" of "b" is not a whole number`,
		top + "b,1.000":                       `line 5: weight "1.000" of "b" could be thousands or a decimal`,
		top + `b,"1,234"`:                     `line 5: weight "1,234" of "b" could be thousands or a decimal`,
		top + "b,1.23457E+11":                 `line 5: weight "1.23457E+11" of "b" is in scientific notation`,
		top + "b,9223372036854775808":         `line 5: weight "9223372036854775808" of "b" is above 2^63-1`,
		top + "b,9223372036854775807":         "line 5: weight 9223372036854775807 takes the total above 2^63-1",
		top + "b,9223372036854775806":         "",
		top + "b,2,abcd":                      `line 5: key "abcd" of "b" is not an Ed25519 public key`,
		top + "b,2," + key + "\nc,3,0x" + key: "line 6: key " + key + " is already on line 5",
		top + "b,2,,n/a":                      `line 5: balance "n/a" of "b" is not a whole number`,
	} {
		_, err := Read(strings.NewReader(text), nil)
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got error %v, want %q", text, err, want)
		}
	}
}

func TestOversizedFileIsRefusedNotCutShort(t *testing.T) {
	testmode.Full(t)
	file := io.MultiReader(strings.NewReader("name,weight\na,1\n"), bytes.NewReader(bytes.Repeat([]byte{'\n'}, MaxSize)))
	if _, err := Read(file, nil); err == nil || !strings.Contains(err.Error(), "larger than 256 MiB") {
		t.Errorf("got %v", err)
	}
}

func TestReadFileNamesTheFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "hosts.csv")
	if err := os.WriteFile(path, []byte("name,weight\na,x\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadFile(path, nil); err == nil || !strings.HasPrefix(err.Error(), path+": line 2:") {
		t.Errorf("got %v", err)
	}
}

// FuzzRead checks that whatever is accepted makes a valid weight table.
func FuzzRead(f *testing.F) {
	f.Add("name,weight\na,1\nb,\"1,234.0\"\n")
	f.Add("\ufefftitle\rweight;name;key;balance\r5;a;" + strings.Repeat("0", 64) + ";1 000\r")
	f.Fuzz(func(t *testing.T, text string) {
		rows, err := Read(strings.NewReader(text), nil)
		if err != nil {
			return
		}
		var table []committee.Row
		for _, row := range rows {
			table = append(table, committee.Row{ID: []byte(row.Name), Weight: row.Weight})
		}
		if _, err := committee.NewTable(table); err != nil {
			t.Fatal(err)
		}
	})
}
