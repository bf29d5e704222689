package socket

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func connected(t *testing.T) (near, far net.Conn) {
	t.Helper()
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	near, dialErr := net.Dial("tcp", port.Addr().String())
	far, acceptErr := Listener(port).Accept()
	if err := errors.Join(dialErr, acceptErr); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return Quiet(near), far
}

func TestAWriteLargerThanTheSocketArrivesWholeAndThenTheEnd(t *testing.T) {
	near, far := connected(t)
	sent := make([]byte, 16<<20)
	rand.Read(sent)
	go func() {
		defer near.Close()
		if n, err := near.Write(sent); n != len(sent) || err != nil {
			t.Errorf("wrote %d bytes: %v", n, err)
		}
	}()
	if got, err := io.ReadAll(far); !bytes.Equal(got, sent) || err != nil {
		t.Errorf("read %d bytes of %d: %v", len(got), len(sent), err)
	}
}

func TestFailuresAreThoseOfPackageNet(t *testing.T) {
	for name, c := range map[string]struct {
		cause func(near, far net.Conn) error
		want  error
	}{
		"a deadline": {func(near, _ net.Conn) error { return near.SetDeadline(time.Now()) }, os.ErrDeadlineExceeded},
		"a close":    {func(near, _ net.Conn) error { return near.Close() }, net.ErrClosed},
		"a reset": {func(_, far net.Conn) error {
			return errors.Join(far.(interface{ SetLinger(int) error }).SetLinger(0), far.Close())
		}, syscall.ECONNRESET},
	} {
		near, far := connected(t)
		failed := make(chan error)
		go func() {
			_, err := near.Read(make([]byte, 1))
			failed <- err
		}()
		if err := c.cause(near, far); err != nil {
			t.Fatal(err)
		}
		err := <-failed
		if op, _ := errors.AsType[*net.OpError](err); !errors.Is(err, c.want) || op == nil || op.Op != "read" {
			t.Errorf("%s ended a read with %v", name, err)
		}
		if n, err := near.Write([]byte{1}); n != 0 || err == nil {
			t.Errorf("after %s, a write of %d bytes gave %v", name, n, err)
		}
	}
}
