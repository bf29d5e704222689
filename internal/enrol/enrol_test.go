package enrol_test

import (
	"crypto/rand"
	"net/http"
	"testing"

	"kestrelgrid.example/assay/internal/enrol"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/pki"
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
