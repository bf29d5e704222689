package prover

import (
	"context"
	"encoding/base64"
	"net/http"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/support/bounded"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// LinesPeerPath is where the peer port must serve LinesPeerHandler.
const LinesPeerPath = "/cosign-lines/1"

// ProveLines has a majority of keepers sign some lines of a statement.
func (p *Prover) ProveLines(ctx context.Context, r *pb.ProveLinesRequest) (*pb.ProveLinesResponse, error) {
	done, err := p.takeTurn(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	lines, err := p.readLines(ctx, r)
	if err != nil {
		return nil, err
	}
	// Encoding the fields again leaves out any that the client added.
	encoded, err := proto.Marshal(&pb.ProveLinesRequest{Epoch: r.GetEpoch(), Host: r.GetHost(), Lines: r.GetLines()})
	if err != nil {
		return nil, err
	}
	path := LinesPeerPath + "?request=" + base64.RawURLEncoding.EncodeToString(encoded)
	signature, err := p.signWithPeers(ctx, protocol.LinesHash(p.network, lines), path)
	if err != nil {
		return nil, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "no majority of keepers signed the lines: %v", err)
	}
	return &pb.ProveLinesResponse{Statement: &pb.SignedLines{Lines: lines, Signature: signature}}, nil
}

func (p *Prover) readLines(ctx context.Context, r *pb.ProveLinesRequest) ([]*pb.Line, error) {
	if n := len(r.GetLines()); n == 0 || n > proof.MaxLines || r.GetEpoch() == 0 || len(r.GetHost()) != len(protocol.Key{}) {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "give an epoch, a host's key and 1 to %d lines", proof.MaxLines)
	}
	// A line that stood twice in a proof would read as two payments.
	if distinct := slices.Compact(slices.Sorted(slices.Values(r.GetLines()))); len(distinct) < len(r.GetLines()) {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "give each line only once")
	}
	return p.Lines(ctx, r)
}

// LinesPeerHandler signs this keeper's own copy of the lines that another asks for.
// It is told only their places, so no keeper can lead it to sign an amount that it does not hold.
func (p *Prover) LinesPeerHandler(w http.ResponseWriter, r *http.Request) {
	request := new(pb.ProveLinesRequest)
	encoded, err := base64.RawURLEncoding.DecodeString(r.FormValue("request"))
	if err != nil || bounded.Small.Unmarshal(encoded, request) != nil {
		http.Error(w, "request must be a ProveLinesRequest in base64", http.StatusBadRequest)
		return
	}
	var cosignature *pb.Cosignature
	lines, err := p.readLines(r.Context(), request)
	if err == nil {
		cosignature, err = p.cosignMessage(protocol.LinesHash(p.network, lines))
	}
	peer.Answer(w, cosignature, err)
}
