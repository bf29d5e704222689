package buildtest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const example = `package example

var limit = 3 // guard: limit

func (box *Box) put(size int) { // guard: put
	if box.open && size < limit { // it must fit; guard: fits
		box.add(size, 1) // guard: add
	}
}
`

func mutated(t *testing.T, name, text string, mutations ...Mutation) (string, error) {
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	files, err := mutate(filepath.Dir(path), mutations)
	return strings.Join(strings.Fields(string(files[path])), " "), err
}

func TestAMutationFollowsItsCodeThroughRenames(t *testing.T) {
	renamed := strings.NewReplacer("box", "crate", "size", "n", "limit =", "most =", "< limit", "< most", "add(", "store(", "put(", "pack(")
	for want, m := range map[string]Mutation{
		"if false { box.add(size, 1) }":            Drop("add"),
		"if false && (box.open && size < limit) {": Never("fits"),
		"if true || (box.open && size < limit) {":  Always("fits"),
		"if box.open && size <= limit {":           Rewrite("fits", "$a < $b", "$a <= $b"),
		"box.add(size, size < limit)":              Rewrite("add", "$f($a, 1)", "$f($a, $1 < ${limit})"),
		"put(size int) { inject.Note(box)":         Before("put", "inject.Note($recv)"),
	} {
		if got, err := mutated(t, "box.go", example, m); !strings.Contains(got, want) {
			t.Errorf("want %q, got %q, %v", want, got, err)
		}
		want = strings.ReplaceAll(renamed.Replace(want), "limit", "most")
		if got, err := mutated(t, "crate.go", renamed.Replace(example), m); !strings.Contains(got, want) {
			t.Errorf("after renaming, want %q, got %q, %v", want, got, err)
		}
	}
}

func TestAMutationThatNoLongerFitsIsAnError(t *testing.T) {
	for want, mutations := range map[string][]Mutation{
		"no line ends in":   {Drop("gone")},
		"has the shape":     {Rewrite("fits", "$a || $b", "$a")},
		"$2 is no part":     {Before("put", "print($2)")},
		"two mutations":     {Never("fits"), Always("fits")},
		"once mutated: 6:5": {Rewrite("fits", "$a", ")")},
	} {
		if _, err := mutated(t, "box.go", example, mutations...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want an error with %q, got %v", want, err)
		}
	}
	if _, err := mutated(t, "box.go", example+"var other = 4 // guard: limit\n", Drop("add")); err == nil {
		t.Error("two guards had one name")
	}
}
