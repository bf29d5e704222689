package explorer

import (
	"context"
	"fmt"
	"mime"
	"net/http"
	"net/url"
	"slices"
	"time"

	"kestrelgrid.example/assay/client"
	rows "kestrelgrid.example/assay/internal/inspect/results"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// docs/explorer.md states these limits.
const (
	// linesAPage is enough for a page of epochs with a fee, a reward and a debit each.
	linesAPage = 3 * epochsAPage
	// linesACall keeps each of a download's calls short, since pages wait behind it.
	linesACall      = 200
	downloadsAtOnce = 4
)

// recordAPI makes the calls of package explain within the budget.
type recordAPI struct{ *record }

func (r recordAPI) GetEpoch(ctx context.Context, ask *pb.GetEpochRequest) (*pb.GetEpochResponse, error) {
	e, err := r.settledEpoch(ctx, ask.GetEpoch())
	return &pb.GetEpochResponse{Epoch: e}, err
}

func (r recordAPI) GetHost(ctx context.Context, ask *pb.GetHostRequest) (*pb.GetHostResponse, error) {
	return callAndKeep(ctx, r.record, (*client.Client).GetHost, ask)
}

// GetAccount needs a quorum, and a settled epoch's page does not. So the held record has no account that it has not kept.
func (r recordAPI) GetAccount(ctx context.Context, ask *pb.GetAccountRequest) (*pb.GetAccountResponse, error) {
	found, err := callAndKeep(ctx, r.record, (*client.Client).GetAccount, ask)
	if r.held && lacksQuorum(err) {
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "no account is held")
	}
	return found, err
}

func (r recordAPI) ListHistory(ctx context.Context, ask *pb.ListHistoryRequest) (*pb.ListHistoryResponse, error) {
	return callAndKeep(ctx, r.record, (*client.Client).ListHistory, ask)
}

func (r recordAPI) ListOrders(ctx context.Context, ask *pb.ListOrdersRequest) (*pb.ListOrdersResponse, error) {
	return call(ctx, r.record, (*client.Client).ListOrders, ask)
}

func (r recordAPI) ListStatement(ctx context.Context, ask *pb.ListStatementRequest) (*pb.ListStatementResponse, error) {
	return callAndKeep(ctx, r.record, (*client.Client).ListStatement, ask)
}

// download sends a host's whole statement as CSV, oldest line first. Without a quorum it ends with the last settled epoch.
func (x *Explorer) download(w http.ResponseWriter, r *http.Request) {
	refuse := func(err error) { x.render(problem(err)).write(w) }
	if !x.downloads.TryAcquire(1) {
		refuse(errBusy)
		return
	}
	defer x.downloads.Release(1)
	host, err := askedHost(r)
	if err != nil {
		refuse(err)
		return
	}
	h := x.record.head()
	last := max(h.open.GetNumber(), x.record.settled.Load())
	if last == 0 {
		refuse(h.err)
		return
	}
	if h.err != nil {
		ctx, cancel := context.WithTimeout(r.Context(), heldTimeout)
		defer cancel()
		if host, err = x.held().record.heldKey(ctx, host); err != nil {
			refuse(err)
			return
		}
	}
	begun := false
	list := func(ctx context.Context, ask *pb.ListStatementRequest) (*pb.ListStatementResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, pageTimeout)
		defer cancel()
		page, err := call(ctx, x.record, (*client.Client).ListStatement, ask)
		if err == nil && !begun {
			begun = true
			describeDownload(w.Header(), fmt.Sprintf("statement-%.6x-to-epoch-%d.csv", page.GetHost(), last))
		}
		// A long statement may take longer than a page. This fails only if the viewer has gone.
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(pageTimeout))
		return page, err
	}
	ask := &pb.ListStatementRequest{Host: host, LastEpoch: last, OldestFirst: true, PageSize: linesACall}
	switch err := rows.WriteStatementCSV(w, client.StatementPages(r.Context(), ask, list)); {
	case err != nil && begun:
		// Cutting the connection keeps a browser from saving part of a statement as if it were whole.
		panic(http.ErrAbortHandler)
	case err != nil:
		refuse(err)
	}
}

func describeDownload(header http.Header, name string) {
	header.Set("Content-Type", "text/csv; charset=utf-8")
	header.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": name}))
}

// readLines lists the host's lines in the epochs that the page covers. If they
// do not fit, the page ends where they do, and the next one starts there.
func (v *historyView) readLines(ctx context.Context, r *record, ask *pb.ListStatementRequest) error {
	listed, err := recordAPI{r}.ListStatement(ctx, ask)
	if err != nil {
		return err
	}
	v.Key, v.Lines = listed.GetHost(), listed.GetLines()
	if listed.GetNextPageToken() == "" {
		return nil
	}
	reached := ask.GetLastEpoch()
	if len(v.Lines) > 0 {
		reached = v.Lines[len(v.Lines)-1].GetEpoch()
	}
	v.Older = "?" + url.Values{"from": {fmt.Sprint(reached)}, "line": {listed.GetNextPageToken()}}.Encode()
	v.Epochs = slices.DeleteFunc(v.Epochs, func(e pastEpoch) bool { return e.GetEpoch() < reached })
	return nil
}
