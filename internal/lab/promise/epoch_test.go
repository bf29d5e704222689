package promise_test

import (
	"os"
	"reflect"
	"testing"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/history/historytest"
	"kestrelgrid.example/assay/internal/lab/promise"
	"kestrelgrid.example/assay/internal/support/testmode"
)

func skim(t *testing.T, files ...history.File) (_ *history.History, dir string) {
	dir = t.TempDir()
	historytest.Save(t, dir, files)
	h, err := history.Skim(dir)
	if err != nil {
		t.Fatal(err)
	}
	return h, dir
}

func TestASkimmedHistoryIsCheckedAsFullyAsAWholeOne(t *testing.T) {
	testmode.Full(t)
	simulated, err := schedule()
	if err != nil {
		t.Fatal(err)
	}
	for _, files := range [][]history.File{historytest.Files(t), {simulated.History}} {
		whole, err := history.Merge(files)
		if err != nil {
			t.Fatal(err)
		}
		skimmed, _ := skim(t, files...)
		if got, want := promise.Check(skimmed), promise.Check(whole); !reflect.DeepEqual(got, want) || skimmed.Events != whole.Events+len(files) { // a file is closed with an event
			t.Errorf("%d events give %+v, where %d give %+v", skimmed.Events, got, whole.Events, want)
		}
	}
}

func TestVotesThatCannotBeReadAgainLeaveThePromisesUnproven(t *testing.T) {
	h, dir := skim(t, historytest.Files(t)...)
	if err := os.RemoveAll(dir); err != nil {
		t.Fatal(err)
	}
	if first := promise.Check(h)[0]; first.Unproven == 0 {
		t.Errorf("got %+v", first)
	}
}
