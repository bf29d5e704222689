package explorer

import (
	"context"
	"encoding/hex"
	"net/http"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// bansView is one page of the accounts that are banned.
type bansView struct {
	pager
	Accounts []*pb.Account
}

func (x *Explorer) bans(ctx context.Context, r *http.Request) (page, error) {
	number, err := askedPage(r)
	if err != nil {
		return page{}, err
	}
	var view bansView
	err = x.record.read(ctx, func(ctx context.Context, c *client.Client) (err error) {
		view.Accounts, err = c.Bans(ctx)
		return err
	})
	if err != nil {
		return page{}, err
	}
	view.Accounts, view.pager = turnTo(r, number, view.Accounts)
	return page{template: "bans", Title: "Bans", Section: "Hosts", Data: view, Live: true}, nil
}

// describeBan returns the ban on an account or its owner in words, or "".
func (r *record) describeBan(ctx context.Context, a *pb.Account) (_ string, err error) {
	var owner *pb.GetAccountResponse
	if len(a.GetOwner()) > 0 {
		owner, err = call(ctx, r, (*client.Client).GetAccount, &pb.GetAccountRequest{Host: hex.EncodeToString(a.GetOwner())})
	}
	if err != nil && pb.ReasonOf(err) != pb.Reason_REASON_NOT_FOUND {
		return "", err
	}
	if ban := protocol.BanOf(a, owner.GetAccount()); ban != nil {
		return unescaped(protocol.DescribeBan(a.GetKey(), ban)), nil
	}
	return "", nil
}
