// Package flood plays a stranger who sends every call of the API without pause, for
// tests of a network on this machine. It dials only loopback addresses.
package flood

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/wire/frames"
)

// From is the address that a flood comes from. Hosts on this machine have 127.0.0.1.
var From = net.IPv4(127, 0, 0, 2)

const (
	// mostUnread is how many answers one caller leaves unread before it drops the oldest.
	mostUnread = 64
	// redialPause follows a call that got no answer.
	redialPause = 50 * time.Millisecond
	// mostAddresses keeps a flood within 127.0.0.x.
	mostAddresses = 250
)

// Flood is a flood of one server.
type Flood struct {
	// Address is the server's, and Trust checks its certificate.
	Address string
	Trust   *tls.Config
	Calls   []Call
	// Half of the connections read their answers. On each, every call has this many callers.
	Connections, Callers int
	// Framed is how many more connections send the unary calls in frames. Half of these read, too.
	Framed int
	// Cancels makes those cancel each call at once.
	Cancels bool
	// Noisy connections send frames of HTTP/2 that are no call, and Stuffed ones send bodies that nothing reads.
	Noisy, Stuffed int
	// Addresses is how many addresses, counting from From, the connections of each kind are spread over. 0 means 1.
	Addresses int

	mu       sync.Mutex
	answered map[string]int
}

// Run floods the server until ctx ends. It ignores what refusals ask of it.
func (f *Flood) Run(ctx context.Context) error {
	if at, err := netip.ParseAddrPort(f.Address); err != nil || !at.Addr().IsLoopback() {
		return fmt.Errorf("a flood may go only to a loopback address, not to %q", f.Address)
	}
	var callers sync.WaitGroup
	for connection := range f.Connections {
		reads := connection%2 == 0
		transport := f.transport(connection, reads)
		defer transport.CloseIdleConnections()
		for _, call := range f.Calls {
			for range f.Callers {
				callers.Go(func() { f.repeat(ctx, transport, call, reads) })
			}
		}
	}
	for connection := range f.Framed {
		callers.Go(func() {
			f.redial(ctx, connection, frames.Protocol, func(c net.Conn) { f.sendFramed(c, connection%2 == 0) })
		})
	}
	for connection := range f.Noisy {
		callers.Go(func() {
			f.redial(ctx, connection, "h2", func(c net.Conn) { sendNoise(c, noises[connection%len(noises)]) })
		})
	}
	for connection := range f.Stuffed {
		callers.Go(func() { f.redial(ctx, connection, "h2", sendUnreadBodies) })
	}
	callers.Wait()
	return nil
}

// Answered returns how many answers have begun, refusals included, by path.
// Answers in frames all count under frames.Protocol.
func (f *Flood) Answered(path string) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.answered[path]
}

// dialer gives the connections of one address successive numbers, so that each address has those that read and those that do not.
func (f *Flood) dialer(connection int) *net.Dialer {
	from := slices.Clone(From.To4())
	from[3] += byte(connection / 2 % min(max(f.Addresses, 1), mostAddresses))
	return &net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}
}

// redial uses a connection, and dials again whenever that ends.
func (f *Flood) redial(ctx context.Context, connection int, protocol string, use func(net.Conn)) {
	dialer := tls.Dialer{NetDialer: f.dialer(connection), Config: f.Trust.Clone()}
	dialer.Config.NextProtos = []string{protocol}
	for ; ctx.Err() == nil; time.Sleep(redialPause) {
		conn, err := dialer.DialContext(ctx, "tcp", f.Address)
		if err != nil {
			continue
		}
		// Closing the socket itself does not wait for a write.
		socket := conn.(*tls.Conn).NetConn()
		stop := context.AfterFunc(ctx, func() { _ = socket.Close() })
		use(conn)
		stop()
		_ = socket.Close()
	}
}

func (f *Flood) transport(connection int, reads bool) *http.Transport {
	dialer, settings := f.dialer(connection), new(http.HTTP2Config)
	if !reads {
		settings.MaxReceiveBufferPerStream = 1
	}
	return &http.Transport{
		DialContext: dialer.DialContext, TLSClientConfig: f.Trust.Clone(), ForceAttemptHTTP2: true,
		HTTP2: settings, MaxConnsPerHost: 1,
	}
}

func (f *Flood) repeat(ctx context.Context, transport *http.Transport, call Call, reads bool) {
	var unread []io.Closer
	for ctx.Err() == nil {
		request, _ := http.NewRequestWithContext(ctx, call.Method, "https://"+f.Address+call.Path, bytes.NewReader(call.Body))
		request.Header.Set("Content-Type", call.ContentType)
		response, err := transport.RoundTrip(request)
		if err != nil {
			time.Sleep(redialPause)
			continue
		}
		f.count(call.Path)
		if reads {
			_, _ = io.Copy(io.Discard, response.Body)
			_ = response.Body.Close()
			continue
		}
		unread = append(unread, response.Body)
		if len(unread) > mostUnread {
			_ = unread[0].Close()
			unread = unread[1:]
		}
	}
}

func (f *Flood) count(path string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.answered == nil {
		f.answered = map[string]int{}
	}
	f.answered[path]++
}
