package keeper

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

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
	lane   *lane
	// Until the request ends, cost is taken from its lane and answerBytes from the lane for answers.
	cost, answerBytes int64
	// unsized is set if the request did not state its length, as gRPC clients need not.
	unsized bool
}

// enter takes a request's cost from its lane. A negative length is unknown.
func (v *visit) enter(length int64) error {
	if length > v.lane.maxBytes {
		return pb.Refuse(pb.Reason_REASON_LIMIT, "the request has %d bytes, and %s may have %d", length, v.lane.name, v.lane.maxBytes)
	}
	if v.unsized = length < 0; v.unsized {
		length = v.lane.maxBytes
	}
	if v.cost = v.lane.cost(length); !v.lane.Take(v.source, v.cost) {
		return v.lane.overloaded()
	}
	return nil
}

// resize gives back what a request of unknown length turned out not to need.
func (v *visit) resize(request proto.Message) {
	if v.unsized {
		spare := max(v.cost-v.lane.cost(int64(proto.Size(request))), 0)
		v.lane.Return(v.source, spare)
		v.cost -= spare
	}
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
		v := &visit{source: visitOf(r.Context()).source, lane: k.limits.laneOf(r.URL.Path)}
		if err := v.enter(r.ContentLength); err != nil {
			k.metrics.turnedAway.WithLabelValues(v.lane.name).Inc()
			_ = refusals.Write(w, r, k.wireError(err))
			return
		}
		defer func() {
			v.lane.leave(v.source, v.cost)
			if v.answerBytes > 0 {
				k.limits.answers.leave(v.source, v.answerBytes)
			}
		}()
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), visitKey{}, v)))
	})
}
