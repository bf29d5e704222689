package csvfile

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestANumberThatItsCommaSplitsIsRefusedByLine(t *testing.T) {
	for sheet, want := range map[string]string{
		"name,N,note\nb,2,500":                                       "line 2: 2,500 may be one number",
		"name,N,note\na,1,000\nb,2,500.00,":                          "line 2: 1,000 may be",
		"name,N,note\na,1000,first\n\nb,2,500":                       "line 4: 2,500 may be",
		"name,N,note\na,1000,2026\nb,2,500\nc,7":                     "line 3: 2,500 may be",
		"name,N,note,by\nb,12,500,gift":                              "line 2: 12,500 may be",
		"name,N,note,by\nb,1,000,000":                                "line 2: 1,000 may be",
		"name,N,balance\na,900\nb,2,500":                             "line 3: 2,500 may be",
		"N,name,note\n2,500,b":                                       "line 2: 2,500 may be",
		"name,hours,N,note\na,8,70,x\nb,1,200,70":                    "line 3: 1,200 may be",
		"name,N,note\nb,2,500 (March bonus)":                         "line 2: 2,500 may be",
		"name,N,note,by\nb,1,00,000":                                 "line 2: 1,00,000 may be",
		"name,host,N,note\nb," + usableKey + ",2,500":                "line 2: 2,500 may be",
		"host,name,N,total\n" + usableKey + ",b,2,500":               "line 2: 2,500 may be",
		"name,N,note\na,900\nb,2,500 (March bonus)":                  "line 3: 2,500 may be",
		"name,N,note\na,900\nb,2,500.00":                             "line 3: 2,500.00 may be",
		"name,N,hours,invoice\na,500,12,101\nb,700,24,102":           "",
		"name,N,note\na,900,12 GPU hours\nb,2,500":                   "line 3: 2,500 may be",
		"name,N,note\nb,2,500th job":                                 "line 2: 2,500 may be",
		"name,N,note\nb,2, 500":                                      "",
		"name,N,note\nb,2,\"500\"\nc,\"3\",500":                      "",
		"name;N;note\nb;2;500":                                       "",
		"name,N,note\na,2500,500\nb,2,50\nc,2,5000\nd,9":             "",
		"name,N,invoice\na,7000,499\nb,2,500":                        "line 3: 2,500 may be",
		"N,note,name\n2,500,b":                                       "line 2: 2,500 may be",
		"name,rack,N,note\nb,2,500,gift":                             "line 2: 2,500 may be",
		"name,N,rack,slot\nb,7000,2,500":                             "",
		"epoch,host,name,N,total\n1," + usableKey + ",b,2,500":       "line 2: 2,500 may be",
		"name,N,note\nb,2,500USD":                                    "line 2: 2,500 may be",
		"name,N,balance\na,900,5000\nb,2,500":                        "line 3: 2,500 may be",
		"key,N,name\n" + usableKey + ",2,500":                        "line 2: 2,500 may be",
		"name,price,N,note\nb,$1,200,70":                             "line 2: 1,200 may be",
		"name,N,hours\n7,500,12":                                     "",
		"name,N,address\nb,100,192.168.1.1\nc,100,123abc4f":          "",
		"name,N,id\nb,500,550e8400-e29b-41d4-a716-446655440000":      "",
		"name,N,address\nb,500,192.168.1.1:80\nc,500,192.168.1.0/24": "",
		"name,N,note\nb,2,500.50":                                    "line 2: 2,500.50 may be",
		"name,N,note\nb,2,500/-":                                     "line 2: 2,500 may be",
		"name,N,note\nb,2,500(1)":                                    "line 2: 2,500 may be",
		"name,N,note\nb,2,500€":                                      "line 2: 2,500 may be",
		"name,N,note,by\nb,12,34,567.89":                             "line 2: 12,34,567.89 may be",
		"name,price,N,note\nb,US$1,200,70":                           "line 2: 1,200 may be",
		"name,date,N,invoice\nb,2027-01-17,500,1042":                 "",
		"name,hours,N,date\nb,12,500,2027-01-17":                     "line 2: 12,500 may be",
		"name,rate,N,invoice\nb,1.5,500,1042":                        "",
		"name,N,invoice\nrack 1,500,1042":                            "",
		"name,N,total,order,host\nb,2,500,," + usableKey:             "line 2: 2,500 may be",
		"N,total,key,name\n2,500," + usableKey + ",b":                "line 2: 2,500 may be",
		"name,note,N\nb,2,500":                                       "line 2: 2,500 may be",
		"name,N,note,key\nb,2,500," + usableKey:                      "line 2: 2,500 may be",
		"N,name\n2,500":                                              "line 2: 2,500 may be",
		"name,N,note\nb,5,0000":                                      "line 2: 5,0000 may be",
		"name,N,invoice\nb,500,0042":                                 "",
		"name,p,q,r,N,x,y\nb,R1,200,R3,400,x,70":                     "line 2: 1,200 may be one number",
		"name,price,N,note\nb,USD 1,200,70":                          "line 2: 1,200 may be",
		"name,price,N,note\nb,USD1,200,70":                           "line 2: 1,200 may be",
		"name,price,N,note\na,RM900,50\nb,RM1,200,70":                "line 3: 1,200 may be",
		"name,price,N,note\nb,R1,200,70\na,R900,50":                  "line 2: 1,200 may be",
		"name,price,N,note\na,90,50\nb,approx.1,200,70":              "line 3: 1,200 may be",
		"name,price,N,note\na,90,50\nb,2 x 1,200,70":                 "line 3: 1,200 may be",
		"name,region,N,note\na,nyc3,50,x\nb,fra1,850":                "line 3: 1,850 may be one number",
	} {
		_, weightsErr := Read(strings.NewReader(strings.Replace(sheet, "N", "weight", 1)), nil)
		_, _, hostsErr := importHosts(t, strings.Replace(sheet, "N", "weight", 1))
		_, _, amountsErr := ReadAmounts(strings.NewReader(strings.Replace(sheet, "N", "amount", 1)), false, nil)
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
		return Read(strings.NewReader(resultsHeader+",earned\n1,"+usableKey+",b,true,"+row), nil)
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
		{"reward", ",earned,unpaid,gone", "900", ",900,0,false", 900},
		{"reward", later + ",passed,speed,scaled_weight,back_pay", "900", ",900,0,false,true,500,500,0", 900},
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
		rows, _, err := ReadAmounts(strings.NewReader(sheet), false, nil)
		if (err != nil) != (c.want == 0) || err == nil && rows[0].Amount != c.want {
			t.Errorf("%q gives %v, %v", sheet, rows, err)
		}
	}
	if rows, _, err := ReadAmounts(strings.NewReader("epoch,host,amount,note,left\n1,"+usableKey+",2,500,true"), false, nil); err == nil {
		t.Errorf("a file with a few of those titles gives %v", rows)
	}
}

