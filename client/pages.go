package client

import (
	"context"
	"iter"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// pageSize is large enough that round trips do not set the pace.
const pageSize = 1000

// Hosts yields every host of a sealed epoch in order of key. An error ends it.
func (c *Client) Hosts(ctx context.Context, epoch uint64) iter.Seq2[*pb.HostRecord, error] {
	return pages(func(token string) (page, error) {
		return c.ListHosts(ctx, &pb.ListHostsRequest{Epoch: epoch, PageSize: pageSize, PageToken: token})
	})
}

// Claimants yields the host that made each of some claims of a sealed epoch. An error ends it.
func (c *Client) Claimants(ctx context.Context, epoch uint64, claims []uint32) iter.Seq2[*pb.HostRecord, error] {
	return func(yield func(*pb.HostRecord, error) bool) {
		for some := range slices.Chunk(claims, protocol.MaxClaimants) {
			get := func(string) (page, error) { return c.ListHosts(ctx, &pb.ListHostsRequest{Epoch: epoch, Claims: some}) }
			for record, err := range pages(get) {
				if !yield(record, err) || err != nil {
					return
				}
			}
		}
	}
}

// History yields a host's part in each epoch, newest first. An error ends it.
func (c *Client) History(ctx context.Context, host string) iter.Seq2[*pb.HostRecord, error] {
	return pages(func(token string) (page, error) {
		return c.ListHistory(ctx, &pb.ListHistoryRequest{Host: host, PageToken: token})
	})
}

type page interface {
	GetHosts() []*pb.HostRecord
	GetNextPageToken() string
}

func pages(get func(token string) (page, error)) iter.Seq2[*pb.HostRecord, error] {
	return func(yield func(*pb.HostRecord, error) bool) {
		for token := ""; ; {
			p, err := get(token)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, record := range p.GetHosts() {
				if !yield(record, nil) {
					return
				}
			}
			if token = p.GetNextPageToken(); token == "" {
				return
			}
		}
	}
}
