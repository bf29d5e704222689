package peer

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"time"

	"kestrelgrid.example/assay/internal/consensus/pki"
)

// introductionProtocol carries one message from a keeper that the receiver may never have heard of.
const (
	introductionProtocol = "assay/1/introduction"
	maxIntroductionBytes = 128 << 10
)

// Introduction is a message from anyone who can reach the port.
type Introduction struct {
	Message []byte
	state   tls.ConnectionState
}

// CheckSender fails unless it came from a keeper for which keyOf has a key.
func (i Introduction) CheckSender(keyOf func(id uint64) ed25519.PublicKey) error {
	return pki.KeeperVerifier(keyOf)(i.state)
}

// Introduce gives a message to a member, which need not admit this keeper, and waits until that has dealt with it.
func (t *Transport) Introduce(ctx context.Context, to uint64, message []byte) error {
	m := t.member(to)
	if m == nil {
		return fmt.Errorf("%s is not a peer of this keeper", pki.KeeperName(to))
	}
	conn, err := t.dial(ctx, m, introductionProtocol)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { abort(conn) })
	out := bufio.NewWriter(conn)
	if err := writeFrame(out, message); err != nil {
		return err
	}
	if err := out.Flush(); err != nil {
		return err
	}
	return awaitPulse(conn)
}

func (t *Transport) takeIntroduction(conn *tls.Conn) {
	if conn.SetDeadline(time.Now().Add(dialTimeout)) != nil {
		return
	}
	if message, err := readFrame(conn, maxIntroductionBytes); err == nil {
		t.introduced(Introduction{message, conn.ConnectionState()})
		_, _ = conn.Write([]byte{0}) // without it the sender tries again
	}
}

// introduced passes on one introduction at a time, so that strangers get at most one core, and none after Close.
func (t *Transport) introduced(i Introduction) {
	t.introducing.Lock()
	defer t.introducing.Unlock()
	t.mu.RLock()
	closed := t.closed
	t.mu.RUnlock()
	if !closed {
		t.config.Introduced(i)
	}
}
