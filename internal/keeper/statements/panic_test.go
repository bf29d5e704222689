package statements

import (
	"errors"
	"testing"

	"kestrelgrid.example/assay/internal/support/panics"
)

func TestAPanicInReadingAnEpochFailsOnlyThatSearch(t *testing.T) {
	_, err := Find(new(Index), Search{Host: "alpha", First: 1, Last: 1, Want: 1}, func(uint64) ([]int, error) { panic("planted") })
	if _, caught := errors.AsType[*panics.Error](err); !caught {
		t.Errorf("the search gives %v", err)
	}
}
