package testmode

import "testing"

type recorder struct{ skipped bool }

func (*recorder) Helper()                {}
func (r *recorder) Skipf(string, ...any) { r.skipped = true }

func TestOnlyTheFullModeRunsEverything(t *testing.T) {
	for mode, want := range map[string]string{"": "few", "full": "all"} {
		t.Setenv("ASSAY_TESTS", mode)
		var slow recorder
		Full(&slow)
		if got := Pick("few", "all"); got != want || slow.skipped != (want == "few") {
			t.Errorf("mode %q picks %s, and skipping a slow test is %t", mode, got, slow.skipped)
		}
	}
}

func TestAMisspeltModeIsRefused(t *testing.T) {
	t.Setenv("ASSAY_TESTS", "ful")
	defer func() {
		if recover() == nil {
			t.Error("the mode was taken")
		}
	}()
	Pick(1, 2)
}
