package client

import (
	"context"

	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

func relayTarget(relay *pb.Relay) target {
	return target{id: relay.GetId(), relay: true, address: relay.GetAddress(), key: relay.GetTlsKeyHash()}
}

// Relays returns the newest signed list of relays that the client has been shown, or nil if the network never had any.
func (c *Client) Relays() *pb.RelayList { return c.cluster.members.Load().relays }

// ProbeRelay returns a listed relay's own status, if it answers, and an error unless it says that it serves.
func (c *Client) ProbeRelay(ctx context.Context, relay *pb.Relay) (*pb.GetStatusResponse, error) {
	status, err := callRelayItself(ctx, c, relay, new(pb.GetStatusRequest), callPlainly.GetStatus)
	if err == nil && !status.GetReady() {
		err = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "no keeper serves it: %.200q", status.GetWaiting())
	}
	return status, err
}

// GetRelayCertificate returns a listed relay's TLS certificate.
func (c *Client) GetRelayCertificate(ctx context.Context, relay *pb.Relay, r *pb.GetCertificateRequest) (*pb.GetCertificateResponse, error) {
	return callRelayItself(ctx, c, relay, r, operatorService.GetCertificate)
}

// RenewRelay replaces a listed relay's TLS certificate.
func (c *Client) RenewRelay(ctx context.Context, relay *pb.Relay, r *pb.RenewRequest) (*pb.RenewResponse, error) {
	return callRelayItself(ctx, c, relay, r, operatorService.Renew)
}

// callRelayItself makes one call that the relay does not pass on, on a connection of its own.
func callRelayItself[Q, R any](ctx context.Context, c *Client, relay *pb.Relay, request Q, method func(context.Context, Q) (R, error)) (R, error) {
	e := c.cluster.newEndpoint(relayTarget(relay))
	defer e.hangUp()
	ctx, cancel := context.WithTimeout(ctx, schedule.Limit)
	defer cancel()
	response, err := method(e.bind(ctx), request)
	if err != nil {
		return response, refusalOf(err)
	}
	return response, nil
}

// Learn follows a later roster, if the keepers have certified that it is in force.
func (c *Client) Learn(roster *pb.Roster) { c.cluster.learn(roster) }

// OfferRelays gives one keeper a list of relays, and returns the latest that it has. [Client.At] chooses the keeper.
func (c *Client) OfferRelays(ctx context.Context, r *pb.OfferRelaysRequest) (*pb.OfferRelaysResponse, error) {
	return callOperator(ctx, c, r, c.cluster.offerRelays)
}

// offerRelays calls its context's endpoint, and follows the list in the answer.
func (c *cluster) offerRelays(ctx context.Context, r *pb.OfferRelaysRequest) (*pb.OfferRelaysResponse, error) {
	response, err := api.NewUplinkServiceClient(boundEndpoint{}, anyEndpoint, serviceOptions).OfferRelays(ctx, r)
	c.learnRelays(response.GetRelays())
	return response, err
}

// learnRelays follows a later list of relays, if the operator has signed it.
func (c *cluster) learnRelays(list *pb.RelayList) {
	isLater := func(than *members) bool { return list.GetGeneration() > than.relays.GetGeneration() }
	if !isLater(c.members.Load()) || !protocol.Extends(list.GetSuccessions(), c.successions()) || protocol.CheckRelays(c.network, list) != nil {
		return
	}
	c.follow(func(old *members) *members {
		if !isLater(old) {
			return old
		}
		return c.membersOf(old.roster, list, old)
	})
}
