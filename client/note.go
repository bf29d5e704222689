package client

import (
	"cmp"
	"context"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// noteLimit is how long a note may take to reach a server. By then the seal is past.
const noteLimit = 3 * time.Second

// PostNote raises a claim just before the seal. It sends the note once to the client's own server, and to each standby
// that an urgent Watch has connected, and returns when one has it. That promises nothing: only the seal shows whether the note counted.
// A slower copy may read the request after the call has returned.
func (c *Client) PostNote(ctx context.Context, r *pb.PostNoteRequest) (*pb.PostNoteResponse, error) {
	servers := c.noteServers()
	results := make(chan error, len(servers))
	for _, e := range servers {
		go func() { results <- c.sendNote(context.WithoutCancel(ctx), e, r) }()
	}
	err := pb.Refuse(pb.Reason_REASON_NOT_FOUND, "the network has no keeper %d", cmp.Or(c.only, c.named))
	for range servers {
		select {
		case err = <-results:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if err == nil {
			return new(pb.PostNoteResponse), nil
		}
	}
	return nil, err
}

func (c *Client) noteServers() []*endpoint {
	own := c.next()
	switch {
	case own == nil:
		return nil
	case c.only != 0:
		return []*endpoint{own}
	}
	return append(c.route.warm(own), own)
}

// sendNote calls a relay as it does a keeper, since there is no answer to sign.
func (c *Client) sendNote(ctx context.Context, e *endpoint, r *pb.PostNoteRequest) error {
	ctx, cancel := context.WithTimeout(ctx, noteLimit)
	defer cancel()
	a := c.begin(ctx, e, r, 0)
	defer a.end()
	response := new(pb.PostNoteResponse)
	err := a.refusalFor(context.Background(), callForUnsigned(a.ctx, api.NodeServicePostNoteProcedure, r, response))
	a.report(response, err)
	return err
}
