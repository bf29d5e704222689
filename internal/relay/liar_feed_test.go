package relay_test

import (
	"slices"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

func TestTheFeedArrivesWholeBesideARelayThatLiesOrIsReplaced(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	n := newNetwork(t, keepertest.Options{}, 2)
	n.Play()
	follow := func(c *client.Client, last uint64) (cursors []proof.Cursor) {
		for page, err := range c.Feed(t.Context(), proof.Cursor{}, last) {
			for _, item := range get(page, err) {
				cursors = append(cursors, item.Cursor)
			}
		}
		return cursors
	}
	want := follow(n.Client, 1)
	var followers sync.WaitGroup
	for name, told := range map[string]lie{
		"empties a page":    {answer: alter(func(r *pb.AskResponse) { r.Answer.Content = nil })},
		"denies the place":  {answer: refuse(connect.CodeNotFound, &pb.Refusal{Reason: pb.Reason_REASON_NOT_FOUND})},
		"asks for another":  {answer: damage},
		"hides the keepers": {answer: keepersGone},
	} {
		told.procedure = api.ProofServiceGetFeedProcedure
		l, line := n.startLiar(told)
		followers.Go(func() {
			if got := follow(line.Client, 1); !slices.Equal(got, want) || !l.lied.Load() {
				t.Errorf("beside a relay that %s, the feed is %v", name, got)
			}
		})
	}
	followers.Wait()

	lasting, got := n.connect(n.file(), n.address(1), false), make(chan []proof.Cursor)
	go func() { got <- follow(lasting.Client, 2) }()
	n.addRelay()
	n.Until("it has the list", func() bool { return len(lasting.Relays().GetRelays()) == 3 })
	for _, first := range []uint64{1, 2} {
		n.stops[first]()
		n.removeRelay(first)
	}
	n.Play()
	if got, want := <-got, follow(n.Client, 2); !slices.Equal(got, want) {
		t.Errorf("once its relays are replaced, the feed is %v", got)
	}
}
