package explorer

import (
	"context"
	"encoding/hex"
	"fmt"
	"net/http"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/owner"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// ownerView is an owner's account, the sums over its machines, and one page of those.
type ownerView struct {
	pager
	owner.Sums
	Account  *pb.Account
	Machines []*pb.Account
}

func (x *Explorer) owner(ctx context.Context, r *http.Request) (page, error) {
	who, err := askedHost(r)
	if err != nil {
		return page{}, err
	}
	number, err := askedPage(r)
	if err != nil {
		return page{}, err
	}
	var view ownerView
	err = x.record.read(ctx, func(ctx context.Context, c *client.Client) (err error) {
		if view.Account, err = owner.Account(ctx, c, who); err != nil {
			return err
		}
		view.Account, view.Machines, err = owner.Machines(ctx, c, view.Account)
		return err
	})
	if err != nil {
		return page{}, err
	}
	if key := view.Account.GetOwner(); len(key) > 0 {
		return page{redirect: fmt.Sprint("/owners/", hex.EncodeToString(key))}, nil
	}
	title := label(view.Account.GetName(), view.Account.GetKey())
	if view.Account.GetNonce() == 0 {
		return page{template: "noOwner", Title: title, Section: "Hosts", Data: view.Account, Live: true}, nil
	}
	view.Sums = owner.Sum(view.Machines...)
	view.Machines, view.pager = turnTo(r, number, view.Machines)
	return page{template: "owner", Title: title, Section: "Hosts", Data: view, Live: true}, nil
}
