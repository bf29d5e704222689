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
	// NamesUnknown is set if the text could not be looked up as a whole name.
	NamesUnknown bool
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
	address, namesUnknown := x.addressOf(ctx, h, r.URL.Query().Get("q"))
	if address != "" {
		return page{redirect: address}, nil
	}
	newest, err := x.record.readSearchable(ctx, h)
	if err != nil {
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
	view := searchView{Query: text, Searched: searched, Sealed: newest, NamesUnknown: namesUnknown}
	view.Hosts, view.pager = turnTo(r, number, found)
	return page{template: "search", Title: "Search", Section: "Hosts", Data: view, Live: searched < view.Sealed}, nil
}

// readSearchable gives the directory a turn, and returns the newest epoch that it can read.
func (r *record) readSearchable(ctx context.Context, h head) (newest uint64, _ error) {
	if r.held && h.err == nil {
		r.directory.addMembers(h.open.GetNumber(), r.heldMembers(h.open))
		newest = r.settled.Load()
		_ = r.readDirectory(ctx, newest) // the page says how many epochs are read
		return newest, nil
	}
	e, err := r.lastSealed(ctx, h)
	if err != nil && pb.ReasonOf(err) != pb.Reason_REASON_NOT_SEALED {
		return 0, err
	}
	return e.GetNumber(), r.readDirectory(ctx, e.GetNumber())
}

// addressOf returns the page of the account that has, or had, exactly this name, or else of the epoch, or "".
// It reports whether it could not tell if there is such an account.
func (x *Explorer) addressOf(ctx context.Context, h head, text string) (address string, namesUnknown bool) {
	digits, saysEpoch := strings.CutPrefix(strings.ToLower(strings.TrimSpace(text)), "epoch ")
	if number, err := positive(digits, ""); err == nil && number <= max(h.open.GetNumber(), x.record.settled.Load()) {
		address = fmt.Sprint("/epochs/", number)
	}
	if h.err != nil || x.record.held || saysEpoch && address != "" {
		return address, true
	}
	// A name from an earlier release may end in a space.
	for _, name := range slices.Compact([]string{text, strings.TrimSpace(text)}) {
		if protocol.CheckName(protocol.CanonicalHost(name)) != nil {
			continue
		}
		// A statement also knows the names of accounts that are gone.
		found, err := recordAPI{x.record}.ListStatement(ctx, &pb.ListStatementRequest{Host: name, PageSize: 1})
		if err == nil {
			return fmt.Sprintf("/hosts/%x", found.GetHost()), false
		}
		namesUnknown = namesUnknown || pb.ReasonOf(err) != pb.Reason_REASON_NOT_FOUND
	}
	return address, namesUnknown
}

// matcher finds the hosts whose names hold the text, in any case, or whose keys start with it.
func matcher(text string) func(name string, key []byte) bool {
	// A shorter start of a key would match many hosts by chance.
	const shortestKey = 6
	text = strings.ToLower(protocol.CanonicalHost(strings.TrimSpace(text)))
	keyStart := strings.TrimSuffix(text, "…") // as label shows it
	mayBeKey := len(keyStart) >= shortestKey && strings.Trim(keyStart, "0123456789abcdef") == ""
	return func(name string, key []byte) bool {
		return text == "" || strings.Contains(strings.ToLower(name), text) ||
			mayBeKey && strings.HasPrefix(hex.EncodeToString(key), keyStart)
	}
}
