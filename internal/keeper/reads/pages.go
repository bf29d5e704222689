package reads

import (
	"cmp"
	"context"
	"encoding/hex"
	"strconv"
	"time"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/serve"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// docs/limits.md states these values.
const (
	defaultPageSize = 100
	// maxHistoryEpochs bounds the epochs searched for one page of a host's history.
	maxHistoryEpochs = 1000
	// epochWork is what a client is charged for each of those.
	epochWork = 20 * time.Microsecond
)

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

// ListAccounts uses the next account's key as the page token.
func (s *Service) ListAccounts(
	ctx context.Context, r *pb.ListAccountsRequest,
) (*pb.ListAccountsResponse, error) {
	from, err := pageKey(r.GetPageToken())
	if err != nil {
		return nil, err
	}
	view, err := s.Health.ConfirmedView(ctx)
	if err != nil {
		return nil, err
	}
	answer, table := new(pb.ListAccountsResponse), view.Table()
	for row, _ := table.Find(from[:]); row < table.Len(); row++ {
		key := hex.EncodeToString(table.Row(row).ID)
		if len(answer.Accounts) == pageSize(r.GetPageSize()) {
			answer.NextPageToken = key
			break
		}
		answer.Accounts = append(answer.Accounts, view.Account(key))
	}
	return answer, nil
}

// ListHosts uses the next host's key as the page token.
func (s *Service) ListHosts(ctx context.Context, r *pb.ListHostsRequest) (*pb.ListHostsResponse, error) {
	if len(r.GetClaims()) > 0 {
		return s.listClaimants(ctx, r)
	}
	from, err := pageKey(r.GetPageToken())
	if err != nil {
		return nil, err
	}
	size := pageSize(r.GetPageSize())
	return lookUp(ctx, s, r.GetEpoch(), func(e epochs.Epoch) (*pb.ListHostsResponse, error) {
		hosts, err := e.Hosts(from[:], size+1)
		if len(hosts) <= size {
			return &pb.ListHostsResponse{Hosts: hosts}, err
		}
		return &pb.ListHostsResponse{Hosts: hosts[:size], NextPageToken: hex.EncodeToString(hosts[size].GetKey())}, err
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
	name, err := parseHost(r.GetHost())
	if err != nil {
		return nil, err
	}
	number, err := s.historyStart(ctx, r.GetPageToken())
	if err != nil {
		return nil, err
	}
	answer := new(pb.ListHistoryResponse)
	for last := number - min(number, maxHistoryEpochs); number > last && len(answer.Hosts) < pageSize(r.GetPageSize()); number-- {
		if err := serve.Spend(ctx, epochWork); err != nil {
			return nil, err
		}
		host, err := peek(ctx, s, number, func(e epochs.Epoch) (*pb.HostRecord, error) { return e.Host(name) })
		if reason := pb.ReasonOf(err); reason == pb.Reason_REASON_NOT_FOUND || reason == pb.Reason_REASON_NOT_SEALED {
			continue
		} else if err != nil {
			return nil, err
		}
		answer.Hosts = append(answer.Hosts, host)
	}
	if number > 0 {
		answer.NextPageToken = strconv.FormatUint(number, 10)
	}
	return answer, nil
}

// historyStart returns the newest epoch of a page, once this keeper is sure to have it.
func (s *Service) historyStart(ctx context.Context, token string) (uint64, error) {
	number, err := strconv.ParseUint(token, 10, 64)
	switch {
	case token != "" && (err != nil || number == 0):
		return 0, errPageToken
	case token != "" && number < s.Latest.OpenEpoch():
		return number, nil
	}
	_, err = s.Health.ConfirmedView(ctx)
	open := s.Latest.OpenEpoch()
	return min(cmp.Or(number, open), open), err
}
