package reads

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/keeper/statements"
	"kestrelgrid.example/assay/internal/serve"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// docs/limits.md states this value.
const defaultPageSize = 100

var errPageToken = pb.Refuse(pb.Reason_REASON_MALFORMED, "page_token is not one that this call returned")

// pageKey returns the key at which a page starts.
func pageKey(token string) (protocol.Key, error) {
	key, ok := protocol.ParseKey(token)
	if !ok && token != "" {
		return key, errPageToken
	}
	return key, nil
}

func pageSize(asked uint32) int { return int(min(cmp.Or(asked, defaultPageSize), serve.MaxPageSize)) }

// ListHosts uses the next host's key as the page token. If the request names no epoch, the token does too, after a dash.
// Keepers of version 5 cannot read that.
func (s *Service) ListHosts(ctx context.Context, r *pb.ListHostsRequest) (*pb.ListHostsResponse, error) {
	if len(r.GetClaims()) > 0 {
		return s.listClaimants(ctx, r)
	}
	key, pinned, _ := strings.Cut(r.GetPageToken(), "-")
	from, badKey := pageKey(key)
	number, badNumber := strconv.ParseUint(cmp.Or(pinned, "0"), 10, 64)
	if badKey != nil || badNumber != nil {
		return nil, errPageToken
	}
	size := pageSize(r.GetPageSize())
	return lookUp(ctx, s, cmp.Or(r.GetEpoch(), number), func(e epochs.Epoch) (*pb.ListHostsResponse, error) {
		hosts, err := e.Hosts(from[:], size+1)
		if len(hosts) <= size {
			return &pb.ListHostsResponse{Hosts: hosts}, err
		}
		token := hex.EncodeToString(hosts[size].GetKey())
		if r.GetEpoch() == 0 && protocol.RulesOf(e.Summary()) >= protocol.Version6 {
			token += fmt.Sprint("-", e.Summary().GetNumber())
		}
		return &pb.ListHostsResponse{Hosts: hosts[:size], NextPageToken: token}, err
	})
}

func (s *Service) listClaimants(ctx context.Context, r *pb.ListHostsRequest) (*pb.ListHostsResponse, error) {
	if len(r.GetClaims()) > protocol.MaxClaimants || r.GetPageToken() != "" || r.GetPageSize() != 0 {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "give at most %d claims, and neither page_size nor page_token with them", protocol.MaxClaimants)
	}
	return lookUp(ctx, s, r.GetEpoch(), func(e epochs.Epoch) (*pb.ListHostsResponse, error) {
		hosts, err := e.Claimants(r.GetClaims())
		return &pb.ListHostsResponse{Hosts: hosts}, err
	})
}

// ListHistory uses the next epoch's number as the page token. A page may be
// short, or empty, and still have a next one.
func (s *Service) ListHistory(ctx context.Context, r *pb.ListHistoryRequest) (*pb.ListHistoryResponse, error) {
	host, err := s.parseHost(r.GetHost())
	if err != nil {
		return nil, err
	}
	last, err := strconv.ParseUint(cmp.Or(r.GetPageToken(), "0"), 10, 64)
	if err != nil || last == 0 && r.GetPageToken() != "" {
		return nil, errPageToken
	}
	if last, err = s.lastBegun(ctx, last); err != nil {
		return nil, err
	}
	key, err := s.keyOf(ctx, host)
	if isAbsence(err) {
		return new(pb.ListHistoryResponse), nil
	} else if err != nil {
		return nil, err
	}
	host = hex.EncodeToString(key[:])
	search := statements.Search{Host: host, First: 1, Last: last, Want: pageSize(r.GetPageSize())}
	found, err := readInTurn(ctx, s, func(reach reach) (statements.Found[*pb.HostRecord], error) {
		search.Reach = reach
		return statements.Find(s.Statements, search, func(number uint64) ([]*pb.HostRecord, error) { return s.recordOf(ctx, host, number) })
	})
	if err != nil {
		return nil, err
	}
	answer := &pb.ListHistoryResponse{Hosts: found.Items}
	if found.Next > 0 {
		answer.NextPageToken = strconv.FormatUint(found.Next, 10)
	}
	chargeForFiles(ctx, found.Reads)
	return answer, nil
}

// recordOf returns a host's record in an epoch, or none if it has no part in it.
func (s *Service) recordOf(ctx context.Context, host string, number uint64) ([]*pb.HostRecord, error) {
	epoch, err := s.epoch(ctx, number)
	if err != nil {
		return nil, err
	}
	record, err := epoch.Host(host)
	if isAbsence(err) {
		return nil, nil
	}
	return []*pb.HostRecord{record}, err
}
