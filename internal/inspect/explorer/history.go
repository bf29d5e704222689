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
	"kestrelgrid.example/assay/internal/inspect/explain"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// historyView is a host's account, and one page of its statement and its epochs.
type historyView struct {
	timeline
	Name string
	Key  []byte
	// Account is nil without a quorum, and once the host's funds and weight are gone.
	Account *pb.Account
	// Ban is its own or its owner's, in words.
	Ban string
	// Shadow says that the network is in shadow now.
	Shadow bool
	Lines  []*pb.Line
	Epochs []pastEpoch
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
	view := historyView{Shadow: h.open.GetParams().GetShadow()}
	var newest uint64
	if view.timeline, newest, err = x.askedTimeline(r, h); err != nil {
		return page{}, err
	}
	if x.record.held {
		return x.heldHistory(ctx, r, view, host, newest)
	}
	if err := view.readLists(ctx, x.record, r, host, newest); err != nil {
		return page{}, err
	}
	found, noAccount := call(ctx, x.record, (*client.Client).GetAccount, &pb.GetAccountRequest{Host: hex.EncodeToString(view.Key)})
	view.Account = found.GetAccount()
	switch {
	case noAccount == nil:
		view.Name = view.Account.GetName()
		if view.Ban, err = x.record.describeBan(ctx, view.Account); err != nil {
			return page{}, err
		}
	case pb.ReasonOf(noAccount) != pb.Reason_REASON_NOT_FOUND:
		return page{}, noAccount
	case len(view.Lines) > 0 || len(view.Epochs) > 0 || view.Older != "":
	case view.From == 0:
		return page{}, noAccount
	default:
		// It may have had an account in later epochs than this page's.
		last, err := explain.Absent(ctx, recordAPI{x.record}, h.open, hex.EncodeToString(view.Key), noAccount)
		if err != nil {
			return page{}, err
		}
		view.Name = last.GetName()
	}
	x.record.noteName(view.Account.GetName(), view.Key)
	return view.page(), nil
}

func (v *historyView) page() page {
	return page{template: "history", Title: label(v.Name, v.Key), Section: "Hosts", Data: v, Live: v.From == 0}
}

// heldHistory shows the lists as they were last read, or else those of the settled epochs. It adds what is held of the open one.
func (x *Explorer) heldHistory(ctx context.Context, r *http.Request, blank historyView, host string, newest uint64) (page, error) {
	open, view := x.record.head().open, blank
	known := x.record.heldHost(open, host)
	if view.readLists(ctx, x.record, r, host, newest) != nil {
		if known.Key == nil {
			return x.searchInstead(ctx, host)
		}
		view = blank
		view.Key = known.Key
		if settled := min(newest, x.record.settled.Load()); settled > 0 {
			if err := view.readLists(ctx, x.record, r, hex.EncodeToString(known.Key), settled); err != nil {
				return page{}, err
			}
		}
	}
	view.Name = cmp.Or(known.Name, view.Name)
	if newest == open.GetNumber() && open.GetSeal() != nil {
		view.addHeldEpoch(ctx, x.record, open)
	}
	return view.page(), nil
}

// addHeldEpoch puts the host's held record of the open epoch first, if there is one.
func (v *historyView) addHeldEpoch(ctx context.Context, r *record, open *pb.Epoch) {
	var shown *pb.HostRecord
	earlier := v.Epochs
	if len(earlier) > 0 && earlier[0].GetEpoch() == open.GetNumber() {
		shown, earlier = earlier[0].HostRecord, earlier[1:]
	}
	if held, err := r.heldRecord(ctx, open, hex.EncodeToString(v.Key), shown); err == nil {
		v.Epochs = append([]pastEpoch{{HostRecord: held}}, earlier...)
	}
}

// readLists reads the host's epochs and lines from newest back, and takes its name from them.
func (v *historyView) readLists(ctx context.Context, r *record, asked *http.Request, host string, newest uint64) error {
	oldest, err := v.readEpochs(ctx, r, host, newest)
	if err != nil {
		return err
	}
	ask := &pb.ListStatementRequest{Host: host, FirstEpoch: oldest, LastEpoch: newest, PageSize: linesAPage, PageToken: asked.URL.Query().Get("line")}
	if err := v.readLines(ctx, r, ask); err != nil {
		return err
	}
	// An idle account's page covers many epochs, and so should the step to the next.
	v.placeNewer(asked, max(newest-oldest+1, epochsAPage))
	if len(v.Lines) > 0 {
		v.Name = v.Lines[0].GetName()
	} else if len(v.Epochs) > 0 {
		v.Name = v.Epochs[0].GetName()
	}
	return nil
}

// searchInstead leads to the hosts that have had a name, when no quorum can say which has it now.
func (x *Explorer) searchInstead(ctx context.Context, name string) (page, error) {
	if err := x.record.readDirectory(ctx, x.record.settled.Load()); err != nil {
		return page{}, err
	}
	if found, _ := x.record.directory.find(name); len(found) == 0 {
		return page{}, errNoQuorum
	}
	return page{redirect: "/search?" + url.Values{"q": {name}}.Encode()}, nil
}

// readEpochs lists the host's epochs from newest back, and returns the oldest that it searched. A
// history's page token is an epoch's number, and one that is settled needs no quorum.
func (v *historyView) readEpochs(ctx context.Context, r *record, host string, newest uint64) (oldest uint64, _ error) {
	ask := &pb.ListHistoryRequest{Host: host, PageSize: epochsAPage, PageToken: fmt.Sprint(newest)}
	listed, err := callAndKeep(ctx, r, (*client.Client).ListHistory, ask)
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
