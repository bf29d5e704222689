package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

func TestAProofOfTheSettlementVouchesOnlyForPayouts(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	c.Play()
	export := filepath.Join(t.TempDir(), "epoch-1")
	expectOn(t, c, exportCommand(), 0, "Wrote", "--epoch", "1", "--out", export)
	unchecked := func(flags ...string) []string {
		var report struct{ Unchecked []string }
		noError(t, json.Unmarshal([]byte(expectOn(t, c, auditCommand(), 0, "", append(flags, export, "--json")...)), &report))
		return report.Unchecked
	}
	settlement := fileHolding(t, expectOn(t, c, verdictCommand(), 0, "", "--epoch", "1", "--host", "host-0", "--json"))
	// The proof covers only claimants' and validators' payouts: no other account, order or setting.
	if with := unchecked("--proof", settlement); len(with) != 1 || !strings.Contains(with[0], "other accounts, orders and settings take epoch 2") {
		t.Errorf("with the proof the audit leaves %q unchecked, and without it %q", with, unchecked())
	}
}

// otherHistory is a keeper that shows a head of its own.
type otherHistory struct {
	assayv1connect.UnimplementedProofServiceHandler
	head  string
	asked func()
}

func (o otherHistory) GetHead(context.Context, *pb.GetHeadRequest) (*pb.GetHeadResponse, error) {
	o.asked()
	return &pb.GetHeadResponse{Head: o.head}, nil
}

func TestWatchVouchesForNoHeadThatItDidNotCompare(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 2})
	c.Play()
	expectOn(t, c, watchCommand(), 0, "One history", "--once")
	identity, err := c.Layout.Keys(2).Identity()
	noError(t, err)
	head, err := proof.SignHead(proof.Text(protocol.NetworkID(c.Network), tlog.Tree{N: 1}), 2, identity.Signing)
	noError(t, err)
	// Keeper 1 has given its larger head by the time that keeper 2 is asked, and then goes down.
	_, handler := assayv1connect.NewProofServiceHandler(otherHistory{head: head, asked: sync.OnceFunc(func() { c.Stop(1) })})
	second := httptest.NewUnstartedServer(handler)
	second.EnableHTTP2, second.TLS = true, &tls.Config{Certificates: identity.APIConfig().Certificates}
	second.StartTLS()
	defer second.Close()
	network := proto.CloneOf(c.Network)
	network.Keepers[1].Address = second.Listener.Addr().String()
	file := filepath.Join(t.TempDir(), "network.json")
	noError(t, setup.WriteNetwork(file, network, network.GetKeepers()))
	cmd := watchCommand()
	cmd.SilenceUsage = true
	said, err := outputOf(cmd, "--once", "--network", file)
	// If keeper 1 is too slow to give its head, there is nothing to compare.
	if err == nil && !strings.Contains(said, "of 1 facts") {
		t.Errorf("with two heads that contradict each other, it says %q", said)
	}
}
