package keeper

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"sync"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/internal/keeper/admit"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// listener gives each connection a source, and closes those over the budget.
type listener struct {
	net.Listener
	budget   *admit.Budget
	accepted uint64
}

type connection struct {
	net.Conn
	source  admit.Source
	release func()
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		l.accepted++
		source := admit.Source{Address: addressOf(conn.RemoteAddr()), Connection: l.accepted}
		if l.budget.Take(source, 1) {
			return &connection{Conn: conn, source: source, release: sync.OnceFunc(func() { l.budget.Return(source, 1) })}, nil
		}
		_ = conn.Close()
	}
}

func (c *connection) Close() error {
	c.release()
	return c.Conn.Close()
}

// addressOf treats an IPv6 /64 as one address, since one machine may own it all.
func addressOf(remote net.Addr) string {
	parsed, _ := netip.ParseAddrPort(remote.String()) // any other kind of address shares the zero one
	address := parsed.Addr().Unmap()
	if address.Is6() {
		return netip.PrefixFrom(address, 64).Masked().String()
	}
	return address.String()
}

// visit is what the keeper holds for one request.
type visit struct {
	source admit.Source
	// answerBytes are taken from the lane for answers until the request ends.
	answerBytes int64
}

type visitKey struct{}

func withSource(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, visitKey{}, &visit{source: conn.(*tls.Conn).NetConn().(*connection).source})
}

// visitOf returns an empty visit for a call from inside the process.
func visitOf(ctx context.Context) *visit {
	if v, ok := ctx.Value(visitKey{}).(*visit); ok {
		return v
	}
	return new(visit)
}

// door admits a request to its lane before its body is read. It never waits:
// an unread body would hold up every other request on its connection.
func (k *Keeper) door(next http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		lane, v := k.limits.laneOf(r.URL.Path), &visit{source: visitOf(r.Context()).source}
		cost, err := enter(lane, v.source, r.ContentLength)
		if err != nil {
			k.metrics.turnedAway.WithLabelValues(lane.name).Inc()
			_ = refusals.Write(w, r, k.wireError(err))
			return
		}
		defer func() {
			lane.Return(v.source, cost)
			if v.answerBytes > 0 {
				k.limits.answers.Return(v.source, v.answerBytes)
			}
		}()
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), visitKey{}, v)))
	})
}

// enter takes a request's cost from its lane. A length of -1 is unknown, as with gRPC.
func enter(lane *lane, source admit.Source, length int64) (cost int64, err error) {
	if length > lane.maxBytes {
		return 0, pb.Refuse(pb.Reason_REASON_LIMIT, "the request has %d bytes, and %s may have %d", length, lane.name, lane.maxBytes)
	}
	if length < 0 {
		length = lane.maxBytes
	}
	if cost = lane.cost(length); !lane.Take(source, cost) {
		return 0, lane.overloaded()
	}
	return cost, nil
}
