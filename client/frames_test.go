package client

import (
	"context"
	"crypto/tls"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/frames"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// onlyConnect ends the name of a test whose mocks do not speak frames.
const onlyConnect = "connect"

var mockProtocols = []string{"frames", onlyConnect}

// speakFrames has a mock take its unary calls in frames too.
func (m *mock) speakFrames(t testing.TB) {
	m.framed = true
	methods := frames.Methods{}
	methods.Add(api.NodeServiceName, m)
	methods.Add(api.RecordServiceName, m)
	methods.Add(api.ProofServiceName, m)
	methods.Add(api.RelayServiceName, m)
	methods.Add(api.BulletinServiceName, m)
	m.server.TLSConfig.NextProtos = framesOrHTTP
	m.server.Protocols = new(http.Protocols)
	m.server.Protocols.SetHTTP2(true)
	m.server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		frames.Protocol: func(_ *http.Server, conn *tls.Conn, _ http.Handler) { m.serveFrames(t, conn, methods) },
	}
}

func (m *mock) speaksFrames() bool { return m.framed }

func (m *mock) serveFrames(t testing.TB, conn *tls.Conn, methods frames.Methods) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var open atomic.Int32
	for r := (&frames.Reader{From: conn}); ; {
		h, err := r.Next()
		if err != nil {
			return
		}
		body, err := r.Body(h)
		switch {
		case err != nil:
			return
		case h.Kind == frames.Ping:
			go func() {
				if open.Load() > 0 { // otherwise it only keeps the connection open
					m.probes.Add(1)
				}
				m.stall(t)
				_, _ = conn.Write(frames.Signal(frames.Alive, 0).Bytes)
			}()
		case h.Kind == frames.Call:
			open.Add(1)
			go func() {
				defer open.Add(-1)
				m.stall(t)
				_, _ = conn.Write(m.answerFrame(ctx, conn, methods[h.Path], h, body))
			}()
		}
	}
}

func (m *mock) answerFrame(ctx context.Context, conn *tls.Conn, method frames.Method, h frames.Header, body *frames.Buffer) []byte {
	var response proto.Message
	var err error
	if h.Path == api.BulletinServiceStreamBulletinsProcedure {
		request := new(pb.StreamBulletinsRequest)
		_ = proto.Unmarshal(body.Bytes, request)
		err = m.streamBulletins(ctx, request, func(part *pb.StreamBulletinsResponse) error {
			frame, _ := frames.Encode(frames.Part, h.Call, "", part)
			_, err := conn.Write(frame.Bytes)
			return err
		})
	} else {
		request := method.NewRequest()
		_ = proto.Unmarshal(body.Bytes, request)
		response, err = method.Call(ctx, request)
	}
	kind := frames.Answer
	if err != nil {
		kind, response = frames.Refusal, refusalOf(err)
	}
	frame, _ := frames.Encode(kind, h.Call, "", response)
	return frame.Bytes
}

func TestOnlyAStreamNeedsASecondConnectionAndIdleOnesClose(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 1)
		c, _ := newClient(t, network, mocks, Options{})
		must[*pb.GetStatusResponse](t)(c.GetStatus(t.Context(), new(pb.GetStatusRequest)))
		framed := must[*frames.Client](t)(c.route.current().open(t.Context())) != nil
		if speaks := mocks[0].speaksFrames(); framed != speaks {
			t.Errorf("the keeper speaks frames: %v; the client does: %v", speaks, framed)
		}
		for range 2 {
			must[int](t)(countExport(t, c))
			must[*pb.WatchResponse](t)(c.Watch(t.Context(), new(pb.WatchRequest)))
		}
		if made := mocks[0].connections.Load(); (made == 2) != framed || made > 2 {
			t.Errorf("it made %d connections", made)
		}
		time.Sleep(idleLimit + pingAfter + time.Second)
		if live := mocks[0].live.Load(); live != 0 {
			t.Errorf("%d idle connections are still open", live)
		}
	})
}
