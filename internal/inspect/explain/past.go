package explain

import (
	"context"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// pastEpoch is what the record has of a settled epoch's hosts.
type pastEpoch struct {
	epoch *pb.Epoch
	hosts map[protocol.Key]*pb.HostRecord
	// barred has the hosts that were banned in its own wait, and still were when its work began. A payout tells only of a ban that outlasts the settlement.
	barred map[protocol.Key]bool
	// sentAway has those that its orders leased or banned. A host whose weight has faded has no payout to say so.
	sentAway map[protocol.Key]bool
}

func readPast(ctx context.Context, c *client.Client, number uint64, withOrders bool) (*pastEpoch, error) {
	found, err := c.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: number})
	if err != nil {
		return nil, err
	}
	past := &pastEpoch{epoch: found.GetEpoch(), hosts: map[protocol.Key]*pb.HostRecord{}, barred: map[protocol.Key]bool{}, sentAway: map[protocol.Key]bool{}}
	for host, err := range c.Hosts(ctx, number) {
		if err != nil {
			return nil, err
		}
		past.hosts[protocol.Key(host.GetKey())] = host
	}
	if !withOrders || protocol.RulesOf(past.epoch) < protocol.Version7 {
		return past, nil
	}
	return past, past.readOrders(ctx, c)
}

func (past *pastEpoch) readOrders(ctx context.Context, c *client.Client) error {
	number, mayConcernHosts := past.epoch.GetNumber(), false
	for o, err := range c.Orders(ctx, number, number) {
		if err != nil {
			return err
		}
		mayConcernHosts = mayConcernHosts || len(o.GetOrder().GetBans())+len(o.GetOrder().GetLeases())+len(o.GetLongLists()) > 0
	}
	if !mayConcernHosts {
		return nil
	}
	for page, err := range c.FeedFrom(ctx, number, number) {
		if err != nil {
			return err
		}
		for _, item := range page {
			past.note(item.GetNotice())
		}
	}
	accounts, err := c.Accounts(ctx, &pb.ListAccountsRequest{All: true})
	for _, a := range accounts {
		if key, owner := protocol.Key(a.GetKey()), a.GetOwner(); len(owner) > 0 {
			past.barred[key] = past.barred[key] || past.barred[protocol.Key(owner)]
			past.sentAway[key] = past.sentAway[key] || past.sentAway[protocol.Key(owner)]
		}
	}
	return err
}

func (past *pastEpoch) note(n *pb.Notice) {
	if n.GetOrder() == "" || len(n.GetHost()) == 0 {
		return
	}
	key, number := protocol.Key(n.GetHost()), past.epoch.GetNumber()
	if (n.GetBan() != nil || n.GetUnban()) && n.GetStamp() <= past.epoch.GetWorkAt() {
		past.barred[key] = protocol.BannedIn(n.GetBan(), number)
	}
	past.sentAway[key] = past.sentAway[key] || n.GetBan() != nil || n.GetLeasedUntil() >= number
}
