package weights

import (
	"strings"
	"testing"
)

func TestSubtotalsUnderAnyNameAreRefusedIfEveryGroupHasOne(t *testing.T) {
	const groups = "a,1\nb,2\nRack A,3\nc,4\nd,5\ne,6\nRack B,15\n"
	for rows, want := range map[string]string{
		groups:                         `line 4: "Rack A" looks like a totals row`,
		groups + "Kaikki,18":           `line 4: "Rack A" looks like a totals row`,
		groups + "f,7":                 "",
		"a,1\nb,2\nc,3\nd,4":           "",
		"a,5\nb,5\nc,5\nd,5\ne,5\nf,5": "",
	} {
		_, _, hostsErr := importHosts(t, "name,weight\n"+rows)
		_, _, amountsErr := ReadAmounts(strings.NewReader("name,amount\n"+rows), false)
		for _, err := range []error{hostsErr, amountsErr} {
			if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
				t.Errorf("%q: got error %v, want %q", rows, err, want)
			}
		}
	}
}
