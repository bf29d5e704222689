package weights

import (
	"strings"
	"testing"
)

func FuzzAmounts(f *testing.F) {
	f.Add("name;key;amount\na;;1 000\n")
	f.Fuzz(func(t *testing.T, text string) {
		rows, _, _ := ReadAmounts(strings.NewReader(text), false)
		for _, row := range rows {
			if row.Name == "" && row.Key == nil {
				t.Error("a row names no host")
			}
		}
	})
}
