// Command record times the replicated log through real keepers, in three sites with delayed links between them.
// It measures a lone claim at a keeper far from the leader, a burst of claims as relays pass them on,
// a second burst during which the leader's site freezes, and the lone claim again. The last line is JSON.
//
//	go build -o bin/ ./cmd/assay ./bench/record && bin/record bin/assay
//	bin/record -keepers 5 -earlier-rules old/assay
//	go build -C bench/cometbft -o ../../bin/ ./cmd/bench && bin/record -cometbft bin/bench
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	sites = 3
	// lonePosts are timed one after another, for each figure.
	lonePosts = 30
	// followedPosts come from real clients while the site freezes, and must find another keeper by themselves.
	followedPosts = 200
	freezeAfter   = 300 * time.Millisecond
	// patience ends a step that does not finish, as when too few keepers are left.
	patience = 15 * time.Second
)

var (
	keepers      = flag.Int("keepers", 6, "how many keepers are dealt to the sites in turn")
	oneWay       = flag.Duration("one-way", 40*time.Millisecond, "the delay between two sites")
	posts        = flag.Int("posts", 100_000, "the claims that arrive within a second")
	peakPosts    = flag.Int("peak", 100_000, "the same while the leader's site freezes")
	earlierRules = flag.Bool("earlier-rules", false, "found the network under the rules of the release before, for its program")
	cometBFT     = flag.Bool("cometbft", false, "the program is bench/cometbft's")
	profile      = flag.String("profile", "", "write keeper 1's CPU profile of the first burst to this `file`")
)

// figures are in milliseconds. One is -1 if some post was not acknowledged in time.
type figures struct {
	FarMedian int64 `json:"far_p50"`
	FarMost   int64 `json:"far_max"`
	// Burst is from the first post's arrival to the last one's answer, and BurstCPU what all keepers spent meanwhile.
	Burst    int64 `json:"burst"`
	BurstCPU int64 `json:"burst_cpu"`
	// These are the longest waits of a post at a keeper that lives, and of one whose client may have to leave a frozen keeper.
	FreezeRelayed  int64 `json:"freeze_relayed"`
	FreezeFollowed int64 `json:"freeze_clients"`
	LostMedian     int64 `json:"site_lost_p50"`
	LostMost       int64 `json:"site_lost_max"`
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

// check panics, so that deferred calls stop the keepers.
func check(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	flag.Parse()
	if flag.NArg() != 1 {
		log.Fatal("name the keepers' program")
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	dir := must(os.MkdirTemp("", "assay-record-"))
	defer os.RemoveAll(dir)
	n := found(dir, *posts+2*lonePosts+followedPosts)
	defer n.kill()
	n.start(ctx, flag.Arg(0))
	check(json.NewEncoder(os.Stdout).Encode(n.measure(ctx)))
}

func (n *network) measure(ctx context.Context) (f figures) {
	spare := *posts
	first, raises := n.questions(*posts, 0), n.questions(min(*peakPosts, *posts), 1)
	f.FarMedian, f.FarMost = n.timeLonePosts(ctx, n.farKeeper(n.ids), spare)

	if *profile != "" {
		go n.saveProfile()
	}
	before := n.cpu()
	_, f.Burst = n.relay(ctx, n.ids, first)
	f.BurstCPU = (n.cpu() - before).Milliseconds()
	time.Sleep(2 * time.Second)

	lost := siteOf(n.leader())
	living := slices.DeleteFunc(slices.Clone(n.ids), func(id uint64) bool { return siteOf(id) == lost })
	clients := n.connectClients(ctx)
	time.AfterFunc(freezeAfter, func() { n.freeze(lost) })
	var both sync.WaitGroup
	both.Go(func() { f.FreezeRelayed, _ = n.relay(ctx, living, raises) })
	both.Go(func() { f.FreezeFollowed = n.timeClients(ctx, clients, spare+lonePosts) })
	both.Wait()
	time.Sleep(3 * time.Second)

	f.LostMedian, f.LostMost = n.timeLonePosts(ctx, n.farKeeper(living), spare+lonePosts+followedPosts)
	fmt.Fprintln(os.Stderr, "the leader is now keeper", n.leader())
	return f
}
