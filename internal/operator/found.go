package operator

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/operator/enrol"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// candidate is a keeper that waits to be set up.
type candidate struct {
	service assayv1connect.EnrolServiceClient
	address string
	// entry has an ID only if the keeper has been set up before.
	entry  *pb.Keeper
	tlsKey []byte
}

func meet(ctx context.Context, invitation enrol.Invitation) (*candidate, error) {
	service, err := invitation.Client()
	if err != nil {
		return nil, err
	}
	c := &candidate{service: service, address: invitation.Address}
	answer, err := service.Introduce(ctx, new(pb.IntroduceRequest))
	if err != nil {
		return nil, c.failed(err)
	}
	if answer.GetKeeper() == nil {
		return nil, fmt.Errorf("the keeper at %s gave no keys", c.address)
	}
	c.entry, c.tlsKey = answer.GetKeeper(), []byte(answer.GetTlsKeyPem())
	return c, nil
}

func (c *candidate) failed(err error) error {
	if connect.CodeOf(err) == connect.CodeUnavailable {
		return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "no `assay keeper init` with this invitation answers at %s: %v", c.address, err)
	}
	return fmt.Errorf("the keeper at %s: %w", c.address, err)
}

func (c *candidate) install(ctx context.Context, authority *pki.Authority, request *pb.InstallRequest) error {
	certificate, err := setup.Certify(authority, c.entry, c.tlsKey)
	if err != nil {
		return err
	}
	request.CertificatePem = string(certificate)
	if _, err := c.service.Install(ctx, request); err != nil {
		return c.failed(err)
	}
	return nil
}

// Found makes a network of keepers that wait under the given invitations, in
// the order of their IDs. They generate the group key among themselves, and
// this process sees no secret of theirs. The plan has no Keepers or Relays.
func Found(ctx context.Context, layout setup.Layout, plan setup.Plan, invitations []enrol.Invitation) (*setup.Dealt, error) {
	if err := errors.Join(layout.CheckNew(len(invitations)), plan.CheckSites(len(invitations))); err != nil {
		return nil, err
	}
	candidates, handover, err := generate(ctx, invitations)
	if err != nil {
		return nil, err
	}
	undealt := plan.Genesis
	plan.Genesis = func(roster *pb.Roster) (*pb.Checkpoint, error) {
		genesis, err := undealt(roster)
		if genesis.GetVersion() >= protocol.Version7 {
			genesis.Dealing = keys.DealingOf(handover)
		}
		return genesis, err
	}
	founded, err := layout.Charter(plan, handover.GetRoster())
	if err != nil {
		return nil, err
	}
	if err := founded.ListServers(plan); err != nil {
		return nil, err
	}
	if err := layout.Publish(founded.Network, founded.Genesis); err != nil {
		return nil, err
	}
	var failures []error
	for _, c := range candidates {
		failures = append(failures, c.install(ctx, founded.Authority, &pb.InstallRequest{Network: founded.Network, Genesis: founded.Genesis, Handover: handover}))
	}
	if err := errors.Join(failures...); err != nil {
		return nil, fmt.Errorf("not every keeper was set up, so start again in empty folders: %w", err)
	}
	return founded, nil
}

// generate runs the distributed key generation. It changes nothing on any disk.
func generate(ctx context.Context, invitations []enrol.Invitation) (candidates []*candidate, _ *pb.Handover, _ error) {
	roster := &pb.Roster{Generation: setup.FirstGeneration}
	for i, invitation := range invitations {
		c, err := meet(ctx, invitation)
		if err != nil {
			return nil, nil, err
		}
		if c.entry.GetId() != 0 {
			return nil, nil, fmt.Errorf("the keeper at %s already belongs to a network: run `assay keeper init` in an empty folder", c.address)
		}
		c.entry.Id = uint64(i + 1)
		candidates, roster.Keepers = append(candidates, c), append(roster.Keepers, c.entry)
	}
	if err := setup.CheckAddresses(roster.GetKeepers()); err != nil {
		return nil, nil, err
	}
	var deals [][]byte
	for _, c := range candidates {
		answer, err := c.service.Generate(ctx, &pb.GenerateRequest{Roster: roster})
		if err != nil {
			return nil, nil, c.failed(err)
		}
		deals = append(deals, answer.GetDeal())
	}
	handover, err := keys.NewHandover(roster, nil, deals)
	return candidates, handover, err
}
