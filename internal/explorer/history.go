package explorer

import (
	"context"
	"net/http"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const historyAPage = 25

// historyView is a host's account, and one page of its epochs.
type historyView struct {
	Name string
	Key  []byte
	// Account is nil once the host's funds and weight are gone.
	Account *pb.Account
	Epochs  []*pb.HostRecord
	// Older is the token of the next page.
	Older string
}

func (x *Explorer) history(ctx context.Context, r *http.Request) (page, error) {
	host, token := r.PathValue("host"), r.URL.Query().Get("from")
	listed, err := call(ctx, x.record, x.record.client.ListHistory, &pb.ListHistoryRequest{Host: host, PageSize: historyAPage, PageToken: token})
	if err != nil {
		return page{}, err
	}
	view := historyView{Epochs: listed.GetHosts(), Older: listed.GetNextPageToken()}
	found, err := call(ctx, x.record, x.record.client.GetAccount, &pb.GetAccountRequest{Host: host})
	switch view.Account = found.GetAccount(); {
	case err == nil:
		view.Name, view.Key = view.Account.GetName(), view.Account.GetKey()
	case pb.ReasonOf(err) != pb.Reason_REASON_NOT_FOUND:
		return page{}, err
	case len(view.Epochs) > 0:
		view.Name, view.Key = view.Epochs[0].GetName(), view.Epochs[0].GetKey()
	case view.Older == "":
		return page{}, err
	default:
		// It may yet be found in older epochs.
		view.Name = host
	}
	return page{template: "history", Title: label(view.Name, view.Key), Section: "Hosts", Data: view, Live: token == ""}, nil
}
