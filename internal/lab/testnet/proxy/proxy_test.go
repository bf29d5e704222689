package proxy

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func listen(t *testing.T) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// connect returns the two ends of a connection over the link.
func connect(t *testing.T, link *Link) (near, far net.Conn) {
	t.Helper()
	front, back := listen(t), listen(t)
	go func() { _ = link.Serve(t.Context(), front, back.Addr().String()) }()
	near, err := net.Dial("tcp", front.Addr().String())
	if err == nil {
		far, err = back.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

func send(conn net.Conn, data []byte) {
	_, _ = conn.Write(data) // the reader notices what is missing
	conn.Close()
}

func TestLossyLinkDeliversEverythingInOrder(t *testing.T) {
	var link Link
	near, far := connect(t, &link)
	link.Impose(Condition{Delay: time.Millisecond, Loss: 0.05})
	data := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	go send(near, data)
	if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, data) {
		t.Errorf("got %d bytes, %v", len(got), err)
	}
}

func TestDelaysAddUp(t *testing.T) {
	var link Link
	near, far := connect(t, &link)
	link.Impose(Condition{Delay: 30 * time.Millisecond})
	link.Impose(Condition{Delay: 30 * time.Millisecond})
	sent := time.Now()
	send(far, []byte("x"))
	if _, err := near.Read(make([]byte, 1)); err != nil || time.Since(sent) < 60*time.Millisecond {
		t.Errorf("it took %s: %v", time.Since(sent), err)
	}
}

func TestLossStallsItsShareOfChunks(t *testing.T) {
	var link Link
	link.Impose(Condition{Loss: 0.25})
	stalled := 0
	for range 10_000 {
		if link.transit() >= Retransmission {
			stalled++
		}
	}
	// Over ten standard deviations each way.
	if stalled < 2000 || stalled > 3000 {
		t.Errorf("%d of 10,000 stalled", stalled)
	}
}

func TestCutHoldsDataAndCloseUntilEveryCutIsLifted(t *testing.T) {
	var link Link
	near, far := connect(t, &link)
	first, second := link.Impose(Condition{Cut: true}), link.Impose(Condition{Cut: true})
	send(near, []byte("held"))
	first()
	_ = far.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if n, err := far.Read(make([]byte, 4)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a cut link gave %d bytes and %v", n, err)
	}
	second()
	_ = far.SetReadDeadline(time.Time{})
	if got, err := io.ReadAll(far); err != nil || string(got) != "held" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestDroppedDataArrivesWithTheFirstRetransmissionAfterTheDrop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var link Link
		sent := time.Now()
		time.AfterFunc(30*time.Second, link.Impose(Condition{Drop: true}))
		link.await(t.Context(), sent, Retransmission)
		if took, want := time.Since(sent), 255*Retransmission; took != want {
			t.Errorf("it took %s, want %s", took, want)
		}
	})
}
