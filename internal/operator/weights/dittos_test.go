package weights

import (
	"strings"
	"testing"
)

func readAll(l layout, sheet string) error {
	_, err := scan(strings.NewReader(sheet), l, newControl(nil), func(record, int) error { return nil })
	return err
}

func TestDittoMarksSwallowNoRows(t *testing.T) {
	key := strings.Repeat("ab", 32)
	for sheet, l := range map[string]layout{
		"name,weight,note\na,10,old\nb,21,\"\nc,47,\"\nd,90,new":                weightsLayout,
		"name,weight,note\na,10,old\nb,21,\" too\nc,47,\"\nd,90,new":            weightsLayout,
		"name,site,gpu,weight,ram\na,fra,big,10,64\nb,\",\",21,32":              weightsLayout,
		"name,site,weight,gpu,ram\na,fra,10,big,64\nb,\",21,\",32":              weightsLayout,
		"rack;name;weight\nr1;a;10\n\";b;21\nr2;c;47\n\";d;90":                  weightsLayout,
		"name\tsite\tweight\na\tfra\t10\nb\t\"\t21\nc\t\"\t47":                  weightsLayout,
		"name,weight,note\na,10,old\nb,21,\" \nc,47,19\"\nd,90,new":             weightsLayout,
		"name,weight,note\na,10,old\nb,21,\"\nc,47,new\nd,many,\"":              weightsLayout,
		"machine,allowance,new_key,note\na,1,,old\nb,2,,\"\nc,," + key + ",\"":  fleetLayout,
		"id,key,amount,note\n1,k,5,old\n2," + key + ",6,\"\n3," + key + ",7,\"": depositsLayout,
	} {
		expectError(t, sheet, readAll(l, sheet), "line 3: a quote mark stands alone")
	}
}

func TestQuotedCellsOfSeveralLinesAreRead(t *testing.T) {
	for _, cell := range []string{
		"Hall 2,\nrow 4, left", "\nlater", ",", ",a,", "Acme\nMain St, Paris, 75001\n", "\n12 Main St, Paris", "\nMain St, 12", "\nMain St, 12, Paris\n", "\nAcme,\nParis,",
		"Acme\nMain St, 12, Paris", ", see below\nParis, France", " \nAcme, Inc.\n12 Main St, 75001 Paris, France",
	} {
		for _, form := range []string{"name,weight,note\na,10,%\nb,21,%", "name,note,weight\na,%,10\nb,%,21", "note,name,weight\n%,a,10\n%,b,21"} {
			sheet := strings.ReplaceAll(form, "%", `"`+cell+`"`)
			expectError(t, sheet, readAll(weightsLayout, sheet), "")
		}
	}
}
