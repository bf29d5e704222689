package deploy

import (
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
)

func TestMain(m *testing.M) { keepertest.Main(m) }