func TestASubtotalIsDoubtedUnderAnyName(t *testing.T) {
	const groups = "a,1\nb,2\nRack A,3\nc,4\nd,5\ne,6\nRack B,15\n"
	for rows, want := range map[string]struct{ hosts, amounts string }{
		groups:               {"Rack A", "Rack A"},
		groups + "Kaikki,18": {"Rack A", "Rack A"},
		groups + "f,7":       {"Rack A", "Rack A"},
		"node-1,1000\nnode-2,3000\nrack-1,4000\nnode-3,500": {"rack-1", "rack-1"},
		"a,5\nb,5\nr1,10\nc,5\nd,5\nr2,10\ne,5\nf,5\nr3,10": {"r1", "r1"},
		"a,1\nb,2\nrack,3\nhall,3":                          {"rack", "rack"},
		"n1,9\nn2,100\nn3,200\nn4,300\nn5,50":               {"n4", ""},
		"a,5\nNorth hall,5\nb,70":                           {},
		"a,5\nb,5\nc,5\nd,5\ne,5\nf,5":                      {},
		"a,5\nb,5\nbig-1,10\nbig-2,10\nbig-3,10":            {},
		"a,5\nb,5\nbig1.fra,10\nbig2.fra,10":                {},
		"a,5\nb,5\nrack-1,10\nbig-1,10\nbig-2,10":           {"rack-1", "rack-1"},
		"a,1\nb,9\nc,3\nd,7\nRack 1,10\nRack 2,10":          {"Rack 1", ""},
		"a,5\nb,5\nrack-1,10\nc,10\nrack-2,10":              {"rack-1", "rack-1"},
	} {
		_, _, hostsErr := importHosts(t, "name,weight\n"+rows)
		_, _, amountsErr := ReadAmounts(strings.NewReader("name,amount\n"+rows), false, nil)
		expectError(t, rows, hostsErr, want.hosts)
		expectError(t, rows, amountsErr, want.amounts)
	}
}

func expectError(t *testing.T, input string, err error, want string) {
	t.Helper()
	if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
		t.Errorf("%q: got error %v, want %q", input, err, want)
	}
}

