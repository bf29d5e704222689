// Package checkers has both ends of the link between a keeper and the stateless machines that run samples for it.
// Package checks decides which machine runs what. docs/checkers.md is the manual, and journal/checkers.md has the reasons.
package checkers

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"kestrelgrid.example/assay/internal/keeper/engines"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// Protocol is the link's name on the keeper's peer port.
const Protocol = "assay/1/checker"

const (
	// Each end sends something every pulse, and hangs up after silence. That only ends a link which is dead: no job waits for it.
	pulse   = time.Second
	silence = 10 * time.Second

	// These bound a message: before the keeper knows the sender, from a checker, and from a keeper, with every class's module.
	mostHelloBytes  = 1 << 10
	mostResultBytes = 1 << 20
	mostJobBytes    = (protocol.MaxClasses + 2) * puzzle.MaxModuleSize
)

// link is either end of a connection.
type link struct {
	// ctx ends when the connection does, and its cause says why.
	ctx    context.Context
	hangUp context.CancelCauseFunc
	conn   *tls.Conn
	in     *bufio.Reader

	// writing is a lock. A mutex would stop virtual time while its holder waits for the network.
	writing chan struct{}
	out     *bufio.Writer
}

func newLink(ctx context.Context, conn *tls.Conn) *link {
	l := &link{conn: conn, in: bufio.NewReader(patientConn{conn}), writing: make(chan struct{}, 1), out: bufio.NewWriter(conn)}
	l.ctx, l.hangUp = context.WithCancelCause(ctx)
	// TLS's own farewell would block if the other end is not reading.
	context.AfterFunc(l.ctx, func() { _ = conn.NetConn().Close() })
	return l
}

// patientConn fails a read only once nothing at all has come for the length of silence.
type patientConn struct{ *tls.Conn }

func (c patientConn) Read(p []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(silence)); err != nil {
		return 0, err
	}
	return c.Conn.Read(p)
}

// send hangs up if it fails.
func (l *link) send(message *pb.CheckerMessage) {
	l.writing <- struct{}{}
	defer func() { <-l.writing }()
	_, err := protodelim.MarshalTo(l.out, message)
	if err == nil {
		err = l.out.Flush()
	}
	if err != nil {
		l.hangUp(err)
	}
}

// receive hangs up and returns nil if it fails.
func (l *link) receive(mostBytes int64) *pb.CheckerMessage {
	message := new(pb.CheckerMessage)
	if err := (protodelim.UnmarshalOptions{MaxSize: mostBytes}).UnmarshalFrom(l.in, message); err != nil {
		l.hangUp(fmt.Errorf("the connection has ended: %w", err))
		return nil
	}
	return message
}

// sendPulses runs until the link ends. A pulse carries the missed units whenever there are more of them.
func (l *link) sendPulses(missed *engines.Missed) {
	for sent := 0; l.ctx.Err() == nil; {
		learnt, units, message := missed.OnLearnt.Wait(), missed.All(), new(pb.CheckerMessage)
		for _, unit := range units[sent:] {
			message.Missed = append(message.Missed, &pb.MissedUnit{Module: unit.Module[:], Job: unit.Job[:], Index: unit.Index})
		}
		sent = len(units)
		l.send(message)
		wake.Tick(l.ctx, pulse, learnt)
	}
}

func learnMissed(missed *engines.Missed, message *pb.CheckerMessage) {
	for _, told := range message.GetMissed() {
		unit := engines.Unit{Unit: puzzle.Unit{Index: told.GetIndex()}}
		copy(unit.Module[:], told.GetModule())
		copy(unit.Job[:], told.GetJob())
		missed.Learn(unit)
	}
}

// packOutputs returns the outputs of some samples in rising order, or nothing if there are no outputs.
func packOutputs(outputs *vote.Outputs, samples vote.Samples) (packed []byte) {
	if outputs == nil {
		return nil
	}
	for sample := range samples.Each() {
		packed = append(packed, outputs.At(sample)...)
	}
	return packed
}

// unpackOutputs is the inverse of packOutputs. It sets nothing, and returns false, unless it has every output.
func unpackOutputs(into *vote.Outputs, samples vote.Samples, packed []byte) bool {
	if len(packed) != samples.Len()*puzzle.ShortSize {
		return false
	}
	for sample := range samples.Each() {
		into.Set(sample, packed)
		packed = packed[puzzle.ShortSize:]
	}
	return true
}
