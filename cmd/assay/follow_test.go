package main

import (
	"crypto/rand"
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestFollowStartsAtAnEpochWithNoticesAndLeavesTheOldFeedAsItWas(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3, Newcomers: 1})
	c.Play()
	newcomer := c.Hosts[len(c.Hosts)-1].Name
	expectOn(t, c, banCommand(), 0, "", newcomer, "--reason", "<fraud>")
	expectOn(t, c, unbanCommand(), 0, "", newcomer)
	expectOn(t, c, leaseCommand(), 0, "", "--id", "rent", "host-1", "--epochs", "5")
	expectOn(t, c, paramsCommand(), 0, "", "--fee", "9")
	c.Play()
	type item struct {
		Cursor, Type, Name, Reason string
		Epoch                      uint64
		LeasedUntil                uint64 `json:"leased_until"`
		Params                     struct{ Fee string }
		Head                       struct{ Rows string }
	}
	follow := func(args ...string) (items []item, types map[string]item) {
		types = map[string]item{}
		for line := range strings.Lines(expectOn(t, c, followCommand(), 0, "", append(args, "--json", "--to", "2")...)) {
			var one item
			noError(t, json.Unmarshal([]byte(line), &one))
			items, types[one.Type] = append(items, one), one
		}
		return items, types
	}
	items, types := follow("--from", "2")
	if types["ban"].Reason != "<fraud>" || types["unban"].Name != newcomer || types["lease"].LeasedUntil < 6 || types["settings"].Params.Fee != "9" ||
		types["weights"].Head.Rows != "5" || items[0].Epoch != 2 || items[len(items)-1].Type != "books" {
		t.Errorf("from epoch 2, the feed has %+v", items)
	}
	for _, more := range [][]string{nil, {"--from", "now"}} {
		if resumed, _ := follow(append(more, "--cursor", items[0].Cursor)...); !slices.Equal(resumed, items[1:]) {
			t.Errorf("with %v it goes on with %+v", more, resumed)
		}
	}
	if _, old := follow(); len(old) != len([]string{"outcome", "line", "books"}) {
		t.Errorf("with no --from, the feed has %+v", old)
	}
	expectOn(t, c, followCommand(), 0, `until it is lifted: "<fraud>"`, "--from", "1", "--to", "2")
	expectOn(t, c, followCommand(), exitBadInput, "has not reached epoch 9", "--from", "9")
	c.RunPast(c.Leader().GetAppliedAt() + time.Minute.Milliseconds()) // so that epoch 2 has not settled while the command waited
	for from, refusal := range map[string]string{"0": "--from takes", "soon": "--from takes", "-1": "--from takes", "99999999999999999999": "--from takes", "3": "is after --to", "now": "is settled"} {
		expectOn(t, c, followCommand(), exitBadInput, refusal, "--from", from, "--to", "2")
	}
}

func TestAFeedFromNowLeavesOutWhatIsPast(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	lease := func(id string) { expectOn(t, c, leaseCommand(), 0, "", "--id", id, "host-1", "--epochs", "5") }
	leaseLater := func() {
		c.Advance(time.Millisecond)
		lease(rand.Text())
	}
	lease("past")
	past := c.Leader().GetAppliedAt()
	c.Until("the lease is past by both clocks", func() bool {
		leaseLater()
		return min(c.Leader().GetAppliedAt(), time.Now().UnixMilli()) > past
	})
	first := make(chan proof.Item, 1)
	go func() {
		for page, err := range c.Client.FeedFromNow(t.Context(), 0) {
			if err == nil {
				first <- page[0]
			}
			return
		}
	}()
	// The feed gives no sign of its start, so leases are given until one is later than that.
	c.Until("an item arrives", func() bool {
		leaseLater()
		return len(first) > 0
	})
	if item := <-first; item.GetNotice().GetLeasedUntil() == 0 || item.GetNotice().GetOrder() == "past" {
		t.Errorf("the feed starts with %v", item.FeedItem)
	}
}

func TestAFeedFromNowHasWhatHappensBeforeItsFirstAnswer(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	asking, reachable := make(chan struct{}), make(chan struct{})
	noteAsking := sync.OnceFunc(func() { close(asking) })
	reader := c.Client.Share(client.Options{Patience: time.Minute, Observe: func(client.Attempt) {
		noteAsking()
		<-reachable
	}})
	first := make(chan string, 1)
	go func() {
		for page, err := range reader.FeedFromNow(t.Context(), 0) {
			if err != nil {
				return
			}
			for _, item := range page {
				if item.GetNotice().GetLeasedUntil() > 0 {
					first <- item.GetNotice().GetOrder()
					return
				}
			}
		}
	}()
	<-asking
	c.RunPast(time.Now().UnixMilli())
	epoch := c.Epoch().GetNumber()
	expectOn(t, c, leaseCommand(), 0, "", "--id", "meanwhile", "host-1", "--epochs", "5")
	c.RunTo(epoch+1, pb.Phase_PHASE_WORK)
	close(reachable)
	c.Until("the feed has a lease", func() bool {
		expectOn(t, c, leaseCommand(), 0, "", "--id", rand.Text(), "host-2", "--epochs", "5")
		return len(first) > 0
	})
	if order := <-first; order != "meanwhile" {
		t.Errorf("the feed's first lease is that of the order %q", order)
	}
}
