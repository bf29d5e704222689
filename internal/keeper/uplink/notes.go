package uplink

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/support/bounded"
	"kestrelgrid.example/assay/internal/support/listen"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// NotesPath is where a keeper takes the notes that hosts have sent to another. The body is PassNotesRequests, each after its length.
const NotesPath = "/notes/1"

const (
	// One request to each other keeper carries all the notes of a notesSpan, so that only the first can wait for a handshake.
	// The last span ends at seal_at. A keeper takes notes from hosts in that, and in the last part in notesParts of the work phase.
	notesSpan, notesParts = 10 * time.Second, 4
	// waitingBatches is how many batches wait for a keeper that does not read them. Later ones are dropped.
	waitingBatches = 64
	// checkedBatches is how many of other keepers' batches are taken at once, so that a faulty one's forgeries cannot hold the seal up.
	checkedBatches = 4
)

// PassNotes takes the notes that hosts have sent to a relay.
func (s *Service) PassNotes(ctx context.Context, r *pb.PassNotesRequest) (*pb.PassNotesResponse, error) {
	// Notes are signed, so it does no harm if this keeper has missed the relay's removal.
	if err := s.CheckListed(ctx, r.GetToken()); err != nil {
		return nil, err
	}
	checked, err := s.hold(r.GetClaims())
	serve.Charge(ctx, time.Duration(checked)*serve.SignatureWork)
	if err == nil {
		// Relays do not call a newcomer yet, but its word counts from the moment that it joins.
		s.passOn(r.GetClaims(), protocol.KeepersNotIn(s.Latest.State().Keepers(), s.Polls.Followed().GetKeepers()))
	}
	return new(pb.PassNotesResponse), err
}

func (s *Service) hold(claims []*pb.Claim) (checked int, _ error) {
	if len(claims) > protocol.MaxNotes {
		return 0, pb.Refuse(pb.Reason_REASON_LIMIT, "a batch may have %d notes, not %d", protocol.MaxNotes, len(claims))
	}
	return s.HoldNotes(s.Now(), claims), nil
}

// ServeNotes takes the notes that hosts have sent to another keeper.
func (s *Service) ServeNotes(w http.ResponseWriter, r *http.Request) {
	var err error
	for body := bufio.NewReader(r.Body); err == nil; {
		err = s.takeBatch(r.Context(), body)
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	peer.Answer(w, new(pb.PassNotesResponse), err)
}

func (s *Service) takeBatch(ctx context.Context, body *bufio.Reader) error {
	size, err := binary.ReadUvarint(body)
	if err != nil {
		return err
	}
	data, err := io.ReadAll(io.LimitReader(body, int64(min(size, serve.MaxNotesBytes))))
	if err != nil {
		return err
	}
	batch := new(pb.PassNotesRequest)
	if err := bounded.Small.UnmarshalKnown(data, batch); err != nil {
		return err
	}
	if err := s.takingNotes.Enter(ctx, listen.SourceOf(ctx)); err != nil {
		return err
	}
	defer s.takingNotes.Leave()
	_, err = s.hold(batch.GetClaims())
	return err
}

// SpreadNotes holds notes that hosts have sent here, and passes those that could count to every other keeper.
func (s *Service) SpreadNotes(claims []*pb.Claim) {
	now := s.Now()
	if _, near := untilSeal(s.Latest.State().Epoch, now); !near {
		return
	}
	s.passOn(s.sieve.Sift(s.View(), claims), s.Latest.State().Roster.GetKeepers())
	s.HoldNotes(now, claims)
}

// untilSeal returns the time that is left of an epoch's work, and whether that is little enough for notes.
func untilSeal(e *pb.Epoch, now int64) (left time.Duration, near bool) {
	left = time.Duration(e.GetSealAt()-now) * time.Millisecond
	window := max(notesSpan, time.Duration(e.GetParams().GetWorkMs()/notesParts)*time.Millisecond)
	return left, e.GetPhase() == pb.Phase_PHASE_WORK && left >= 0 && left <= window
}

// passOn sends notes to the others among some keepers, if the seal is near.
func (s *Service) passOn(claims []*pb.Claim, keepers []*pb.Keeper) {
	e := s.Latest.State().Epoch
	left, near := untilSeal(e, s.Now())
	others := protocol.KeepersNotIn(keepers, []*pb.Keeper{{Id: s.ID}})
	if !near || len(others) == 0 || len(claims) == 0 {
		return
	}
	var batch bytes.Buffer
	_, _ = protodelim.MarshalTo(&batch, &pb.PassNotesRequest{Claims: claims}) // it was decoded, so it can be encoded
	for _, k := range others {
		select {
		case s.uploadTo(k.GetId(), e.GetSealAt(), left%notesSpan).batches <- batch.Bytes():
		default:
		}
	}
}

// noteUploads are the requests that carry notes to the other keepers in one span before one seal_at.
type noteUploads struct {
	mu     sync.Mutex
	sealAt int64
	// endsAt is by this machine's clock, which may run ahead of record time.
	endsAt time.Time
	to     map[uint64]*noteUpload
}

// noteUpload is the body of one such request.
type noteUpload struct {
	batches chan []byte
	ended   <-chan time.Time
	unread  []byte
}

func (s *Service) uploadTo(keeper uint64, sealAt int64, lasts time.Duration) *noteUpload {
	s.uploads.mu.Lock()
	defer s.uploads.mu.Unlock()
	if s.uploads.sealAt != sealAt || !time.Now().Before(s.uploads.endsAt) {
		s.uploads.sealAt, s.uploads.endsAt, s.uploads.to = sealAt, time.Now().Add(lasts), map[uint64]*noteUpload{}
	}
	if upload := s.uploads.to[keeper]; upload != nil {
		return upload
	}
	upload := &noteUpload{batches: make(chan []byte, waitingBatches), ended: time.After(lasts)}
	s.uploads.to[keeper] = upload
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), lasts+time.Second)
		defer cancel()
		_ = peer.Upload(ctx, s.Peers, keeper, NotesPath, upload, new(pb.PassNotesResponse)) // any two keepers are enough
	}()
	return upload
}

func (u *noteUpload) Read(p []byte) (int, error) {
	if len(u.unread) == 0 && len(u.batches) > 0 {
		u.unread = <-u.batches // even if the span has ended
	}
	if len(u.unread) == 0 {
		select {
		case u.unread = <-u.batches:
		case <-u.ended:
			return 0, io.EOF
		}
	}
	n := copy(p, u.unread)
	u.unread = u.unread[n:]
	return n, nil
}
