package engine

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/consensus/voting"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/knownbug"
)

func TestKnownIssueOffersFarAheadStayInMemoryUncounted(t *testing.T) {
	c := started(t, 3)
	leader, sound := c.leader(), c.followers()[0]
	var messages [][]byte
	for i := range uint64(4 * maxOffers) {
		closing := NewItem(Closing, fmt.Appendf(nil, "%08d", i))
		o := &Offer{Parent: voting.Point{Index: 1_000_000 + i}, Links: slices.Repeat([]Link{closing.Link(0, true)}, 16), Closing: closing.Data}
		about := voting.Statement{Kind: voting.Offer, View: leader.state.View, After: o.Parent.Index, Block: newStretch(o.Parent, o.Links).end()}
		o.Vote = leader.state.Generation.Sign(voting.Vote{Statement: about, Keeper: leader.id}, keys(leader.id).Sign).Vote()
		data := Message{From: leader.id, To: sound.id, Run: leader.self.run, Standing: Current, Body: o}.Encode()
		m, err := DecodeMessage(leader.id, sound.id, data)
		c.must(err)
		sound.Step(m)
		messages = append(messages, data)
	}
	// An item that is wiped with its message is a slice of that, and keeps all of it.
	for _, data := range messages {
		clear(data)
	}
	pinned := 0
	for _, item := range sound.fetching.items {
		if bytes.Equal(item.Data, make([]byte, 8)) {
			pinned++
		}
	}
	knownbug.Want(t, pinned <= maxOffers, "it keeps %d messages of %d bytes each, and counts %d bytes in all", pinned, len(messages[0]), sound.fetching.bytes)
}

func TestKnownIssueAClosingBlockPassesItsLeadersRation(t *testing.T) {
	const keepers = 3
	c := started(t, keepers)
	c.run(3000)
	leader, sound := c.leader(), c.followers()[0]
	nearlyUseUpRations(c.followers()...)
	items := []Item{NewItem(Rejoin, make([]byte, 2*keepers*leftBytes)), NewItem(Closing, EncodeClosing(c.founded, leader.id))}
	for _, item := range items {
		leader.fetching.keep(item)
	}
	draft, _ := leader.draft(voting.Statement{Kind: voting.Offer, View: leader.state.View, After: leader.state.Tip.Index})
	leader.offer(draft, items, leader.chain.at(leader.state.Tip.Index).Stamp)
	c.flush(leader)
	c.run(1000)
	size := junkBytesOn(sound)
	knownbug.Want(t, size <= keepers*leftBytes, "a follower has logged %d bytes, where all rations had %d left", size, keepers*leftBytes)
}

func (c *cluster) bytesOnDisk(k *keeper) (size int64) {
	names, err := k.disk.List()
	c.must(err)
	for _, name := range names {
		content, err := disk.ReadFile(k.disk, name)
		c.must(err)
		size += int64(len(bytes.TrimRight(content, "\x00")))
	}
	return size
}

func TestKnownIssueTinyBatchesTakeFarMoreRoomThanTheyAreCharged(t *testing.T) {
	c := started(t, 3)
	liar, sound := c.followers()[0], c.followers()[1]
	before, charged := c.bytesOnDisk(sound), int64(0)
	for i := range 20 {
		item := junk(fmt.Sprint(i), 15)
		c.tell(liar, c.leader(), &Submit{Item: item})
		c.tell(liar, sound, &Submit{Item: item})
		c.awaitAll(string(item.Data), 2000)
		charged += item.Link(0, true).cost()
	}
	grown := c.bytesOnDisk(sound) - before
	knownbug.Want(t, grown <= 4*charged, "a follower's log grew by %d bytes, and the sender was charged %d", grown, charged)
}

func TestMessagesThatDoNotDecodeFloodNoLog(t *testing.T) {
	r, err := loneRunner(t, memdisk.New())
	if err != nil {
		t.Fatal(err)
	}
	var log strings.Builder
	r.node.cfg.Logger = slog.New(slog.NewTextHandler(&log, nil))
	for range 100 {
		r.Deliver(2, []byte("junk"))
		r.Deliver(3, []byte("junk"))
	}
	if warnings := strings.Count(log.String(), "dropped a message"); warnings != 2 {
		t.Errorf("it warned %d times of two keepers", warnings)
	}
	r.node.warnOf(r.node.link(2), "something else")
	if !strings.Contains(log.String(), "something else") {
		t.Error("bad messages hide another warning")
	}
}
