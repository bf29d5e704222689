package peer

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/consensus/pki/pkitest"
)

// patience bounds a wait for something that must happen.
const patience = 30 * time.Second

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func identity(ca *pki.Authority, id uint64) *pki.Identity {
	return pkitest.Identity(ca, id, pkitest.SigningKey(id))
}

type delivery struct {
	from    uint64
	message []byte
}

type keeper struct {
	*Transport
	address string
	inbox   chan delivery
	stop    func()
}

// start runs a keeper whose messages go to its inbox, or to deliver if given.
func start(t testing.TB, ca *pki.Authority, id uint64, deliver func(uint64, []byte)) *keeper {
	return startOn(t, must(net.Listen("tcp", "127.0.0.1:0")), ca, id, deliver)
}

func startOn(t testing.TB, listener net.Listener, ca *pki.Authority, id uint64, deliver func(uint64, []byte)) *keeper {
	ctx, cancel := context.WithCancel(t.Context())
	k := &keeper{address: listener.Addr().String(), inbox: make(chan delivery, 4096)}
	if deliver == nil {
		deliver = func(from uint64, message []byte) { k.inbox <- delivery{from, message} }
	}
	k.Transport = New(Config{Identity: identity(ca, id), KeyOf: pkitest.KeyOf, Deliver: deliver, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, "%d serves %s", id, r.URL.Path)
	})})
	served := make(chan error)
	go func() { served <- k.Serve(ctx, listener) }()
	k.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(k.stop)
	return k
}

// pair starts keepers 1 and 2, with 1's lanes to 2 connected or connecting.
func pair(t testing.TB, deliver func(uint64, []byte)) (ca *pki.Authority, one, two *keeper) {
	ca = must(pki.NewAuthority("test"))
	one, two = start(t, ca, 1, nil), start(t, ca, 2, deliver)
	members := map[uint64]string{1: one.address, 2: two.address}
	two.SetMembers(members)
	one.SetMembers(members)
	return ca, one, two
}

func await[T any](t testing.TB, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(patience):
		t.Fatal("timed out")
		panic("unreachable")
	}
}

// resendUntilHeard sends as Raft does, again and again.
func resendUntilHeard(t *testing.T, from, to *keeper, text string) {
	t.Helper()
	deadline := time.After(patience)
	for {
		from.Send(to.config.Identity.ID(), []byte(text), true)
		select {
		case d := <-to.inbox:
			if string(d.message) == text {
				return
			}
		case <-time.After(10 * time.Millisecond):
		case <-deadline:
			t.Fatalf("%q never arrived", text)
		}
	}
}

func get(client *http.Client, url string) (string, error) {
	response, err := client.Get(url)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("%s: %s", response.Status, body)
	}
	return string(body), err
}

func TestMessagesArriveWholeInOrderWithTheirSender(t *testing.T) {
	_, one, two := pair(t, nil)
	message := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, i*i) }
	for i := range 400 {
		if !one.Send(2, message(i), false) {
			t.Fatalf("message %d was dropped", i)
		}
	}
	for i := range 400 {
		if d := await(t, two.inbox); d.from != 1 || !bytes.Equal(d.message, message(i)) {
			t.Fatalf("message %d: got %d bytes from %d", i, len(d.message), d.from)
		}
	}
	resendUntilHeard(t, two, one, "reply")
}

func TestUrgentMessagesPassAStuckAndFullBulkLane(t *testing.T) {
	heard := make(chan []byte, 1)
	_, one, _ := pair(t, func(_ uint64, message []byte) {
		if len(message) > 100 {
			<-t.Context().Done()
			return
		}
		heard <- message
	})
	bulk, queued := make([]byte, 1<<20), 0
	for one.Send(2, bulk, false) {
		if queued += len(bulk); queued > 2*bulkLane.queuedBytes {
			t.Fatal("the queue has no bound")
		}
	}
	if queued < bulkLane.queuedBytes {
		t.Fatalf("the queue refused after %d bytes", queued)
	}
	one.Send(2, []byte("heartbeat"), true)
	if got := await(t, heard); string(got) != "heartbeat" {
		t.Fatalf("got %q", got)
	}
}

func TestSendRefusesStrangersAndOversizedMessages(t *testing.T) {
	_, one, _ := pair(t, nil)
	if one.Send(3, nil, true) || one.Send(1, nil, true) || one.Send(2, make([]byte, MaxUrgentBytes+1), true) {
		t.Fatal("a message that cannot be delivered was queued")
	}
}

func TestOnlyMembersWithTheirOwnKeyCanJoin(t *testing.T) {
	ca, _, two := pair(t, nil)
	join := func(protocol string, certificates []tls.Certificate) error {
		config := identity(ca, 1).PeerClientConfig(2, pkitest.KeyOf(2))
		config.NextProtos = []string{protocol}
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &append(certificates, tls.Certificate{})[0], nil
		}
		conn := must(tls.Dial("tcp", two.address, config))
		defer conn.Close()
		_, _ = conn.Write([]byte("GET / HTTP/1.0\r\n\r\n"))
		_, err := conn.Read(make([]byte, 1))
		return err
	}
	outsiders := map[string][]tls.Certificate{
		"no certificate": nil,
		"another key":    pkitest.Identity(ca, 1, pkitest.SigningKey(3)).APIConfig().Certificates,
		"not a member":   identity(ca, 3).APIConfig().Certificates,
	}
	for name, certificates := range outsiders {
		for _, protocol := range []string{urgentLane.protocol, bulkLane.protocol, httpProtocol} {
			var alert *net.OpError
			if err := join(protocol, certificates); !errors.As(err, &alert) || alert.Op != "remote error" {
				t.Errorf("%s on %s: got %v, want a TLS alert", name, protocol, err)
			}
		}
	}
	if err := join(httpProtocol, identity(ca, 1).APIConfig().Certificates); err != nil {
		t.Errorf("a member was refused: %v", err)
	}
}

