package knownbug

import (
	"fmt"
	"testing"
)

// recorder stands in for a test, and notes what it is told.
type recorder struct {
	name, log string
	failed    bool
}

func (r *recorder) Helper()                         {}
func (r *recorder) Name() string                    { return r.name }
func (r *recorder) Logf(format string, args ...any) { r.log += fmt.Sprintf(format, args...) }
func (r *recorder) Errorf(string, ...any)           { r.failed = true }

func TestMarks(t *testing.T) {
	const good = prefix + "Example"
	for name, c := range map[string]struct {
		mark  func(T, bool, string, ...any)
		right bool
		want  recorder
	}{
		"an open bug passes":             {Want, false, recorder{good, "KNOWN ISSUE: paid 2", false}},
		"a fixed bug fails":              {Want, true, recorder{good, "NOT SHOWN: paid 2", true}},
		"a bug of chance that shows":     {WantByChance, false, recorder{good, "KNOWN ISSUE: paid 2", false}},
		"a bug of chance that hides":     {WantByChance, true, recorder{good, "NOT SHOWN: paid 2", false}},
		"a name that the pattern misses": {Want, false, recorder{"TestExample", "KNOWN ISSUE: paid 2", true}},
	} {
		got := recorder{name: c.want.name}
		c.mark(&got, c.right, "paid %d", 2)
		if got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}
