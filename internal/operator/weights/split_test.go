package weights

import (
	"strings"
	"testing"
)

func TestANumberThatItsCommaSplitsIsRefusedByLine(t *testing.T) {
	for sheet, want := range map[string]string{
		"name,N,note\nb,2,500":                                      "line 2: 2,500 may be one number",
		"name,N,note\na,1,000\nb,2,500.00,":                         "line 2: 1,000 may be",
		"name,N,note\na,1000,first\n\nb,2,500":                      "line 4: 2,500 may be",
		"name,N,note\na,1000,2026\nb,2,500\nc,7":                    "line 3: 2,500 may be",
		"name,N,note,by\nb,12,500,gift":                             "line 2: 12,500 may be",
		"name,N,note,by\nb,1,000,000":                               "line 2: 1,000 may be",
		"name,N,balance\na,900\nb,2,500":                            "line 3: 2,500 may be",
		"N,name,note\n2,500,b":                                      "line 2: 2,500 may be",
		"name,hours,N,note\na,8,70,x\nb,1,200,70":                   "line 3: 1,200 may be",
		"name,N,note\nb,2,500 (March bonus)":                        "line 2: 2,500 may be",
		"name,N,note,by\nb,1,00,000":                                "line 2: 1,00,000 may be",
		"name,host,N,note\nb," + usableKey + ",2,500":               "line 2: 2,500 may be",
		"host,name,N,total\n" + usableKey + ",b,2,500":              "line 2: 2,500 may be",
		"name,N,note\na,900\nb,2,500 (March bonus)":                 "line 3: 2,500 may be",
		"name,N,note\na,900\nb,2,500.00":                            "line 3: 2,500.00 may be",
		"name,N,hours,invoice\na,500,12,101\nb,700,24,102":          "",
		"name,N,note\na,900,12 GPU hours\nb,2,500":                  "line 3: 2,500 may be",
		"name,N,note\nb,2,500th job":                                "line 2: 2,500 may be",
		"name,N,note\nb,2, 500":                                     "",
		"name,N,note\nb,2,\"500\"\nc,\"3\",500":                     "",
		"name;N;note\nb;2;500":                                      "",
		"name,N,note\na,2500,500\nb,2,50\nc,2,5000\nd,9":            "",
		"name,N,invoice\na,7000,499\nb,2,500":                       "line 3: 2,500 may be",
		"N,note,name\n2,500,b":                                      "",
		"name,rack,N,note\nb,2,500,gift":                            "",
		"name,N,rack,slot\nb,7000,2,500":                            "",
		"epoch,host,name,N,total\n1," + usableKey + ",b,2,500":      "line 2: 2,500 may be",
		"name,N,note\nb,2,500USD":                                   "line 2: 2,500 may be",
		"name,N,balance\na,900,5000\nb,2,500":                       "line 3: 2,500 may be",
		"key,N,name\n" + usableKey + ",2,500":                       "line 2: 2,500 may be",
		"name,price,N,note\nb,$1,200,70":                            "line 2: $1,200 may be",
		"name,N,hours\n7,500,12":                                    "",
		"name,N,address,receipt\nb,100,192.168.1.1\nc,100,123abc4f": "",
		"name,N,total,order,host\nb,2,500,," + usableKey:            "",
		"N,total,key,name\n2,500," + usableKey + ",b":               "",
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

func TestOnlyAFullRowOfExportedResultsMayLookSplit(t *testing.T) {
	read := func(row string) ([]Row, error) {
		return Read(strings.NewReader(resultsHeader + ",earned\n1," + usableKey + ",b,true," + row))
	}
	const rest = ",valid,3,0,,,3,3,250,900,0,256,700,512"
	if rows, err := read("256,256" + rest + ",900"); err != nil || rows[0].Weight != 256 || rows[0].Balance != 700 {
		t.Errorf("an exported row gives %v, %v", rows, err)
	}
	for _, typed := range []string{"2,500,256" + rest + ",900", "2,500"} {
		if rows, err := read(typed); err == nil {
			t.Errorf("%s is read as %v", typed, rows)
		}
	}
}
