package weights

import (
	"strings"
	"testing"
)

func TestANumberThatItsCommaSplitsIsRefusedByLine(t *testing.T) {
	for sheet, want := range map[string]string{
		"name,N,note\nb,2,500":                                 "line 2: 2,500 may be one number",
		"name,N,note\na,1,000\nb,2,500.00,":                    "line 2: 1,000 may be",
		"name,N,note\na,1000,first\n\nb,2,500":                 "line 4: 2,500 may be",
		"name,N,note\na,1000,2026\nb,2,500\nc,7":               "line 3: 2,500 may be",
		"name,N,note,by\nb,12,500,gift":                        "line 2: 12,500 may be",
		"name,N,note,by\nb,1,000,000":                          "line 2: 1,000 may be",
		"name,N,balance\na,900\nb,2,500":                       "line 3: 2,500 may be",
		"N,name,note\n2,500,b":                                 "line 2: 2,500 may be",
		"name,hours,N,note\na,8,70,x\nb,1,200,70":              "line 3: 1,200 may be",
		"name,N,note\nb,2,500 (March bonus)":                   "line 2: 2,500 may be",
		"name,N,note,by\nb,1,00,000":                           "line 2: 1,00,000 may be",
		"name,host,N,note\nb," + usableKey + ",2,500":          "line 2: 2,500 may be",
		"host,name,N,total\n" + usableKey + ",b,2,500":         "line 2: 2,500 may be",
		"name,N,note\na,900\nb,2,500 (March bonus)":            "line 3: 2,500 may be",
		"name,N,note\na,900\nb,2,500.00":                       "line 3: 2,500.00 may be",
		"name,N,hours,invoice\na,500,12,101\nb,700,24,102":     "",
		"name,N,note\na,900,12 GPU hours\nb,2,500":             "line 3: 2,500 may be",
		"name,N,note\nb,2,500th job":                           "",
		"name,N,note\nb,2, 500":                                "",
		"name,N,note\nb,2,\"500\"\nc,\"3\",500":                "",
		"name;N;note\nb;2;500":                                 "",
		"name,N,note\na,2500,500\nb,2,50\nc,2,5000\nd,9":       "",
		"name,N,invoice\na,7000,499\nb,2,500":                  "",
		"N,note,name\n2,500,b":                                 "",
		"name,rack,N,note\nb,2,500,gift":                       "",
		"name,N,rack,slot\nb,7000,2,500":                       "",
		"epoch,host,name,N,total\n1," + usableKey + ",b,2,500": "",
	} {
		_, weightsErr := Read(strings.NewReader(strings.Replace(sheet, "N", "weight", 1)))
		_, _, hostsErr := importHosts(t, strings.Replace(sheet, "N", "weight", 1))
		_, _, amountsErr := ReadAmounts(strings.NewReader(strings.Replace(sheet, "N", "amount", 1)), false)
		for _, err := range []error{weightsErr, hostsErr, amountsErr} {
			if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
				t.Errorf("%q: got error %v, want %q", sheet, err, want)
			}
		}
	}
	if _, _, err := importHosts(t, "name,weight,balance,note\na,1000,2,500"); err == nil {
		t.Error("a balance of 2,500 is read as 2")
	}
}