func TestClientReachesOnlyTheKeeperThatItNames(t *testing.T) {
	_, one, two := pair(t, nil)
	if body, err := get(one.Client(), URL(2, "/file")); body != "2 serves /file" {
		t.Fatalf("got %q, %v", body, err)
	}
	one.SetMembers(map[uint64]string{3: two.address})
	for _, url := range []string{URL(3, "/"), URL(4, "/"), "https://" + two.address, "http://" + two.address} {
		if body, err := get(one.Client(), url); err == nil {
			t.Errorf("%s answered %q", url, body)
		}
	}
}

func TestRemovedMemberIsCutOffUntilAddedAgain(t *testing.T) {
	ca, one, two := pair(t, nil)
	must(get(one.Client(), URL(2, "/")))
	config := identity(ca, 5).PeerClientConfig(2, pkitest.KeyOf(2))
	config.NextProtos = []string{urgentLane.protocol}
	two.SetMembers(map[uint64]string{1: one.address, 5: one.address})
	conn := must(tls.Dial("tcp", two.address, config))
	defer conn.Close()
	must(conn.Read(make([]byte, 1)))

	two.SetMembers(nil)
	if _, err := get(one.Client(), URL(2, "/")); err == nil {
		t.Error("a removed keeper was served on its old connection")
	}
	closed := make(chan struct{})
	go func() { _, _ = io.Copy(io.Discard, conn); close(closed) }()
	await(t, closed)

	two.SetMembers(map[uint64]string{1: one.address})
	resendUntilHeard(t, one, two, "back")
}

// relay forwards connections to an address that can change. cut silences those
// that exist without closing them, as a partition does.
type relay struct {
	mu     sync.Mutex
	target string
	era    int
}

func (r *relay) cut(target string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.target, r.era = target, r.era+1
}

func (r *relay) now() (string, int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.target, r.era
}

func (r *relay) serve(ctx context.Context, listener net.Listener) {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		front, err := listener.Accept()
		if err != nil {
			return
		}
		context.AfterFunc(ctx, func() { _ = front.Close() })
		target, era := r.now()
		if back, err := net.Dial("tcp", target); err == nil {
			context.AfterFunc(ctx, func() { _ = back.Close() })
			go r.pipe(front, back, era)
			go r.pipe(back, front, era)
		}
	}
}

func (r *relay) pipe(from, to net.Conn, era int) {
	for buffer := make([]byte, 4096); ; {
		n, err := from.Read(buffer)
		if _, now := r.now(); err != nil || now != era {
			return
		}
		_, _ = to.Write(buffer[:n])
	}
}

func TestLaneRecoversFromSilenceAndFromARestart(t *testing.T) {
	ca, one, two := pair(t, nil)
	r, listener := &relay{target: two.address}, must(net.Listen("tcp", "127.0.0.1:0"))
	go r.serve(t.Context(), listener)
	one.SetMembers(map[uint64]string{2: listener.Addr().String()})
	resendUntilHeard(t, one, two, "before")
	r.cut(two.address)
	resendUntilHeard(t, one, two, "after the partition")

	two.stop()
	two = start(t, ca, 2, nil)
	two.SetMembers(map[uint64]string{1: one.address})
	r.cut(two.address)
	resendUntilHeard(t, one, two, "after the restart")
}

func TestAKeeperThatHangsUpWithoutEndFloodsNoLog(t *testing.T) {
	ca := must(pki.NewAuthority("test"))
	var log strings.Builder
	one := New(Config{Identity: identity(ca, 1), KeyOf: pkitest.KeyOf, Logger: slog.New(slog.NewTextHandler(&log, nil))})
	two := start(t, ca, 2, nil)
	two.SetMembers(map[uint64]string{1: two.address})
	one.SetMembers(map[uint64]string{2: two.address})
	for range loggedChanges {
		resendUntilHeard(t, &keeper{Transport: one}, two, "again")
		inbound, _ := two.member(1).inbound.Load(urgentLane)
		inbound.(*reception).cancel()
		<-inbound.(*reception).done
		for len(two.inbox) > 0 {
			<-two.inbox
		}
	}
	one.Close()
	const slack = 5 // one line a minute, if the test is starved
	if lines := strings.Count(log.String(), urgentLane.protocol); lines == 0 || lines > loggedChanges+slack {
		t.Errorf("it logged %d lines of one lane", lines)
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(append(binary.BigEndian.AppendUint32(nil, 2), "hi"...))
	f.Add([]byte{255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, raw []byte) {
		message, err := readFrame(bytes.NewReader(raw), 1000)
		if err != nil {
			return
		}
		var again bytes.Buffer
		out := bufio.NewWriter(&again)
		if writeFrame(out, message) != nil || out.Flush() != nil || len(message) > 1000 || !bytes.HasPrefix(raw, again.Bytes()) {
			t.Fatalf("%x decoded to %x", raw, message)
		}
	})
}

func BenchmarkBulkLane(b *testing.B) {
	for _, size := range []int{16 << 10, 1 << 20} {
		b.Run(fmt.Sprint(size, "B"), func(b *testing.B) {
			window := make(chan struct{}, 64)
			_, one, _ := pair(b, func(uint64, []byte) { <-window })
			message := make([]byte, size)
			b.SetBytes(int64(size))
			for b.Loop() {
				window <- struct{}{}
				if !one.Send(2, message, false) {
					b.Fatal("dropped")
				}
			}
		})
	}
}
