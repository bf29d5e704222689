package deploy

import (
	"os"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
)

// programFolder holds the assay program, once a test has built it.
var programFolder string

func TestMain(m *testing.M) {
	keepertest.Main(m)
	if err := os.RemoveAll(programFolder); err != nil {
		panic(err)
	}
}
