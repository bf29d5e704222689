package backup

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestARestoredKeeperProvesTheSameWeights(t *testing.T) {
	testmode.Full(t)
	data, ctx := "", t.Context()
	c := keepertest.New(t, keepertest.Options{Keepers: 3, Configure: func(id uint64, config *keeper.Config) {
		if id == 1 && data != "" {
			config.Data = get(disk.OS(data))
		}
	}})
	// A backup is taken from a real folder, so keeper 1 moves to one.
	c.Stop(1)
	data = t.TempDir()
	c.Start(1)
	c.Play()
	c.Play()
	b := get(OpenOrCreate(t.TempDir(), "", c.Network, c.Genesis))
	defer b.Close()
	c.Until("the backup has both epochs", func() bool { return b.Update(ctx, data, 0) == nil && b.Epoch > 1 })
	want, _, err := c.Client.Weights(ctx, 1)
	get(0, err)

	c.Stop(1)
	data = t.TempDir()
	get(0, b.Restore(ctx, data, c.Network))
	c.Start(1)
	var got *pb.Proof
	c.Until("it proves the first epoch's weights", func() bool {
		got, _, err = c.Client.At(1).Weights(ctx, 1)
		return err == nil
	})
	if !proto.Equal(got, want) {
		t.Errorf("it gives %v, not %v", got, want)
	}
}
