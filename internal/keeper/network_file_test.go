package keeper_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// An empty data folder names no network, so only the epochs that refill it can show the damage.
func TestRefilledKeeperWithADamagedNetworkFileNamesItAndServesNothing(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	damaged := false
	c := keepertest.New(t, keepertest.Options{Keepers: 3, Configure: func(_ uint64, config *keeper.Config) {
		if damaged {
			config.Network = proto.CloneOf(config.Network)
			config.Network.OperatorKey[0] ^= 1
		}
	}})
	c.Stop(3)
	c.Disk(3).Wipe()
	for range 3 { // so that the others have compacted their logs
		c.Play()
	}
	damaged = true
	c.Start(3)
	if reason := c.Halt(3); reason == nil || !strings.Contains(reason.Error(), "the network file") {
		t.Errorf("it halted with %v", reason)
	}
}
