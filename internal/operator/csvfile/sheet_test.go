package csvfile

import (
	"encoding/base64"
	"encoding/hex"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

// usableKey is the public key of the first test vector in RFC 8032.
const usableKey = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"

func importHosts(t *testing.T, text string) ([]Row, Ignored, error) {
	t.Helper()
	return ReadHostsFile(saved(t, text), nil)
}

func saved(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "hosts.csv")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestObviousSpellingsOfColumnsAreRead(t *testing.T) {
	key, _ := hex.DecodeString(usableKey)
	want := []Row{{Name: "a", Weight: 10, Key: key, Balance: 7, HasBalance: true}}
	for _, header := range []string{
		"Name;Weight;Public Key;Balance (credits)",
		"Host name;Voting weight;pubkey;Opening balance",
		"HOST;weight [units];Ed25519 public key (hex);balance_in_credits",
		"hostname;Weight:;hostKey;Balance*",
	} {
		for _, spelled := range []string{usableKey, base64.StdEncoding.EncodeToString(key)} {
			rows, ignored, err := importHosts(t, header+"\na;10;"+spelled+";7\n")
			if err != nil || !reflect.DeepEqual(rows, want) || len(ignored.Columns) > 0 {
				t.Errorf("%s: got %v, ignoring %v (%v)", header, rows, ignored, err)
			}
		}
	}
}

func TestOtherColumnsAreNamedAsIgnored(t *testing.T) {
	const sheet = "May\n\nHost,name,,Weight (%),Weight,Secret key,Balance ($)\nh1,a,,100,10,x,5\n"
	rows, ignored, err := importHosts(t, sheet)
	want := Ignored{Columns: []string{"Host", "Weight (%)", "Secret key", "Balance ($)"}, Lines: 2}
	if err != nil || !reflect.DeepEqual(rows, []Row{{Name: "a", Weight: 10}}) || !reflect.DeepEqual(ignored, want) {
		t.Errorf("got %v, ignoring %v (%v)", rows, ignored, err)
	}
	_, _, err = importHosts(t, "name,weight,Public Key,Host Key\na,1\n")
	if err == nil || !strings.Contains(err.Error(), `two "key" columns, "Public Key" and "Host Key"`) {
		t.Errorf("got %v", err)
	}
}

func TestTotalsAreRefusedByLine(t *testing.T) {
	for rows, want := range map[string]string{
		"a,1000\nb,2000\nTotal (2 hosts),3000":    `line 4: "Total (2 hosts)" looks like a totals row`,
		"a,1000\nb,2000\nSumme,3000":              `line 4: "Summe" looks like`,
		"a,1000\nb,2000\n\nYhteensä,3000\n,\n":    `line 5: "Yhteensä" looks like`,
		"Total of all,3000\na,1000\nb,2000":       `line 2: "Total of all" looks like`,
		"a,5\nb,1\nc,2\nRack 7 total,3\nd,4":      `line 5: "Rack 7 total" looks like`,
		"a,1000\nb,1000":                          "",
		"a,1000\nc,3000\nb,2000":                  "",
		"a,1000\nb,2000\nc,3000," + usableKey:     "",
		"a,1000\nTotal Energies,5\nsummer-rack,5": "",
		"a,1000\nb,2000\nTotal,3000," + usableKey: "",
	} {
		_, _, hostsErr := importHosts(t, "name,weight,key\n"+rows)
		_, _, amountsErr := ReadAmounts(strings.NewReader("name,amount,key\n"+rows), false, nil)
		for _, err := range []error{hostsErr, amountsErr} {
			if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
				t.Errorf("%q: got error %v, want %q", rows, err, want)
			}
		}
	}
}

func TestWhatNoAccountCanHaveIsRefusedByLine(t *testing.T) {
	for row, want := range map[string]string{
		usableKey + ",1":                "could be taken for a key",
		strings.Repeat("A", 43) + "=,1": "could be taken for a key",
		strings.Repeat("x", 129) + ",1": "1 to 128 bytes",
	} {
		_, _, err := importHosts(t, "name,weight,key\n"+row)
		if err == nil || !strings.Contains(err.Error(), "line 2: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got error %v, want %q", row, err, want)
		}
	}
}

func TestAnUnusableKeyIsRefusedByLineUnlessItIsDebited(t *testing.T) {
	identity := "01" + strings.Repeat("00", 31)
	sheet := "name,weight,amount,key\na,1,1," + usableKey + "\nb,5,5," + identity
	_, _, hostsErr := importHosts(t, sheet)
	_, _, creditErr := ReadAmounts(strings.NewReader(sheet), false, nil)
	for _, err := range []error{hostsErr, creditErr} {
		if err == nil || !strings.Contains(err.Error(), "line 3: ") {
			t.Errorf("got %v", err)
		}
	}
	if rows, _, err := ReadAmounts(strings.NewReader(sheet), true, nil); err != nil || len(rows) != 2 {
		t.Errorf("a debit gets %v (%v)", rows, err)
	}
}
