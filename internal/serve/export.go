package serve

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"time"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// SendExport sends the messages that carry an export's items, but for those that the request skips.
func SendExport(
	ctx context.Context, request *pb.ExportRequest, send func(*pb.ExportResponse) error, eachItem func(func(*pb.ExportResponse) error) error,
) error {
	send = InPieces(request, send)
	skipped := skippedMessages{request: request, digest: protocol.NewExportDigest()}
	err := eachItem(func(item *pb.ExportResponse) error {
		for _, message := range pb.SplitExportItem(item) {
			var err error
			if skipped.count < request.GetSkip() {
				err = skipped.add(ctx, message)
			} else {
				err = send(message)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && skipped.count < request.GetSkip() {
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the export has only %d messages, so %d cannot be skipped", skipped.count, request.GetSkip())
	}
	return err
}

// InPieces returns a send that cuts long messages into pieces, if the request asks for that.
func InPieces(request *pb.ExportRequest, send func(*pb.ExportResponse) error) func(*pb.ExportResponse) error {
	if !request.GetInPieces() {
		return send
	}
	sendPiece := func(data, hash []byte) error {
		return send(&pb.ExportResponse{Item: &pb.ExportResponse_Piece{Piece: &pb.ExportPiece{Data: data, Hash: hash}}})
	}
	skip := uint64(request.GetSkipBytes())
	return func(message *pb.ExportResponse) error {
		if skip == 0 && proto.Size(message) <= pb.ExportPieceSize {
			return send(message)
		}
		data, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
		if err != nil {
			return err
		}
		hash := sha256.Sum256(data)
		data, skip = data[min(skip, uint64(len(data))):], 0
		for ; len(data) > pb.ExportPieceSize; data = data[pb.ExportPieceSize:] {
			if err := sendPiece(data[:pb.ExportPieceSize], nil); err != nil {
				return err
			}
		}
		return sendPiece(data, hash[:])
	}
}

// skippedMessages are those that a client has already.
type skippedMessages struct {
	request *pb.ExportRequest
	count   uint64
	digest  protocol.ExportDigest
}

// add charges the client for a message, which had to be read all the same. At the last one it checks the request's digest.
func (s *skippedMessages) add(ctx context.Context, message *pb.ExportResponse) error {
	s.count++
	size := s.digest.Add(message)
	want := s.request.GetSkippedDigest()
	if s.count == s.request.GetSkip() && len(want) > 0 && !bytes.Equal(want, s.digest.Sum()) {
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the first %d messages of the export have another digest", s.count)
	}
	return cmp.Or(ctx.Err(), Spend(ctx, time.Duration(size)*byteWork))
}
