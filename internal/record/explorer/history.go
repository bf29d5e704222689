package explorer

import (
	"context"
	"fmt"
	"net/http"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// historyView is a host's account, and one page of its epochs.
type historyView struct {
	timeline
	Name string
	Key  []byte
	// Account is nil without a quorum, and once the host's funds and weight are gone.
	Account *pb.Account
	Epochs  []pastEpoch
}

// pastEpoch is a host's part in one epoch.
type pastEpoch struct {
	*pb.HostRecord
	// Excused is set if it left duties undone, and the epoch excused them.
	Excused bool
}

func (x *Explorer) history(ctx context.Context, r *http.Request) (page, error) {
	host, err := askedHost(r)
	if err != nil {
		return page{}, err
	}
	h := x.record.head()
	var view historyView
	var newest uint64
	if view.timeline, newest, err = x.askedTimeline(r, h); err != nil {
		return page{}, err
	}
	if err := view.readEpochs(ctx, x.record, host, newest); err != nil {
		return page{}, err
	}
	noAccount := h.err
	if h.err == nil {
		var found *pb.GetAccountResponse
		found, noAccount = call(ctx, x.record, x.record.client.GetAccount, &pb.GetAccountRequest{Host: host})
		view.Account = found.GetAccount()
	}
	switch {
	case noAccount == nil:
		view.Name, view.Key = view.Account.GetName(), view.Account.GetKey()
	case !view.NoQuorum && pb.ReasonOf(noAccount) != pb.Reason_REASON_NOT_FOUND:
		return page{}, noAccount
	case len(view.Epochs) > 0:
		view.Name, view.Key = view.Epochs[0].GetName(), view.Epochs[0].GetKey()
	case view.Older == "":
		return page{}, noAccount
	default:
		// It may yet be found in older epochs.
		view.Name = host
	}
	return page{template: "history", Title: label(view.Name, view.Key), Section: "Hosts", Data: view, Live: view.From == 0}, nil
}

// readEpochs lists the host's epochs from newest back. A history's page token is
// an epoch's number, and one that is settled needs no quorum.
func (v *historyView) readEpochs(ctx context.Context, r *record, host string, newest uint64) error {
	if newest == 0 {
		return nil
	}
	ask := &pb.ListHistoryRequest{Host: host, PageSize: epochsAPage, PageToken: fmt.Sprint(newest)}
	listed, err := call(ctx, r, r.client.ListHistory, ask)
	if err != nil {
		return err
	}
	if token := listed.GetNextPageToken(); token != "" {
		v.Older = "?from=" + token
	}
	for _, h := range listed.GetHosts() {
		row := pastEpoch{HostRecord: h}
		if p := h.GetPayout(); p != nil && (p.GetSlotsDone() < p.GetSlotsOwed() || p.GetSlotsOwed() == 0 && h.GetSeat() != nil) {
			e, err := r.settledEpoch(ctx, h.GetEpoch())
			if err != nil {
				return err
			}
			row.Excused = e.GetDutiesExcused()
		}
		v.Epochs = append(v.Epochs, row)
	}
	return nil
}
