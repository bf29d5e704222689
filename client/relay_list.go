package client

import (
	"context"
	"math/rand/v2"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// seekEvery is how often, at most, a client that no relay serves asks a keeper whether the relays have changed.
const seekEvery = 30 * time.Second

func relayTarget(relay *pb.Relay) target {
	return target{id: relay.GetId(), relay: true, address: relay.GetAddress()}
}

// Relays returns the newest signed list of relays that the client has been shown, or nil if the network never had any.
func (c *Client) Relays() *pb.RelayList { return c.cluster.members.Load().relays }

// ProbeRelay returns why a listed relay does not serve, or nil if it says that it does.
func (c *Client) ProbeRelay(ctx context.Context, relay *pb.Relay) error {
	e := c.cluster.newEndpoint(relayTarget(relay))
	defer e.hangUp()
	status, err := callPlainly.GetStatus(e.bind(ctx), new(pb.GetStatusRequest))
	switch {
	case err != nil:
		return refusalOf(err)
	case !status.GetReady():
		return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "no keeper serves it: %.200q", status.GetWaiting())
	}
	return nil
}

// Learn follows a later roster, if the operator has signed it.
func (c *Client) Learn(roster *pb.Roster) { c.cluster.learn(roster) }

// OfferRelays gives one keeper a list of relays, and returns the latest that it has. [Client.At] chooses the keeper.
func (c *Client) OfferRelays(ctx context.Context, r *pb.OfferRelaysRequest) (*pb.OfferRelaysResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.OfferRelaysResponse, error) {
		response, err := offerRelays(ctx, e, r)
		c.cluster.learnRelays(response.GetRelays())
		return response, err
	})
}

func offerRelays(ctx context.Context, e *endpoint, r *pb.OfferRelaysRequest) (*pb.OfferRelaysResponse, error) {
	return api.NewUplinkServiceClient(e, "https://"+e.address, serviceOptions).OfferRelays(ctx, r)
}

// learnRelays follows a later list of relays, if the operator has signed it.
func (c *cluster) learnRelays(list *pb.RelayList) {
	later := func(m *members) bool { return list.GetGeneration() > m.relays.GetGeneration() }
	byLatestKey := c.followOperator(list.GetSuccessions())
	if !byLatestKey || !later(c.members.Load()) || protocol.CheckRelays(c.network, list) != nil {
		return
	}
	c.changing.Lock()
	defer c.changing.Unlock()
	if old := c.members.Load(); later(old) {
		c.replace(old, c.membersOf(old.generation, old.keepers, list, old))
	}
}

// seekRelays asks a keeper for the list, in case all relays that the client knows are gone. Keepers' ports may well be closed to it.
func (c *cluster) seekRelays() {
	last, now := c.soughtAt.Load(), time.Now()
	if last != nil && now.Sub(*last) < seekEvery || !c.soughtAt.CompareAndSwap(last, &now) {
		return
	}
	keepers := c.members.Load().direct
	e := keepers[rand.N(len(keepers))]
	e.use()
	defer e.release()
	ctx, cancel := context.WithTimeout(context.Background(), silenceLimit)
	defer cancel()
	response, _ := offerRelays(ctx, e, new(pb.OfferRelaysRequest))
	c.learnRelays(response.GetRelays())
}
