package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator/enrol"
	"kestrelgrid.example/assay/internal/setup"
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

func TestKnownIssueKeeperWithoutKeysRefusesTooLate(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	// The folder has lost its keys, and still has its network file.
	dir := t.TempDir()
	home := enrol.Home{Dir: dir, Public: setup.Layout(dir), Data: filepath.Join(dir, "data")}
	noError(t, os.WriteFile(home.Public.Network(), []byte(textOf(t, c.Layout.Network())), 0o600))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	noError(t, err)
	defer listener.Close()
	candidate, err := enrol.NewCandidate(home, setup.Addresses{API: listener.Addr().String(), Peer: reservedAddress(t)})
	if err != nil {
		knownbug.Want(t, true, "the folder is refused at once: %v", err)
		return
	}
	ctx, cancel := context.WithCancel(t.Context())
	var waiting sync.WaitGroup
	waiting.Go(func() { _, _ = candidate.Wait(ctx, listener) })
	_, err = tryOn(c, keepersCommand(), "replace", "3", candidate.Invitation.String())
	cancel()
	waiting.Wait()
	knownbug.Want(t, !strings.Contains(fmt.Sprint(err), "already belongs"), "once the change is ordered, the command fails with: %v", err)
}

func TestKnownIssueReplaceCannotBeRepeated(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	invitation, await := c.Invite(4)
	before := textOf(t, c.Layout.Network())
	expectOn(t, c, keepersCommand(), 0, "Start keeper 4", "replace", "3", invitation.String())
	await()
	// This is what the command leaves if it cannot write the network file, which is its last step.
	noError(t, os.WriteFile(c.Layout.Network(), []byte(before), 0o600))
	_, err := tryOn(c, keepersCommand(), "replace", "3", invitation.String())
	knownbug.Want(t, err == nil, "the repeat gives: %v", err)
}
