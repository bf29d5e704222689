// Package meddle makes a relay faulty. It stands between the relay and its clients with the relay's own
// keys, and changes the frames that pass, for as long as the relay's stall folder has a file that says so.
package meddle

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"io"
	"net"
	"path"
	"strings"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/lab/testnet/proxy"
	"kestrelgrid.example/assay/internal/lab/testnet/stall"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/wire/frames"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// The ways to meddle.
const (
	// DropPosts swallows posts and notes. All else is served, and notes are answered as usual.
	DropPosts stall.Part = "posts"
	// HoldNews keeps the messages of streams back.
	HoldNews stall.Part = "news"
	// ForgeNews sends bulletins whose seal is later than the keepers said.
	ForgeNews stall.Part = "forge"
)

const (
	forgedDelayMs = 5000
	// heldParts is more messages than a connection is sent while a fault lasts.
	heldParts = 1024
)

// Listener returns the one that a relay must serve in place of outer. With an empty dir that is outer itself.
func Listener(ctx context.Context, dir string, folder keys.Folder, outer net.Listener) (net.Listener, error) {
	if dir == "" {
		return outer, nil
	}
	identity, err := folder.Relay()
	if err != nil {
		return nil, err
	}
	config := identity.APIConfig()
	config.NextProtos = append([]string{frames.Protocol}, config.NextProtos...)
	return &listener{Listener: outer, life: ctx, dir: dir, config: config}, nil
}

type listener struct {
	net.Listener
	life   context.Context
	dir    string
	config *tls.Config
}

// inner is the relay's end of a connection.
type inner struct {
	net.Conn
	remote net.Addr
}

func (c inner) RemoteAddr() net.Addr { return c.remote }

func (l *listener) Accept() (net.Conn, error) {
	outer, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	near, far := net.Pipe()
	// A link buffers what a pipe does not.
	toRelay := new(proxy.Link).Dial(l.life, func() (net.Conn, error) { return near, nil })
	go l.carry(tls.Server(outer, l.config), toRelay)
	return inner{far, outer.RemoteAddr()}, nil
}

// carry joins a client to the relay, until either ends.
func (l *listener) carry(client *tls.Conn, toRelay net.Conn) {
	ctx, end := context.WithCancel(l.life)
	defer end()
	context.AfterFunc(ctx, func() { _, _ = client.NetConn().Close(), toRelay.Close() })
	if client.Handshake() != nil {
		return
	}
	config := &tls.Config{InsecureSkipVerify: true} //nolint:gosec // the other end is in this process
	protocol := client.ConnectionState().NegotiatedProtocol
	if protocol != "" {
		config.NextProtos = []string{protocol}
	}
	c := &connection{dir: l.dir, client: client, relay: tls.Client(toRelay, config), parts: make(chan *frames.Buffer, heldParts)}
	up, down := func() { _, _ = io.Copy(c.relay, client) }, func() { _, _ = io.Copy(client, c.relay) }
	if protocol == frames.Protocol {
		up, down = c.passCalls, c.passAnswers
		go c.passParts(ctx)
	}
	go func() {
		defer end()
		up()
	}()
	down()
}

// connection is one client's. A write that fails is ignored, since the next read does too.
type connection struct {
	dir           string
	client, relay net.Conn
	parts         chan *frames.Buffer
}

func eachFrame(from net.Conn, take func(frames.Header, []byte)) {
	reader := &frames.Reader{From: from}
	for {
		h, err := reader.Next()
		if err != nil {
			return
		}
		body, err := reader.Body(h)
		if err != nil {
			return
		}
		take(h, body.Bytes)
	}
}

func (c *connection) passCalls() {
	eachFrame(c.client, func(h frames.Header, body []byte) {
		switch {
		case !isPost(h.Path, body) || !stall.Stalled(c.dir, DropPosts):
			_, _ = c.relay.Write(frames.Wrap(h.Kind, h.Call, h.Path, body).Bytes)
		case h.Path == api.NodeServicePostNoteProcedure && h.Call != frames.Unanswered:
			_, _ = c.client.Write(frames.Signal(frames.Answer, h.Call).Bytes)
		}
	})
}

func isPost(procedure string, body []byte) bool {
	asked := new(pb.AskRequest)
	if procedure == api.RelayServiceAskProcedure && proto.Unmarshal(body, asked) == nil {
		procedure = asked.GetQuestion().GetProcedure()
	}
	return strings.HasPrefix(path.Base(procedure), "Post")
}

func (c *connection) passAnswers() {
	eachFrame(c.relay, func(h frames.Header, body []byte) {
		if h.Kind != frames.Part {
			_, _ = c.client.Write(frames.Wrap(h.Kind, h.Call, "", body).Bytes)
			return
		}
		if stall.Stalled(c.dir, ForgeNews) {
			body = forge(body)
		}
		select {
		case c.parts <- frames.Wrap(h.Kind, h.Call, "", body):
		default:
		}
	})
}

func (c *connection) passParts(ctx context.Context) {
	awaitRelease := stall.Waiter(ctx, c.dir, HoldNews)
	for {
		select {
		case part := <-c.parts:
			awaitRelease()
			_, _ = c.client.Write(part.Bytes)
		case <-ctx.Done():
			return
		}
	}
}

// forge returns a stream's message with false news, which only its signatures give away.
func forge(body []byte) []byte {
	message, news := new(pb.StreamBulletinsResponse), &pb.News{Epoch: new(pb.Epoch)}
	if proto.Unmarshal(body, message) != nil || (proto.UnmarshalOptions{Merge: true}).Unmarshal(message.GetNews(), news) != nil || message.GetBulletin() == nil {
		return body
	}
	news.Epoch.SealAt += forgedDelayMs
	news.Epoch.Revision++
	message.News, _ = proto.Marshal(news) // it was decoded, so it can be encoded
	hash := sha256.Sum256(message.GetNews())
	message.Bulletin.NewsHash = hash[:]
	message.Bulletin.Index++
	forged, _ := proto.Marshal(message)
	return forged
}
