package reads

import (
	"context"
	"fmt"
	"strings"
	"time"

	"kestrelgrid.example/assay/internal/serve"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A page searches only so many accounts, so it may be short, or empty, and still have a next one.
// A client is charged for each. docs/limits.md states these.
const (
	searchedAPage = 4096
	accountWork   = 400 * time.Nanosecond
)

// bookmark is a page token of ListAccounts: the next account's key, and the epoch and entry of the first page.
type bookmark struct {
	from         protocol.Key
	epoch, index uint64
}

func (b bookmark) String() string { return fmt.Sprintf("%x-%d-%d", b.from[:], b.epoch, b.index) }

// parseBookmark returns one of epoch 0 for the first page.
func parseBookmark(token string) (b bookmark, err error) {
	key, place, _ := strings.Cut(token, "-")
	if b.from, err = pageKey(key); err != nil || token == "" {
		return b, err
	}
	if _, err := fmt.Sscanf(place, "%d-%d", &b.epoch, &b.index); err != nil || b.epoch == 0 || b.String() != token {
		return b, errPageToken
	}
	return b, nil
}

// ListAccounts shows the same orders on every page, whichever keeper serves it.
func (s *Service) ListAccounts(ctx context.Context, r *pb.ListAccountsRequest) (*pb.ListAccountsResponse, error) { // guard: list-accounts
	at, err := parseBookmark(r.GetPageToken())
	if err != nil {
		return nil, err
	}
	view, err := s.Health.ConfirmedView(ctx)
	switch {
	case err != nil:
		return nil, err
	case at.epoch == 0:
		at.epoch, at.index = view.Number(), view.Index()
	case at.epoch < view.Number():
		return nil, pb.Refuse(pb.Reason_REASON_TOO_LATE, "epoch %d has been settled since the first page of this list; ask for that page again", at.epoch)
	case at.epoch > view.Number() || at.index > view.Index():
		return nil, errPageToken
	}
	var owner string
	switch {
	case r.GetOwner() != "" && r.GetWithEarnings():
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "ask for an owner's machines or for earnings, not both: a machine's earnings are its owner's")
	case r.GetAll() && (r.GetOwner() != "" || r.GetWithEarnings()):
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "ask for all accounts or for some, not both")
	case r.GetWithAddress() && (r.GetAll() || r.GetOwner() != "" || r.GetWithEarnings()):
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "with_address goes with no other choice of accounts")
	case r.GetWithBan() && (r.GetAll() || r.GetOwner() != "" || r.GetWithEarnings() || r.GetWithAddress()):
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "with_ban goes with no other choice of accounts")
	case r.GetOwner() != "":
		if owner, err = s.parseHost(r.GetOwner()); err != nil {
			return nil, err
		}
	}
	view = view.ListedAt(at.index)
	defer chargeForUndoing(ctx, view)
	answer := new(pb.ListAccountsResponse)
	if r.GetAll() && r.GetPageToken() == "" {
		answer.Books = view.Figures().GetBooks()
	}
	keys, searched := view.RangeFrom(at.from, searchedAPage)
	accounts := view.Validators(keys)
	switch {
	case owner != "":
		keys.Until, searched = nil, protocol.MaxMachines
		answer.Owner, accounts = view.Owner(owner), view.Machines(owner, at.from)
	case r.GetWithEarnings():
		accounts = view.Earners(keys)
	case r.GetWithBan():
		accounts = view.Banned(keys)
	case r.GetAll():
		accounts = view.AllAccounts(keys)
	case r.GetWithAddress():
		answer.PayoutDelayMs, accounts = view.PayoutDelayMs(), view.Payees(keys)
	}
	next, err := readInTurn(ctx, s, func(reach) ([]byte, error) {
		for a := range accounts {
			if len(answer.Accounts) == pageSize(r.GetPageSize()) {
				return a.GetKey(), nil
			}
			answer.Accounts = append(answer.Accounts, a)
		}
		return keys.Until, nil
	})
	if err != nil {
		return nil, err
	}
	if view.Overtaken() {
		return nil, pb.Refuse(pb.Reason_REASON_TOO_LATE, "too many accounts have changed since the first page of this list; ask for that page again")
	}
	if next != nil || r.GetPageToken() != "" {
		view.NoteListed(next != nil)
	}
	if next != nil {
		at.from = protocol.Key(next)
		answer.NextPageToken = at.String()
	}
	serve.Charge(ctx, time.Duration(searched)*accountWork)
	return answer, nil
}