func TestAControlTotalSettlesADoubtOnlyIfItMatches(t *testing.T) {
	const split, subtotal = "name,cores,weight,balance\na,2,500,7\n", "name,weight\na,1\nb,2\nc,3\nd,9\n"
	const splitBalance = "name,weight,balance,note\na,1000,2,500\n"
	for _, c := range []struct {
		sheet  string
		totals Totals
		want   string
	}{
		{split, nil, `give --total with what the column "weight"`},
		{split, Totals{TotalFlag: "500"}, ""},
		{split, Totals{TotalFlag: "2500"}, "adds up to 500, but --total is 2500"},
		{subtotal, Totals{TotalFlag: "15"}, ""},
		{subtotal, Totals{TotalFlag: "12"}, "adds up to 15"},
		{splitBalance, Totals{TotalFlag: "1000"}, "give --total-balance"},
		{splitBalance, Totals{BalanceFlag: "2500"}, "adds up to 2,"},
		{splitBalance, Totals{BalanceFlag: "2"}, ""},
		{"name,price,weight,note\na,USD1,200,70\n", Totals{TotalFlag: "70"}, "adds up to 200"},
		{"name,price,weight,note\na,RM1,200,70\n", Totals{TotalFlag: "70"}, "adds up to 200"},
		{"name,price,weight,note\na,R1,200,70\n", Totals{TotalFlag: "70"}, "adds up to 200"},
		{"name,price,weight,note\na,approx.1,200,70\n", Totals{TotalFlag: "70"}, "adds up to 200"},
		{"name,price,weight,note\na,2 x 1,200,70\n", Totals{TotalFlag: "70"}, "adds up to 200"},
	} {
		_, _, err := ReadHostsFile(saved(t, c.sheet), c.totals)
		expectError(t, c.sheet, err, c.want)
	}
}

// readEachWay reads a sheet whose column N is the weights of a table, of hosts, and amounts. It returns each reader's figures and error.
func readEachWay(t *testing.T, sheet string, totals Totals) (figures [3][]uint64, errs [3]error) {
	t.Helper()
	var table, hosts []Row
	var amounts []Amount
	table, errs[0] = Read(strings.NewReader(strings.Replace(sheet, "N", "weight", 1)), totals)
	hosts, _, errs[1] = ReadHostsFile(saved(t, strings.Replace(sheet, "N", "weight", 1)), totals)
	amounts, _, errs[2] = ReadAmounts(strings.NewReader(strings.Replace(sheet, "N", "amount", 1)), false, totals)
	for i, rows := range [][]Row{table, hosts} {
		for _, row := range rows {
			figures[i] = append(figures[i], row.Weight)
		}
	}
	for _, row := range amounts {
		figures[2] = append(figures[2], row.Amount)
	}
	return figures, errs
}

func expectFigures(t *testing.T, sheet string, totals Totals, want ...uint64) {
	t.Helper()
	figures, errs := readEachWay(t, sheet, totals)
	for i, got := range figures {
		if errs[i] != nil || !slices.Equal(got, want) {
			t.Errorf("%q is read as %v (%v), not as %v", sheet, got, errs[i], want)
		}
	}
}

func expectRefusal(t *testing.T, sheet string, totals Totals, want string) {
	t.Helper()
	_, errs := readEachWay(t, sheet, totals)
	for _, err := range errs {
		expectError(t, sheet, err, want)
	}
}

func TestAPriceThatLooksLikeAModelShiftsNoWeight(t *testing.T) {
	for _, price := range []string{"RM1", "R1", "approx.1", "2 x 1", "USD1", "USD 1", "Rs 1", "kr 1", "$ 1", "€ 1", "US$ 1", "usd 1", "~1", "-1"} {
		sheet := "name,price,N,note\na," + price + ",200,70\n"
		expectRefusal(t, sheet, nil, "line 2: 1,200 may be one number")
		expectRefusal(t, sheet, Totals{TotalFlag: "70"}, "adds up to 200")
		for _, balance := range []string{",70", ",", ""} {
			_, _, err := importHosts(t, "name,weight,price,balance,note\na,5000,"+price+",200"+balance)
			expectError(t, price+" before a balance", err, "give --total-balance")
		}
	}
}

func TestAPlaceOrModelThatLooksLikeAPriceNeedsATotal(t *testing.T) {
	for _, place := range []string{"fra1", "Rack 7", "GH200", "Jan 5", "us-central1", "EUR 2", "US$1"} {
		for _, next := range []string{"", "INV-1042", "Jan 2027", "2027-01-17", "70 credits", "9000000"} {
			sheet := fmt.Sprintf("name,place,N,more\nb,%s,850,%s", place, next)
			expectRefusal(t, sheet, nil, "if not, give --total")
			expectFigures(t, sheet, Totals{TotalFlag: "850"}, 850)
			expectFigures(t, strings.ReplaceAll(sheet, ",", ";"), nil, 850)
			expectFigures(t, strings.Replace(sheet, place, `"`+place+`"`, 1), nil, 850)
		}
		expectFigures(t, "name,place,N\nb,"+place+",8500", nil, 8500)
	}
	_, _, err := ReadAmounts(strings.NewReader("key,amount,invoice\n"+strings.Repeat("a1", 32)+",500,7"), true, nil)
	expectError(t, "a key that ends in a digit", err, "")
}

