package keeper_test

import (
	"crypto/ed25519"
	"net/http"
	"testing"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/consensus/pki/pkitest"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestNoOtherKeyRunsAnOperatorsCommand(t *testing.T) {
	t.Parallel()
	c, ctx := keepertest.New(t, keepertest.Options{Keepers: 2}), t.Context()
	before := get(c.Client.GetSettings(ctx, new(pb.GetSettingsRequest)))
	next := &pb.Roster{Generation: 2, Keepers: c.Network.GetKeepers()[:1], Commits: c.Genesis.GetRoster().GetCommits()[:1]}
	for _, key := range []ed25519.PrivateKey{c.Hosts[0].Key, get(keys.Load(c.Layout.Keys(1).Path(keys.SigningFile)))} {
		o := operator.Operator{Client: c.Client, Signer: protocol.Signer{Network: c.Operator.Network, Key: key}}
		rows, proposal := []csvfile.Amount{{Name: "host-0", Amount: 1}}, ed25519.Sign(key, protocol.ProposalHash(c.Operator.Network, next))
		for _, err := range []error{
			failure(o.Transfer(ctx, "credit", rows, operator.Credit)),
			failure(o.Transfer(ctx, "debit", rows, operator.Debit)),
			failure(o.ChangeParams(ctx, func(p *pb.Params) ([]byte, error) { p.Fee++; return nil, nil })),
			failure(o.Hold(ctx, 0)),
			o.Release(ctx),
			failure(o.Renew(ctx, c.Authority)),
			failure(c.Client.Reshare(ctx, &pb.ReshareRequest{Roster: next, Signature: proposal})),
			failure(c.Client.Prepare(ctx, &pb.PrepareRequest{Handover: &pb.Handover{Roster: next}, Signature: proposal})),
			failure(c.Client.PostOrder(ctx, &pb.PostOrderRequest{Order: o.Signer.Order(&pb.Order{Id: "roster", Epoch: 1, Roster: next})})),
		} {
			wantReason(t, pb.Reason_REASON_BAD_SIGNATURE, err)
		}
	}
	after := get(c.Client.GetSettings(ctx, new(pb.GetSettingsRequest)))
	// The keepers' own heartbeats move these two.
	after.Index, after.Epoch.ServedUntil = before.GetIndex(), before.GetEpoch().GetServedUntil()
	// They also put the work off, if keepers had the challenge late.
	if e, was := after.GetEpoch(), before.GetEpoch(); e.GetToldAfterMs() != was.GetToldAfterMs() {
		lateMs := int64(e.GetToldAfterMs())
		e.WorkAt, e.SealAt, e.ToldAfterMs, e.Revision = e.GetWorkAt()-lateMs, e.GetSealAt()-lateMs, 0, was.GetRevision()
	}
	// And they put the seal off by any outage, which a busy machine can cause.
	if e, was := after.GetEpoch(), before.GetEpoch(); e.GetOutageMs() != was.GetOutageMs() {
		e.SealAt, e.OutageMs, e.Revision = e.GetSealAt()-e.GetOutageMs()+was.GetOutageMs(), was.GetOutageMs(), was.GetRevision()
	}
	wantEqual(t, after, before)
}

func TestNoHostClaimsOpensOrVotesForAnother(t *testing.T) {
	t.Parallel()
	c, ctx := keepertest.New(t, keepertest.Options{}), t.Context()
	owner, other := c.Hosts[0], c.Hosts[1]
	claim := owner.Claim(c.Epoch())
	other.Signer.Claim(claim.GetClaim()).Host = owner.Public()
	wantReason(t, pb.Reason_REASON_BAD_SIGNATURE, failure(c.Client.PostClaim(ctx, claim)))

	e := c.Seal(c.Hosts...)
	opening := owner.Opening(e)
	other.Signer.Opening(opening.GetOpening()).Host = owner.Public()
	wantReason(t, pb.Reason_REASON_BAD_SIGNATURE, failure(c.Client.PostOpening(ctx, opening)))

	c.Open(e, c.Hosts...)
	ballot := owner.Ballot(e)
	other.Signer.Ballot(ballot.GetBallot()).Validator = owner.Public()
	wantReason(t, pb.Reason_REASON_BAD_SIGNATURE, failure(c.Client.PostBallot(ctx, ballot)))
	if voted := c.Epoch().GetCounts().GetSlotsVoted(); voted != 0 {
		t.Errorf("%d slots have voted", voted)
	}
}

func TestOnlyAKeeperOfTheRosterIsHeardOnThePeerPort(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	heard := func(identity *pki.Identity) bool {
		secure := identity.PeerClientConfig(1, c.Network.GetKeepers()[0].GetKey())
		web := &http.Client{Transport: &http.Transport{TLSClientConfig: secure, DisableKeepAlives: true}}
		response, err := web.Get("https://" + c.Network.GetKeepers()[0].GetPeerAddress() + "/contacts/1")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	own := get(c.Layout.Keys(3).Identity())
	third := func() bool { return heard(own.Identity) }
	if !third() {
		t.Fatal("a member is not heard")
	}
	if heard(pkitest.Identity(c.Authority, 3, c.Hosts[0].Key)) || heard(pkitest.Identity(c.Authority, 4, own.Signing)) {
		t.Error("the authority's certificate for another key, or for an ID outside the roster, is heard")
	}
	c.Change(3, 0)
	c.Until("the keeper that was removed is no longer heard", func() bool { return !third() })
}
