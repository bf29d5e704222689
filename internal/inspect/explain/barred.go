package explain

import (
	"context"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// barredFrom returns the hosts that were banned in a settled epoch's own wait, and still were when its work began.
// A payout tells only of a ban that outlasts the settlement.
func barredFrom(ctx context.Context, c *client.Client, epoch *pb.Epoch) (map[protocol.Key]bool, error) {
	number, mayBan := epoch.GetNumber(), false
	for o, err := range c.Orders(ctx, number, number) {
		if err != nil {
			return nil, err
		}
		mayBan = mayBan || len(o.GetOrder().GetBans())+len(o.GetLongLists()) > 0
	}
	if !mayBan || protocol.RulesOf(epoch) < protocol.Version7 {
		return nil, nil
	}
	barred := map[protocol.Key]bool{}
	for page, err := range c.FeedFrom(ctx, number, number) {
		if err != nil {
			return nil, err
		}
		for _, item := range page {
			if n := item.GetNotice(); (n.GetBan() != nil || n.GetUnban()) && n.GetOrder() != "" && n.GetStamp() <= epoch.GetWorkAt() {
				barred[protocol.Key(n.GetHost())] = protocol.BannedIn(n.GetBan(), number)
			}
		}
	}
	accounts, err := c.Accounts(ctx, &pb.ListAccountsRequest{All: true})
	for _, a := range accounts {
		if owner := a.GetOwner(); len(owner) > 0 && barred[protocol.Key(owner)] {
			barred[protocol.Key(a.GetKey())] = true
		}
	}
	return barred, err
}
