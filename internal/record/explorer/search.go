package explorer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strings"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// searchView is one page of the hosts that match a text.
type searchView struct {
	pager
	Query string
	Hosts []entry
	// Searched of the Sealed epochs have been read.
	Searched, Sealed uint64
	NoQuorum         bool
}

// search leads to the host or the epoch that the text names, or else lists the hosts that it is part of.
func (x *Explorer) search(ctx context.Context, r *http.Request) (page, error) {
	text := protocol.CanonicalHost(strings.TrimSpace(r.URL.Query().Get("q")))
	number, err := askedPage(r)
	if err != nil {
		return page{}, err
	}
	if key, isKey := protocol.ParseKey(text); isKey {
		return page{redirect: fmt.Sprintf("/hosts/%x", key)}, nil
	}
	h := x.record.head()
	if address := x.addressOf(ctx, h, text); address != "" {
		return page{redirect: address}, nil
	}
	newest, err := x.record.lastSealed(ctx, h)
	if err != nil && pb.ReasonOf(err) != pb.Reason_REASON_NOT_SEALED {
		return page{}, err
	}
	if err := x.record.readDirectory(ctx, newest.GetNumber()); err != nil {
		return page{}, err
	}
	if x.record.studying.Acquire(ctx, 1) != nil {
		return page{}, errBusy
	}
	defer x.record.studying.Release(1)
	found, searched := x.record.directory.find(text)
	slices.SortFunc(found, func(a, b entry) int {
		if a.Name != b.Name {
			return cmp.Compare(a.Name, b.Name)
		}
		return bytes.Compare(a.Key, b.Key)
	})
	view := searchView{Query: text, Searched: searched, Sealed: newest.GetNumber(), NoQuorum: h.err != nil}
	view.Hosts, view.pager = turnTo(r, number, found)
	return page{template: "search", Title: "Search", Section: "Hosts", Data: view, Live: searched < view.Sealed}, nil
}

// addressOf returns the page of the epoch or the account that has, or had, exactly this name, or "".
func (x *Explorer) addressOf(ctx context.Context, h head, text string) string {
	number, err := positive(strings.TrimPrefix(strings.ToLower(text), "epoch "), "")
	if err == nil && number <= max(h.open.GetNumber(), x.record.settled.Load()) {
		return fmt.Sprint("/epochs/", number)
	}
	if h.err != nil || protocol.CheckName(text) != nil {
		return ""
	}
	// A statement also knows the names of accounts that are gone.
	found, err := recordAPI{x.record}.ListStatement(ctx, &pb.ListStatementRequest{Host: text, PageSize: 1})
	if err != nil {
		return ""
	}
	return fmt.Sprintf("/hosts/%x", found.GetHost())
}

// matcher finds the hosts whose names hold the text, in any case, or whose keys start with it.
func matcher(text string) func(name string, key []byte) bool {
	// A shorter start of a key would match many hosts by chance.
	const shortestKey = 6
	text = strings.ToLower(protocol.CanonicalHost(strings.TrimSpace(text)))
	mayBeKey := len(text) >= shortestKey && strings.Trim(text, "0123456789abcdef") == ""
	return func(name string, key []byte) bool {
		return text == "" || strings.Contains(strings.ToLower(name), text) ||
			mayBeKey && strings.HasPrefix(hex.EncodeToString(key), text)
	}
}
