package explorer

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/record/explain"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// historyView is a host's account, and one page of its statement and its epochs.
type historyView struct {
	timeline
	Name string
	Key  []byte
	// Account is nil without a quorum, and once the host's funds and weight are gone.
	Account *pb.Account
	Lines   []*pb.Line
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
	if newest == 0 {
		return page{}, h.err
	}
	if _, isKey := protocol.ParseKey(protocol.CanonicalHost(host)); view.NoQuorum && !isKey {
		return x.searchInstead(ctx, h, host)
	}
	oldest, err := view.readEpochs(ctx, x.record, host, newest)
	if err != nil {
		return page{}, err
	}
	ask := &pb.ListStatementRequest{Host: host, FirstEpoch: oldest, LastEpoch: newest, PageSize: linesAPage, PageToken: r.URL.Query().Get("line")}
	if err := view.readLines(ctx, x.record, ask); err != nil {
		return page{}, err
	}
	// An idle account's page covers many epochs, and so should the step to the next.
	view.placeNewer(r, max(newest-oldest+1, epochsAPage))
	noAccount := h.err
	if h.err == nil {
		var found *pb.GetAccountResponse
		found, noAccount = call(ctx, x.record, (*client.Client).GetAccount, &pb.GetAccountRequest{Host: hex.EncodeToString(view.Key)})
		view.Account = found.GetAccount()
	}
	switch {
	case noAccount == nil:
		view.Name = view.Account.GetName()
	case !view.NoQuorum && pb.ReasonOf(noAccount) != pb.Reason_REASON_NOT_FOUND:
		return page{}, noAccount
	case len(view.Lines) > 0:
		view.Name = view.Lines[0].GetName()
	case len(view.Epochs) > 0:
		view.Name = view.Epochs[0].GetName()
	case view.Older == "" && view.From == 0:
		return page{}, noAccount
	case view.Older == "" && !view.NoQuorum:
		// It may have had an account in later epochs than this page's.
		last, err := explain.Absent(ctx, recordAPI{x.record}, h.open, hex.EncodeToString(view.Key), noAccount)
		if err != nil {
			return page{}, err
		}
		view.Name = last.GetName()
	}
	return page{template: "history", Title: label(view.Name, view.Key), Section: "Hosts", Data: view, Live: view.From == 0}, nil
}

// searchInstead leads to the hosts that have had a name, when no quorum can say which has it now.
func (x *Explorer) searchInstead(ctx context.Context, h head, name string) (page, error) {
	if err := x.record.readDirectory(ctx, x.record.settled.Load()); err != nil {
		return page{}, err
	}
	if found, _ := x.record.directory.find(name); len(found) == 0 {
		return page{}, h.err
	}
	return page{redirect: "/search?" + url.Values{"q": {name}}.Encode()}, nil
}

// readEpochs lists the host's epochs from newest back, and returns the oldest that it searched. A
// history's page token is an epoch's number, and one that is settled needs no quorum.
func (v *historyView) readEpochs(ctx context.Context, r *record, host string, newest uint64) (oldest uint64, _ error) {
	ask := &pb.ListHistoryRequest{Host: host, PageSize: epochsAPage, PageToken: fmt.Sprint(newest)}
	listed, err := call(ctx, r, (*client.Client).ListHistory, ask)
	if err != nil {
		return 0, err
	}
	next, err := strconv.ParseUint(cmp.Or(listed.GetNextPageToken(), "0"), 10, 64)
	if err != nil {
		return 0, err
	}
	if next > 0 {
		v.Older = fmt.Sprint("?from=", next)
	}
	for _, h := range listed.GetHosts() {
		row := pastEpoch{HostRecord: h}
		if p := h.GetPayout(); p != nil && (p.GetSlotsDone() < p.GetSlotsOwed() || p.GetSlotsOwed() == 0 && h.GetSeat() != nil) {
			e, err := r.settledEpoch(ctx, h.GetEpoch())
			if err != nil {
				return 0, err
			}
			row.Excused = e.GetDutiesExcused()
		}
		v.Epochs = append(v.Epochs, row)
	}
	return next + 1, nil
}
