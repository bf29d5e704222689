package main

import (
	"syscall"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/lab/testnet/run"
)

func TestMain(m *testing.M) { keepertest.Main(m) }

func reservedAddress(t *testing.T) string {
	address, reservation, err := run.ReservePort()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = reservation.Close() })
	return address
}

// fullDisk takes no output.
type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }
