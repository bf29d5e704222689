package uplink

import (
	"bytes"
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/court"
	"kestrelgrid.example/assay/internal/support/canon"
	"kestrelgrid.example/assay/internal/wire/envelope"
	"kestrelgrid.example/assay/internal/wire/marks"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// feedGap is the least time between two messages of a feed, unless the epoch's revision rises.
	feedGap = 25 * time.Millisecond
	// A message has this many rows or claims.
	itemsPerMessage = 16384
	// Marks are kept for this many times as long as they took to make, which bounds their share of a core.
	marksRest = 30
)

// feed is what one relay has been sent.
type feed struct {
	*Service
	roster           *pb.Roster
	relaysGeneration uint64
	tableID, sealID  []byte
	rows, claims     uint32
	// marks is nil until all claims have been sent.
	marks marks.Marks
}

func (s *Service) Follow(ctx context.Context, r *pb.FollowRequest, stream *connect.ServerStream[pb.FollowResponse]) error {
	if err := s.adopt(ctx, r.GetRelays()); err != nil {
		return err
	}
	f := &feed{Service: s, tableID: r.GetTableId(), rows: r.GetRows(), sealID: r.GetSealId(), claims: r.GetClaims()}
	for {
		revised, applied := s.Latest.OnRevision.Wait(), s.Latest.OnEntry.Wait()
		if err := s.recognize(ctx, r.GetToken()); err != nil {
			return err
		}
		message, err := f.next()
		if err != nil {
			return err
		}
		if err := stream.Send(message); err != nil {
			return err
		}
		if len(message.GetTableKeys())+len(message.GetScores()) > 0 {
			continue
		}
		if _, err := s.Health.Await(ctx, revised, time.After(feedGap)); err != nil {
			return err
		}
		if _, err := s.Health.Await(ctx, applied, time.After(envelope.FeedBeat-feedGap)); err != nil {
			return err
		}
	}
}

func (f *feed) next() (*pb.FollowResponse, error) {
	view, err := f.Health.ViewInService()
	if err != nil {
		return nil, err
	}
	message := &pb.FollowResponse{Epoch: view.Summary(), Facts: f.Latest.State().Facts, Relays: f.RelaysAfter(f.relaysGeneration)}
	f.relaysGeneration = max(f.relaysGeneration, message.GetRelays().GetGeneration())
	if roster := f.Polls.Followed(); roster != f.roster {
		message.Roster, f.roster = roster, roster
	}
	seal := message.GetEpoch().GetSeal()
	if !bytes.Equal(seal.GetId(), f.sealID) {
		f.sealID, f.claims, f.marks = seal.GetId(), 0, nil
	}
	// The facts so far end in the payouts that made the table.
	message.TableId = canon.New("table-id").Uint(view.Number()).Bytes(view.Before().GetFactsHash()).Sum()
	if !bytes.Equal(message.GetTableId(), f.tableID) {
		f.tableID, f.rows = message.GetTableId(), 0
	}
	switch {
	case int(f.rows) < view.Table().Len():
		f.addRows(view.Table(), message)
	case f.claims < protocol.SealedClaims(seal):
		f.addClaims(view, message)
	case seal != nil:
		err = f.addMarks(view, message)
	}
	return message, err
}

func (f *feed) addRows(table *committee.Table, message *pb.FollowResponse) {
	count := min(table.Len()-int(f.rows), itemsPerMessage)
	message.TableKeys = make([]byte, 0, count*len(protocol.Key{}))
	for i := range count {
		row := table.Row(int(f.rows) + i)
		message.TableKeys, message.TableWeights = append(message.TableKeys, row.ID...), append(message.TableWeights, row.Weight)
	}
	f.rows += uint32(count)
}

func (f *feed) addClaims(view *ledger.View, message *pb.FollowResponse) {
	count, table := min(protocol.SealedClaims(message.GetEpoch().GetSeal())-f.claims, itemsPerMessage), view.Table()
	message.Steps, message.Scores = make([]int32, count), make([]uint64, count)
	last := -1
	for i := range count {
		brief := view.Brief(f.claims+i, protocol.FirstRound)
		message.Scores[i] = brief.Score
		// Claims are mostly in the table's order, so the next row saves a search.
		row, found := last+1, true
		if row == table.Len() || !bytes.Equal(table.Row(row).ID, brief.Host[:]) {
			row, found = table.Find(brief.Host[:])
		}
		if !found {
			message.OtherKeys = append(message.OtherKeys, brief.Host[:]...)
			continue
		}
		message.Steps[i], last = int32(row-last), row
	}
	f.claims += count
}

func (f *feed) addMarks(view *ledger.View, message *pb.FollowResponse) error {
	now, err := f.Service.marks.of(view)
	if err != nil {
		return err
	}
	if f.marks == nil {
		f.marks = marks.New(protocol.SealedClaims(message.GetEpoch().GetSeal()))
	}
	message.Marks, f.marks = now.Since(f.marks), now
	return nil
}

// marksCache shares among all feeds the marks, which take a pass over all claims.
type marksCache struct {
	mu         sync.Mutex
	sealID     []byte
	index      uint64
	freshUntil time.Time
	marks      marks.Marks
}

// of returns the marks of a sealed epoch as of a view, or a little earlier.
func (c *marksCache) of(view *ledger.View) (marks.Marks, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	seal, start := view.Summary().GetSeal(), time.Now()
	if bytes.Equal(c.sealID, seal.GetId()) && (c.index >= view.Index() || start.Before(c.freshUntil)) {
		return c.marks, nil
	}
	progress, err := view.Progress()
	if err != nil {
		return nil, err
	}
	made := marks.New(protocol.SealedClaims(seal))
	copy(made.Of(marks.Opened), progress.GetOpened())
	copy(made.Of(marks.Decided), progress.GetDecided())
	copy(made.Of(marks.Called), progress.GetCalled())
	briefed, waiting := made.Of(marks.Briefed), made.Of(marks.Waiting)
	for claim := range protocol.SealedClaims(seal) {
		switch view.Need(claim, protocol.FirstRound) {
		case court.NeedEarlyVotes, court.NeedVotes:
			briefed.Add(claim)
		case court.NeedWait:
			waiting.Add(claim)
		}
	}
	c.sealID, c.index, c.marks = seal.GetId(), view.Index(), made
	c.freshUntil = time.Now().Add(marksRest * time.Since(start))
	return made, nil
}
