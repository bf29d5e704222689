package explorer

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// search leads to the host or the epoch that the text names, or else to the hosts that it is part of.
func (x *Explorer) search(ctx context.Context, r *http.Request) (page, error) {
	text := protocol.CanonicalHost(strings.TrimSpace(r.URL.Query().Get("q")))
	if key, isKey := protocol.ParseKey(text); isKey {
		return page{redirect: fmt.Sprintf("/hosts/%x", key)}, nil
	}
	if number, err := positive(strings.TrimPrefix(strings.ToLower(text), "epoch "), ""); err == nil {
		if _, _, err := x.record.epoch(ctx, number); err == nil {
			return page{redirect: fmt.Sprint("/epochs/", number)}, nil
		}
	}
	if protocol.CheckName(text) == nil {
		found, err := call(ctx, x.record, x.record.client.GetAccount, &pb.GetAccountRequest{Host: text})
		if pb.ReasonOf(err) != pb.Reason_REASON_NOT_FOUND {
			return page{redirect: fmt.Sprintf("/hosts/%x", found.GetAccount().GetKey())}, err
		}
	}
	e, err := x.record.lastSealed(ctx, x.record.head())
	return page{redirect: fmt.Sprintf("/epochs/%d/hosts?q=%s", e.GetNumber(), url.QueryEscape(text))}, err
}
