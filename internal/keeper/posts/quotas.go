package posts

import (
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/serve/admit"
	"kestrelgrid.example/assay/protocol"
)

// poster is a key, with its ballots and the copies of each small order counted apart from its other posts.
type poster struct {
	key                protocol.Key
	ballot, smallOrder bool
	orderID            string
}

// quotas bounds the posts that each key has under way.
type quotas struct {
	posts       admit.Quota[poster]
	smallOrders admit.Quota[protocol.Key]
}

// take reports whether a post's key has room for it. If so, the caller must give it back.
func (q *quotas) take(p *post) (who poster, taken bool) {
	who, most := poster{key: p.signer}, int64(postsPerKey)
	switch order := p.command.GetOrder(); {
	case p.command.GetBallot() != nil:
		who.ballot, most = true, ballotsPerKey
	case order != nil && proto.Size(order) <= smallOrderBytes:
		who.smallOrder, who.orderID = true, order.GetId()
	}
	if !q.posts.Take(who, most) {
		return who, false
	}
	if who.smallOrder && !q.smallOrders.Take(who.key, smallOrdersPerKey) {
		q.posts.Return(who)
		return who, false
	}
	return who, true
}

func (q *quotas) giveBack(who poster) {
	q.posts.Return(who)
	if who.smallOrder {
		q.smallOrders.Return(who.key)
	}
}
