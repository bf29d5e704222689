package weights

import (
	"strings"
	"testing"
)

func TestSubtotalsUnderAnyNameAreRefusedIfEveryGroupHasOneOrTheyAreNamedUnlikeHosts(t *testing.T) {
	const groups = "a,1\nb,2\nRack A,3\nc,4\nd,5\ne,6\nRack B,15\n"
	for rows, want := range map[string]string{
		groups:               `line 4: "Rack A" looks like a totals row`,
		groups + "Kaikki,18": `line 4: "Rack A" looks like a totals row`,
		groups + "f,7":       `line 4: "Rack A" looks like a totals row`,
		"a,100\nb,250\nc,70\nNorth hall,420\nd,30\ne,45": `line 5: "North hall" looks like a totals row`,
		"n1,9\nn2,100\nn3,200\nnorth,300\nn4,50":         `line 5: "north" looks like a totals row`,
		"a,5\nNorth hall,5\nb,70":                        "",
		"Rack A,1\nb,2\nRack C,3\nd,70":                  "",
		"a,1\nb,2\nc,3\nd,4":                             "",
		"a,5\nb,5\nc,5\nd,5\ne,5\nf,5":                   "",
	} {
		_, _, hostsErr := importHosts(t, "name,weight\n"+rows)
		_, _, amountsErr := ReadAmounts(strings.NewReader("name,amount\n"+rows), false)
		errs := []error{hostsErr, amountsErr}
		// Among amounts, a lone one that is named unlike the rest may be an owner. A subtotal there has no account, and is refused for that.
		if namedUnlike := rows == groups+"f,7" || strings.Contains(want, "orth"); namedUnlike {
			if errs = errs[:1]; amountsErr != nil {
				t.Errorf("%q as amounts: %v", rows, amountsErr)
			}
		}
		for _, err := range errs {
			if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
				t.Errorf("%q: got error %v, want %q", rows, err, want)
			}
		}
	}
}
