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

// Hosts yields every host of a sealed epoch in order of key. Epoch 0 is the one
// that is open at the first page. An error ends it.
func (c *Client) Hosts(ctx context.Context, epoch uint64) iter.Seq2[*pb.HostRecord, error] {
	return pages(func(token string) (page, error) {
		answer, err := c.ListHosts(ctx, &pb.ListHostsRequest{Epoch: epoch, PageSize: pageSize, PageToken: token})
		if hosts := answer.GetHosts(); epoch == 0 && len(hosts) > 0 {
			epoch = hosts[0].GetEpoch()
		}
		return answer, err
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
