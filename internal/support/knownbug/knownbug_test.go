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
		right bool
		want  recorder
	}{
		"an open bug passes":             {false, recorder{good, "KNOWN ISSUE: paid 2", false}},
		"a fixed bug fails":              {true, recorder{good, "NOT SHOWN: paid 2", true}},
		"a name that the pattern misses": {false, recorder{"TestExample", "KNOWN ISSUE: paid 2", true}},
	} {
		got := recorder{name: c.want.name}
		Want(&got, c.right, "paid %d", 2)
		if got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestABugOfChanceMustShowInOneOfItsTries(t *testing.T) {
	const tries = 3
	for showsIn := 1; showsIn <= tries+1; showsIn++ {
		got, played := recorder{name: prefix + "Example"}, 0
		WantEveryTime(&got, tries, func() (bool, string) {
			played++
			return played != showsIn, "paid 2"
		})
		if got.failed != (showsIn > tries) || played != min(showsIn, tries) {
			t.Errorf("a bug that shows in try %d is played %d times, and gives %+v", showsIn, played, got)
		}
	}
}
