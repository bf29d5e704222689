package history

import (
	"crypto/sha256"
	"fmt"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Exchange is a [Call] with its messages decoded.
type Exchange struct {
	*Event
	// Response is nil if the call failed.
	Request, Response proto.Message
}

// NewCall returns the event for an attempt. An opening gets a digest in place of its proof.
func NewCall(a client.Attempt) (*Event, error) {
	if posted, ok := a.Request.(*pb.PostOpeningRequest); ok && posted.GetOpening().GetProofDigest() == nil {
		opening := proto.CloneOf(posted.GetOpening())
		digest := sha256.Sum256(opening.GetProof())
		opening.Proof, opening.ProofDigest = nil, digest[:]
		a.Request = &pb.PostOpeningRequest{Opening: opening}
	}
	call := new(Call)
	var err error
	call.Request, err = anypb.New(a.Request)
	if err == nil && a.Err == nil {
		call.Response, err = anypb.New(a.Response)
	}
	if err != nil {
		return nil, fmt.Errorf("record a call: %w", err)
	}
	start, end := a.Start.UnixMicro(), a.End.UnixMicro()
	return &Event{AtUs: start, TookUs: end - start, Keeper: a.Keeper, Refusal: refusalOf(a.Err), Kind: &Event_Call{call}}, nil
}

func decodeCall(e *Event) (c Exchange, err error) {
	c.Event = e
	c.Request, err = e.GetCall().GetRequest().UnmarshalNew()
	if response := e.GetCall().GetResponse(); err == nil && response != nil {
		c.Response, err = response.UnmarshalNew()
	}
	return c, err
}
