package enrol_test

import (
	"crypto/rand"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/enrol"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

func TestOnlyTheHolderOfTheInvitationSetsUpAKeeper(t *testing.T) {
	c := keepertest.New(t, keepertest.Options{})
	invitation, await := c.Invite(2)
	add := func(i enrol.Invitation) error {
		_, _, err := c.AsOperator().ChangeKeepers(t.Context(), operator.Change{Join: &i, Authority: c.Authority, Genesis: c.Genesis})
		return err
	}
	if add(enrol.Invitation{Code: rand.Text(), Address: invitation.Address}) == nil {
		t.Error("the operator took a keeper that has another code")
	}
	// This client accepts the keeper, so only the keeper can refuse.
	stranger, err := pki.SharedConfig(rand.Text())
	right, rightErr := pki.SharedConfig(invitation.Code)
	if err != nil || rightErr != nil {
		t.Fatal(err, rightErr)
	}
	stranger.RootCAs = right.RootCAs
	service := assayv1connect.NewEnrolServiceClient(&http.Client{Transport: &http.Transport{TLSClientConfig: stranger}}, "https://"+invitation.Address)
	if _, err := service.Introduce(t.Context(), new(pb.IntroduceRequest)); err == nil {
		t.Error("the keeper answered a client that has another code")
	}
	if err := add(invitation); err != nil {
		t.Fatal(err)
	}
	await()
}

func TestKeeperWithNoValidCertificateGetsOneAndKeepsItsSeat(t *testing.T) {
	testmode.Full(t)
	c := keepertest.New(t, keepertest.Options{Keepers: 2})
	c.Change(0, 3)
	home := enrol.Home{Dir: c.Layout.Keeper(3), Public: setup.Layout(c.Layout.Keeper(3)), Data: c.Layout.Data(3)}
	listed := c.Config(3).Network.GetKeepers()[2]
	candidate, err := enrol.NewCandidate(home, setup.Addresses{API: listed.GetAddress(), Peer: listed.GetPeerAddress()})
	listener, listenErr := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(err, listenErr, os.Remove(home.Keys().Path(keys.CertificateFile))); err != nil {
		t.Fatal(err)
	}
	go func() { _, _ = candidate.Wait(t.Context(), listener) }()
	again := &enrol.Invitation{Code: candidate.Invitation.Code, Address: listener.Addr().String()}
	roster, id, err := c.AsOperator().ChangeKeepers(t.Context(), operator.Change{Join: again, Authority: c.Authority, Genesis: c.Genesis})
	if err != nil || id != 3 || roster.GetGeneration() != 2 {
		t.Fatalf("it is keeper %d of %v (%v)", id, roster, err)
	}
	c.Start(3)
	c.Until("it has its share", func() bool { return c.Status(3).GetHoldsShare() })
}

func TestANewKeeperTakesANewVolumeButNoUsedOne(t *testing.T) {
	home := enrol.Home{Dir: t.TempDir(), Public: setup.Layout(t.TempDir()), Data: t.TempDir()}
	for _, folder := range []struct {
		name string
		used bool
	}{{"lost+found", false}, {setup.LogFolder, true}} {
		if err := os.Mkdir(filepath.Join(home.Data, folder.name), 0o700); err != nil {
			t.Fatal(err)
		}
		if _, err := enrol.NewCandidate(home, setup.Addresses{}); (err != nil) != folder.used {
			t.Errorf("with %s: %v", folder.name, err)
		}
	}
}

func FuzzInvitation(f *testing.F) {
	f.Add("ABCDEFGHIJKLMNOPQRSTUVWXYZ@[::1]:7400")
	f.Fuzz(func(t *testing.T, text string) {
		if first, err := enrol.ParseInvitation(text); err == nil {
			if second, err := enrol.ParseInvitation(first.String()); err != nil || first != second {
				t.Errorf("%q reads as %v, then as %v (%v)", text, first, second, err)
			}
		}
	})
}

// crowded drops every other connection, as a port does that the hosts of a former keeper still call.
type crowded struct{ net.Listener }

func (l crowded) Accept() (net.Conn, error) {
	dropped, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	_ = dropped.Close()
	return l.Listener.Accept()
}

func TestAKeeperIsSetUpThoughItsPortDropsConnections(t *testing.T) {
	c := keepertest.New(t, keepertest.Options{})
	dir := t.TempDir()
	home := enrol.Home{Dir: dir, Public: setup.Layout(dir), Data: t.TempDir()}
	listener, listenErr := net.Listen("tcp", "127.0.0.1:0")
	if listenErr != nil {
		t.Fatal(listenErr)
	}
	candidate, err := enrol.NewCandidate(home, setup.Addresses{API: listener.Addr().String(), Peer: "127.0.0.1:1"})
	if err != nil {
		t.Fatal(err)
	}
	waited := make(chan error)
	go func() {
		_, err := candidate.Wait(t.Context(), crowded{listener})
		waited <- err
	}()
	change := operator.Change{Join: &candidate.Invitation, Authority: c.Authority, Genesis: c.Genesis}
	if _, _, err := c.AsOperator().ChangeKeepers(t.Context(), change); err != nil {
		t.Fatal(err)
	}
	if err := <-waited; err != nil {
		t.Error(err)
	}
}
