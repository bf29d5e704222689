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
	// due has the epoch in which an excuse is over: of those that its orders gave or ended, and in an incident's first epoch of all.
	due map[protocol.Key]uint64
}

// laterEpochs is enough for all but a millionth of a weight to return.
const laterEpochs = 64

// readLater returns those after a settled epoch, up to the open one.
func readLater(ctx context.Context, c *client.Client, last uint64) (later []*pb.Epoch, _ error) {
	for number := last + 1; number <= last+laterEpochs; number++ {
		found, err := c.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: number})
		if err != nil {
			return nil, err
		}
		later = append(later, found.GetEpoch())
		if found.GetEpoch().GetPhase() != pb.Phase_PHASE_SETTLED {
			break
		}
	}
	return later, nil
}

// readPast reads more of an epoch from an incident's first on.
func readPast(ctx context.Context, c *client.Client, number, first uint64) (*pastEpoch, error) {
	found, err := c.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: number})
	if err != nil {
		return nil, err
	}
	past := &pastEpoch{
		epoch: found.GetEpoch(), hosts: map[protocol.Key]*pb.HostRecord{},
		barred: map[protocol.Key]bool{}, sentAway: map[protocol.Key]bool{}, due: map[protocol.Key]uint64{},
	}
	for host, err := range c.Hosts(ctx, number) {
		if err != nil {
			return nil, err
		}
		past.hosts[protocol.Key(host.GetKey())] = host
	}
	if number == first && protocol.RulesOf(past.epoch) >= protocol.Version5 {
		if err := past.readExcuses(ctx, c); err != nil {
			return nil, err
		}
	}
	if number < first || protocol.RulesOf(past.epoch) < protocol.Version7 {
		return past, nil
	}
	return past, past.readOrders(ctx, c)
}

// readExcuses reads the checkpoint that the epoch began from. Nothing else shows a host whose weight has faded in a long lease.
func (past *pastEpoch) readExcuses(ctx context.Context, c *client.Client) error {
	for item, err := range c.ExportWithoutOpenings(ctx, past.epoch.GetNumber()) {
		if err != nil || item.GetBefore() != nil {
			past.noteExcuses(item.GetBefore().GetAccounts())
			return err
		}
	}
	return nil
}

func (past *pastEpoch) noteExcuses(accounts []*pb.Account) {
	for _, account := range accounts {
		if a := account.GetAbsence(); a.GetExcusedWeight() > 0 {
			over := max(a.GetLeasedUntil(), a.GetPausedUntil(), a.GetAwaitedUntil()) + 1
			past.due[protocol.Key(account.GetKey())] = max(over, past.epoch.GetNumber())
		}
	}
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
	if lease, isLease := n.GetKind().(*pb.Notice_LeasedUntil); isLease {
		past.due[key] = lease.LeasedUntil + 1
	}
	past.sentAway[key] = past.sentAway[key] || n.GetBan() != nil || n.GetLeasedUntil() >= number
}
