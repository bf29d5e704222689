package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAPauseReturnsOnlyOnceTheHostIsPaidForTheEpochThatItBegan(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	atWork, stopped, idle := c.Hosts[0], c.Hosts[1], c.Hosts[2]
	_, err := c.Client.PostClaim(t.Context(), stopped.Claim(c.RunTo(1, pb.Phase_PHASE_WORK)))
	noError(t, err)
	expectOn(t, c, hostCommand(), 0, "pays a higher fee", "pause", "--epochs", "2", "--dir", folderOf(t, stopped))
	expectOn(t, c, hostCommand(), 0, "can be stopped", "pause", "--epochs", "2", "--dir", folderOf(t, idle))

	// A running host holds its folder, and has yet to post.
	dir := folderOf(t, atWork)
	noError(t, os.WriteFile(filepath.Join(dir, "begun"), fmt.Appendf(nil, "%x 1", atWork.Network), 0o600))
	lock, err := disk.TryLock(dir)
	noError(t, err)
	defer lock.Close()
	expectOn(t, c, hostCommand(), 0, "pays a higher fee", "pause", "--epochs", "2", "--now", "--dir", dir)
	before := runHostOn(t, c, "pause", "--epochs", "2", "--dir", dir)
	before.await(t, c, "Keep it running")
	sealed := c.Seal(atWork)
	c.Open(sealed, atWork)
	after := runHostOn(t, c, "pause", "--epochs", "2", "--dir", dir)
	after.await(t, c, "Keep it running")
	if said := before.await(t, c, "Keep it running"); strings.Contains(said, "can be stopped") {
		t.Errorf("before its votes, the host is told %q", said)
	}
	c.RunTo(2, pb.Phase_PHASE_WORK)
	before.await(t, c, "can be stopped")
	after.await(t, c, "can be stopped")
}