func TestZerosThatMayBeAGroupNeedATotal(t *testing.T) {
	for _, cell := range []string{"5,0000", "5.0000", "+5,00000"} {
		for _, sheet := range []string{"name;N\na;" + cell, "name,N\na,\"" + cell + `"`} {
			expectRefusal(t, sheet, nil, "line 2: "+cell+" may be 50000")
			expectRefusal(t, sheet, Totals{TotalFlag: "50000"}, "adds up to 5,")
			expectFigures(t, sheet, Totals{TotalFlag: "5"}, 5)
		}
		_, err := ParseAmount("a", "", cell)
		expectError(t, cell, err, "could be thousands or a decimal")
		rows, skipped, err := ReadDepositsFile(saved(t, "id;key;amount\n1;"+usableKey+";"+cell))
		if err != nil || skipped != nil || rows[0].Amount != 5 {
			t.Errorf("a bank's %s gives %v, %v, %v", cell, rows, skipped, err)
		}
	}
	expectFigures(t, "name;N\na;5,00\nb;50000,0000", nil, 5, 50000)
}

func TestASortedSheetIsReadWholeOrRefused(t *testing.T) {
	for _, rows := range [][]string{
		{"a,x,1500\n", "b,x,250\n", "c,x,9\n"},
		{"a,\"two\nlines\",1500\n", "b,\"Acme, Inc.\",250\n", "c,,9\n"},
		{"a,19\" rack,1500\n", "b,\",250\n", "c,,9\n"},
		{"a,x,$1500\n", "b,x,2.5\n", "c,x,9\n"},
	} {
		for at := 1; at <= len(rows); at++ {
			for _, title := range []string{"", "March\n\n"} {
				sheet := title + strings.Join(slices.Insert(slices.Clone(rows), at, "name,note,N\n"), "")
				expectRefusal(t, sheet, nil, "is above the header, but may be a row")
				expectRefusal(t, strings.ReplaceAll(sheet, ",", "\t"), nil, fmt.Sprintf("line %d: ", 1+strings.Count(title, "\n")))
			}
		}
	}
	for _, sheet := range []string{"m1,7\nmachine,allowance\nm2,5", "m1," + usableKey + "\nmachine,new_key\nm2,k"} {
		_, _, err := ReadFleetFile(saved(t, sheet), nil)
		expectError(t, sheet, err, "above the header")
	}
	rows, skipped, _ := ReadDepositsFile(saved(t, "a,"+usableKey+",5\nid,key,amount\nz,"+usableKey+",7"))
	if len(rows) != 1 || len(skipped) != 1 {
		t.Errorf("a bank's sorted list gives %v, and skips %v", rows, skipped)
	}
}

func TestTitlesAboveTheHeaderAreIgnored(t *testing.T) {
	for _, title := range []string{"Bonuses of March 2027", "Exported,2027-01-17", "Exported,17.01.2027", `"Big" hosts,`, "\"two\nlines\",", "2027"} {
		expectFigures(t, title+"\nname,N\na,70", nil, 70)
	}
	expectRefusal(t, "Year,2027\nname,N\na,70", nil, "give --total")
	expectFigures(t, "Year,2027\nname,N\na,70", Totals{TotalFlag: "70"}, 70)
}

func TestAColumnsTitleMayHaveSeveralLines(t *testing.T) {
	for _, header := range []string{"name,N,\"note\n(free text)\"", "\"Host\r\nname\",N,note"} {
		expectFigures(t, "March\n"+header+"\na,70,x", nil, 70)
		expectRefusal(t, "March\n"+header+"\na,x", nil, "line 4: ")
	}
	expectRefusal(t, "name,N,\"note\na,70,19\"\nb,5", nil, "line 1: a quoted cell of several lines may hold another row")
}

func TestARowThatHasAnAllowanceInBothReadingsNeedsATotal(t *testing.T) {
	file := saved(t, "machine,price,allowance,note\na,R1,200,70\n")
	for want, totals := range map[string]Totals{"give --total": nil, "adds up to 200": {TotalFlag: "70"}, "": {TotalFlag: "200"}} {
		_, _, err := ReadFleetFile(file, totals)
		expectError(t, "R1,200,70", err, want)
	}
	for _, sheet := range []string{"machine,allowance,rack\nm1,500,7", "machine,new_key,allowance,rack\nm1," + strings.Repeat("a1", 32) + ",500,7"} {
		_, _, err := ReadFleetFile(saved(t, sheet), nil)
		expectError(t, sheet, err, "")
	}
}
