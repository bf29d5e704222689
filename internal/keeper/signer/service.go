package signer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"time"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// feedGap is the time between two messages of a feed, unless its follower waits for a bulletin.
const feedGap = 250 * time.Millisecond

// Service is the SignerService for one kind of caller.
type Service struct {
	signer *Signer
	admit  func(ctx context.Context, token []byte) error
}

// ForKeepers serves the other keepers.
func (s *Signer) ForKeepers() Service {
	return Service{signer: s, admit: func(context.Context, []byte) error { return nil }}
}

// ForRelays serves the callers that admit does not refuse.
func (s *Signer) ForRelays(admit func(ctx context.Context, token []byte) error) Service {
	return Service{signer: s, admit: admit}
}

// FollowSigner sends bulletins until its caller leaves, or is no longer admitted.
func (s Service) FollowSigner(ctx context.Context, r *pb.FollowSignerRequest, feed *connect.ServerStream[pb.FollowSignerResponse]) error {
	var sentIndex uint64
	var sentNews []byte
	for ctx.Err() == nil {
		if err := s.admit(ctx, r.GetToken()); err != nil {
			return err
		}
		signed, awaited := s.signer.onSigned.Wait(), s.signer.awaitedBy(r.GetKeeper()).Wait()
		message := s.signer.after(sentIndex)
		if message == nil {
			wake.Sleep(ctx, time.Hour, signed)
			continue
		}
		sentIndex = message.GetBulletins()[len(message.GetBulletins())-1].GetIndex()
		if bytes.Equal(message.GetNews(), sentNews) {
			message.News = nil
		} else {
			sentNews = message.GetNews()
		}
		if err := feed.Send(message); err != nil {
			return err
		}
		wake.Sleep(ctx, feedGap, awaited)
	}
	return ctx.Err()
}

// after returns the recent bulletins after an index, or nil if there are none. After 0 it returns only the last few.
func (s *Signer) after(index uint64) *pb.FollowSignerResponse {
	const overlap = 64 // so that a slower keeper's newest is among them
	s.mu.Lock()
	defer s.mu.Unlock()
	first := len(s.recent)
	for first > 0 && s.recent[first-1].bulletin.GetIndex() > index && (index > 0 || len(s.recent)-first < overlap) {
		first--
	}
	if first == len(s.recent) {
		return nil
	}
	message := &pb.FollowSignerResponse{News: s.news}
	for _, e := range s.recent[first:] {
		message.Bulletins = append(message.Bulletins, e.bulletin)
	}
	return message
}

// SignClock is refused while the keeper is cut off or behind, as its reading would then prove nothing.
func (s Service) SignClock(ctx context.Context, r *pb.SignClockRequest) (*pb.SignClockResponse, error) {
	if err := s.admit(ctx, r.GetToken()); err != nil {
		return nil, err
	}
	if len(r.GetRoot()) != sha256.Size {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "a root has %d bytes, not %d", sha256.Size, len(r.GetRoot()))
	}
	own := s.signer
	view, err := own.ViewInService()
	if err != nil {
		return nil, err
	}
	reading := &pb.ClockReading{Keeper: own.ID, Now: own.Now(), Revision: view.Summary().GetRevision(), Generation: view.Roster().GetGeneration()}
	reading.Signature = own.Key.Sign(protocol.ClockHash(own.Key.Network, r.GetRoot(), reading))
	return &pb.SignClockResponse{Reading: reading}, nil
}
