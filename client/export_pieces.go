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

var errOtherPieces = errors.New("its piece of the export does not fit those before it")

// exportPieces lets an export go on inside a message, which may be longer than any connection lasts.
type exportPieces struct {
	// wanted is set once a try has failed before its first message.
	wanted bool
	// begun is the start of the next message, and farthest the most of it that has ever arrived.
	begun    []byte
	farthest int
}

// receive hands take each whole message of one server's export, and reports whether the export has come further.
func (p *exportPieces) receive(ctx context.Context, c *Client, e *endpoint, request *pb.ExportRequest, take func(*pb.ExportResponse) error) (bool, error) {
	request = proto.CloneOf(request)
	request.InPieces, request.SkipBytes = p.wanted, uint32(len(p.begun))
	progress := false
	err := receive(ctx, c, e, request, recordStreams.Export, func(message *pb.ExportResponse) error {
		if piece := message.GetPiece(); piece != nil {
			var err error
			message, err = p.add(piece)
			if len(p.begun) > p.farthest {
				p.farthest, progress = len(p.begun), true
			}
			if message == nil {
				return err
			}
		}
		p.begun, p.farthest = nil, 0
		err := take(message)
		progress = progress || err == nil
		return err
	})
	p.wanted = p.wanted || !progress
	return progress, err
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
