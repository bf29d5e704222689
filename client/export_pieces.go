package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/bounded"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// errStop ends a stream whose reader wants no more.
var errStop = errors.New("the reader has stopped")

var errOtherPieces = errors.New("its piece of the export does not fit those before it")

// exportPieces lets an export go on inside a message, which may be longer than any connection lasts.
type exportPieces struct {
	// wanted is set once a try has failed before its first message.
	wanted bool
	// begun is the start of the next message, and farthest the most of it that has ever arrived.
	begun    []byte
	farthest int
}

// receive hands take each whole message of one server's export, and notes in its attempt when the export has come further.
func (p *exportPieces) receive(ctx context.Context, request *pb.ExportRequest, take func(*pb.ExportResponse) error) error {
	request = proto.CloneOf(request)
	request.InPieces, request.SkipBytes = p.wanted, uint32(len(p.begun))
	progress := false
	noteProgress := func() {
		progress = true
		attemptOf(ctx).progressed.Store(true)
	}
	err := receiveExport(ctx, request, func(message *pb.ExportResponse) error {
		if piece := message.GetPiece(); piece != nil {
			var err error
			message, err = p.add(piece)
			if len(p.begun) > p.farthest {
				p.farthest = len(p.begun)
				noteProgress()
			}
			if message == nil {
				return err
			}
		}
		p.begun, p.farthest = nil, 0
		err := take(message)
		if err == nil {
			noteProgress()
		}
		return err
	})
	p.wanted = p.wanted || !progress
	return err
}

// add returns the message that a piece completes, or nil. After an error that message must begin again.
func (p *exportPieces) add(piece *pb.ExportPiece) (*pb.ExportResponse, error) {
	data := append(p.begun, piece.GetData()...) //nolint:gocritic // begun is replaced below
	p.begun = nil
	isLast := len(piece.GetHash()) > 0
	if len(data) > maxAnswer || !isLast && len(piece.GetData()) != pb.ExportPieceSize {
		return nil, errOtherPieces
	}
	if !isLast {
		p.begun = data
		return nil, nil
	}
	hash, message := sha256.Sum256(data), new(pb.ExportResponse)
	if !bytes.Equal(hash[:], piece.GetHash()) || bounded.Answer.Unmarshal(data, message) != nil || message.GetPiece() != nil {
		return nil, errOtherPieces
	}
	return message, nil
}

// receiveExport hands take each message of the stream of its context's attempt.
func receiveExport(ctx context.Context, request *pb.ExportRequest, take func(*pb.ExportResponse) error) error {
	a := attemptOf(ctx)
	a.request = request
	streaming, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := recordStreams.Export(streaming, request)
	if err == nil {
		defer stream.Close()
		defer cancel() // first, or Close would wait for the keeper to finish
		for err == nil && stream.Receive() {
			a.report(stream.Msg(), nil)
			err = take(stream.Msg())
		}
		if errors.Is(err, errStop) {
			return err
		}
		err = errors.Join(err, stream.Err())
	}
	err = a.refusalFor(a.run.ctx, err)
	if err != nil {
		a.report(nil, err)
	}
	return err
}
