package explorer

import (
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
)

func TestMain(m *testing.M) { keepertest.Main(m) }
