package weights

import (
	"strings"
	"testing"
)

func TestANumberThatItsCommaSplitsIsRefusedByLine(t *testing.T) {
	for sheet, want := range map[string]string{
		"name,N,note\nb,2,500":                                                "line 2: 2,500 may be one number",
		"name,N,note\na,1,000\nb,2,500.00,":                                   "line 2: 1,000 may be",
		"name,N,note\na,1000,first\n\nb,2,500":                                "line 4: 2,500 may be",
		"name,N,note\na,1000,2026\nb,2,500\nc,7":                              "line 3: 2,500 may be",
		"name,N,note,by\nb,12,500,gift":                                       "line 2: 12,500 may be",
		"name,N,note,by\nb,1,000,000":                                         "line 2: 1,000 may be",
		"name,N,balance\na,900\nb,2,500":                                      "line 3: 2,500 may be",
		"N,name,note\n2,500,b":                                                "line 2: 2,500 may be",
		"name,hours,N,note\na,8,70,x\nb,1,200,70":                             "line 3: 1,200 may be",
		"name,N,note\nb,2,500 (March bonus)":                                  "line 2: 2,500 may be",
		"name,N,note,by\nb,1,00,000":                                          "line 2: 1,00,000 may be",
		"name,host,N,note\nb," + usableKey + ",2,500":                         "line 2: 2,500 may be",
		"host,name,N,total\n" + usableKey + ",b,2,500":                        "line 2: 2,500 may be",
		"name,N,note\na,900\nb,2,500 (March bonus)":                           "line 3: 2,500 may be",
		"name,N,note\na,900\nb,2,500.00":                                      "line 3: 2,500.00 may be",
		"name,N,hours,invoice\na,500,12,101\nb,700,24,102":                    "",
		"name,N,note\na,900,12 GPU hours\nb,2,500":                            "line 3: 2,500 may be",
		"name,N,note\nb,2,500th job":                                          "line 2: 2,500 may be",
		"name,N,note\nb,2, 500":                                               "",
		"name,N,note\nb,2,\"500\"\nc,\"3\",500":                               "",
		"name;N;note\nb;2;500":                                                "",
		"name,N,note\na,2500,500\nb,2,50\nc,2,5000\nd,9":                      "",
		"name,N,invoice\na,7000,499\nb,2,500":                                 "line 3: 2,500 may be",
		"N,note,name\n2,500,b":                                                "",
		"name,rack,N,note\nb,2,500,gift":                                      "",
		"name,N,rack,slot\nb,7000,2,500":                                      "",
		"epoch,host,name,N,total\n1," + usableKey + ",b,2,500":                "line 2: 2,500 may be",
		"name,N,note\nb,2,500USD":                                             "line 2: 2,500 may be",
		"name,N,balance\na,900,5000\nb,2,500":                                 "line 3: 2,500 may be",
		"key,N,name\n" + usableKey + ",2,500":                                 "line 2: 2,500 may be",
		"name,price,N,note\nb,$1,200,70":                                      "line 2: $1,200 may be",
		"name,N,hours\n7,500,12":                                              "",
		"name,N,address\nb,100,192.168.1.1\nc,100,123abc4f":                   "",
		"name,N,id\nb,500,550e8400-e29b-41d4-a716-446655440000":               "",
		"name,rack,N,invoice\na,us-east-1,500,7\nb,H100,500,8\nc,INV-7,500,9": "",
		"name,price,N,note\nb,RM1,200,70":                                     "line 2: RM1,200 may be",
		"name,price,N,note\nb,R1,200,70":                                      "line 2: R1,200 may be",
		"name,price,N,note\nb,approx.1,200,70":                                "line 2: approx.1,200 may be",
		"name,N,address\nb,500,192.168.1.1:80\nc,500,192.168.1.0/24":          "",
		"name,price,N,note\nb,USD1,200,70":                                    "line 2: USD1,200 may be",
		"name,N,note\nb,2,500.50":                                             "line 2: 2,500.50 may be",
		"name,N,note\nb,2,500/-":                                              "line 2: 2,500 may be",
		"name,N,note\nb,2,500(1)":                                             "line 2: 2,500 may be",
		"name,N,note\nb,2,500€":                                               "line 2: 2,500 may be",
		"name,N,note,by\nb,12,34,567.89":                                      "line 2: 12,34,567.89 may be",
		"name,price,N,note\nb,USD 1,200,70":                                   "line 2: 1,200 may be",
		"name,price,N,note\nb,US$1,200,70":                                    "line 2: US$1,200 may be",
		"name,price,N,note\nb,2 x 1,200,70.50":                                "line 2: 1,200 may be",
		"name,date,N,invoice\nb,2027-01-17,500,1042":                          "",
		"name,hours,N,date\nb,12,500,2027-01-17":                              "",
		"name,rate,N,invoice\nb,1.5,500,1042":                                 "",
		"name,N,invoice\nrack 1,500,1042":                                     "",
		"name,N,total,order,host\nb,2,500,," + usableKey:                      "",
		"N,total,key,name\n2,500," + usableKey + ",b":                         "",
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
	for _, sheet := range []string{"name,weight,balance,note\na,1000,2,500", "name,weight,price,balance\na,1000,2,500"} {
		if _, _, err := importHosts(t, sheet); err == nil {
			t.Errorf("%q has a part of 2,500 as its balance", sheet)
		}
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

func TestEditedResultsAreReadWhileTheirCellsAreInPlace(t *testing.T) {
	const later = ",earned,unpaid,left"
	for _, c := range []struct {
		retitled, added, reward, rest string
		want                          uint64
	}{
		{"reward", "", "900", "", 900},
		{"fee", "", "900", "", 250},
		{"reward", ",note", "900", ",", 900},
		{"reward", later + ",note", "900", ",900,0,false", 900},
		{"reward", later + ",note,by", "900", ",900,0,FALSE,12 hours,", 900},
		{"", later + ",amount,note", "900", ",900,0,false,70,", 70},
		{"reward", later + ",note", "2,500", ",900,0,false", 0},
		{"reward", later, "2,500", ",900,0", 0},
		{"", later + ",amount,note", "900", ",900,0,false,2,500", 0},
		{"", ",amount,note", "900", ",2,500", 0},
		{"reward", ",note", "2,500", "", 0},
		{"", later + ",accepted,pace,scaled_weight,back_pay,amount,note", "900", ",900,0,false,true,500,500,0,7000,week 12", 7000},
		{"", later + ",accepted,pace,scaled_weight,back_pay,amount,note", "900", ",900,0,false,true,500,500,0,2,500", 0},
	} {
		sheet := strings.Replace(resultsHeader, ","+c.retitled+",", ",amount,", 1) + c.added +
			"\n1," + usableKey + ",b,true,256,256,valid,3,0,,,183,183,250," + c.reward + ",0,256,700,512" + c.rest
		rows, _, err := ReadAmounts(strings.NewReader(sheet), false)
		if (err != nil) != (c.want == 0) || err == nil && rows[0].Amount != c.want {
			t.Errorf("%q gives %v, %v", sheet, rows, err)
		}
	}
	if rows, _, err := ReadAmounts(strings.NewReader("epoch,host,amount,note,left\n1,"+usableKey+",2,500,true"), false); err == nil {
		t.Errorf("a file with a few of those titles gives %v", rows)
	}
}
