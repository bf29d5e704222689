package main

import (
	"os"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestKnownIssueOldFirstDiskForks(t *testing.T) {
	t.Parallel()
	// A keeper that hears of a later roster has this long to stop serving.
	const grace, patience = 5 * time.Second, 2 * time.Minute
	var rollBack func(*keeper.Config)
	c := keepertest.New(t, keepertest.Options{Configure: func(id uint64, config *keeper.Config) {
		if id == 1 && rollBack != nil {
			rollBack(config)
		}
	}})
	c.Stop(1)
	oldData, oldNetwork, oldKeys := c.Disk(1).Clone(), proto.CloneOf(c.Network), t.TempDir()
	noError(t, os.CopyFS(oldKeys, os.DirFS(string(c.Layout.Keys(1)))))
	c.Start(1)
	for id := uint64(2); id <= 3; id++ {
		c.Change(0, id)
		c.Start(id)
		c.Until("it has joined", func() bool { return len(c.Leader().GetMembers()) == int(id) })
	}
	key := openAccount(t, c, "new", "new", "500")
	c.Stop(1)
	rollBack = func(config *keeper.Config) {
		config.Data, config.Network, config.Keys, config.OnRoster = oldData, oldNetwork, keys.Folder(oldKeys), nil
	}
	c.Start(1)
	time.Sleep(grace)
	var err error
	for start := time.Now(); pb.ReasonOf(err) != pb.Reason_REASON_NOT_FOUND && time.Since(start) < patience; time.Sleep(100 * time.Millisecond) {
		_, err = c.Client.At(1).GetAccount(t.Context(), &pb.GetAccountRequest{Host: key})
	}
	knownbug.Want(t, pb.ReasonOf(err) != pb.Reason_REASON_NOT_FOUND, "of an acknowledged credit, the first keeper says: %v", err)
}
