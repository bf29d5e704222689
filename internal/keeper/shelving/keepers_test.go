package shelving_test

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/keeper/statements"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/shelf"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func get[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// answersOnEpoch1 asks a keeper all kinds of questions.
func answersOnEpoch1(ctx context.Context, c *keepertest.Cluster, id uint64) []proto.Message {
	const host = "host-1"
	k := c.Client.At(id)
	var proven *pb.GetProofResponse
	c.Until("it proves a fact", func() bool {
		var err error
		proven, err = k.GetProof(ctx, &pb.GetProofRequest{Facts: []uint64{0}})
		return err == nil
	})
	answers := []proto.Message{
		proven.GetProof().GetInclusions()[0].GetFact(),
		get(k.GetVerdict(ctx, &pb.GetVerdictRequest{Epoch: 1, Host: host})),
		get(k.GetCommittee(ctx, &pb.GetCommitteeRequest{Epoch: 1, Host: host})),
		get(k.ListHosts(ctx, &pb.ListHostsRequest{Epoch: 1})),
		get(k.ListHistory(ctx, &pb.ListHistoryRequest{Host: hex.EncodeToString(c.Hosts[1].Public()), PageToken: "1"})),
		get(k.ListStatement(ctx, &pb.ListStatementRequest{Host: hex.EncodeToString(c.Hosts[1].Public()), LastEpoch: 1})),
	}
	for item, err := range k.ExportWithoutOpenings(ctx, 1) {
		answers = append(answers, get(item, err))
		if item.GetEpoch().GetWeights() != nil {
			answers = append(answers, weightOnEpoch1(ctx, c, k, host))
		}
	}
	return answers
}

func weightOnEpoch1(ctx context.Context, c *keepertest.Cluster, k *client.Client, host string) (p *pb.Proof) {
	c.Until("it proves a weight", func() bool {
		var err error
		p, _, err = k.ProveWeight(ctx, 1, host)
		return err == nil
	})
	return p
}

// inBuckets is a network whose keepers have a bucket, and feed a backup in one.
type inBuckets struct {
	*keepertest.Cluster
	t *testing.T
	// place returns a place as a keeper reaches it.
	place func(keeper uint64, prefix string) string
	want  []proto.Message
}

func dataOf(config keeper.Config) string {
	return filepath.Join(filepath.Dir(string(config.Keys)), "data")
}

// playInBuckets returns once epoch 1 has left every disk.
func playInBuckets(t *testing.T, place func(keeper uint64, prefix string) string) *inBuckets {
	n := &inBuckets{t: t, place: place}
	n.Cluster = keepertest.New(t, keepertest.Options{Keepers: 3, Configure: func(id uint64, config *keeper.Config) {
		own := get(bucket.Open(t.Context(), place(id, "epochs"), nil))
		config.Data, config.KeepOpenings = get(disk.OS(dataOf(*config))), 1
		config.Bucket = keeper.BucketConfig{Bucket: own, Claim: backup.Claim}
		config.Backup = &backup.Stream{
			Bucket: get(bucket.Open(t.Context(), place(id, "backup"), nil)), KeepersBucket: own,
			Data: dataOf(*config), Network: config.Network, Genesis: config.Genesis, KeepOpenings: config.KeepOpenings,
		}
	}})
	get(0, n.AsOperator().AddBackups(t.Context(), 0, 0))
	n.Play()
	n.want = answersOnEpoch1(t.Context(), n.Cluster, n.Leader().GetKeeper())
	n.Play()
	n.Play()
	for id := uint64(1); id <= 3; id++ {
		n.wantSameAnswers(id)
	}
	return n
}

func (n *inBuckets) wantSameAnswers(id uint64) {
	n.t.Helper()
	folder := get(disk.OS(filepath.Join(n.Layout.Data(id), setup.ArchiveFolder)))
	n.Until("epoch 1 has left the disk", func() bool {
		return shelf.New(folder, nil).InBucket(archive.File{Epoch: 1, Part: archive.Index})
	})
	if !slices.EqualFunc(answersOnEpoch1(n.t.Context(), n.Cluster, id), n.want, proto.Equal) {
		n.t.Errorf("keeper %d gives other answers from its bucket", id)
	}
}

func (n *inBuckets) loseDisk(id uint64) {
	n.Stop(id)
	get(0, os.RemoveAll(n.Layout.Data(id)))
}

// refillAndFoundAgain loses one disk, and then all of them just after a payment.
func (n *inBuckets) refillAndFoundAgain() {
	t, ctx := n.t, n.t.Context()
	n.loseDisk(3)
	n.Start(3)
	n.Leader()
	n.wantSameAnswers(3)

	get(n.AsOperator().Transfer(ctx, "last", []csvfile.Amount{{Name: "host-1", Amount: 7}}, operator.Debit))
	fundsAt := func(c *client.Client) uint64 {
		account := get(c.GetAccount(ctx, &pb.GetAccountRequest{Host: "host-1"})).GetAccount()
		return account.GetBalance() + account.GetBond()
	}
	paid := fundsAt(n.Client)
	for id := uint64(1); id <= 3; id++ {
		n.loseDisk(id)
	}
	for _, prefix := range []string{"epochs/keeper-1", "backup"} {
		b := get(backup.Open(n.place(1, prefix)))
		get(0, b.Verify(ctx))
		get(0, b.Restore(ctx, filepath.Join(t.TempDir(), "data"), n.Network))
	}
	books := get(get(backup.Open(n.place(1, "backup"))).Books(ctx))
	heir := keepertest.New(t, keepertest.Options{From: books.Checkpoint})
	if got := fundsAt(heir.Client); got != paid || !books.Awaited {
		t.Errorf("in the new network the host has %d, and it had %d; payments waited: %t", got, paid, books.Awaited)
	}
	used := get(bucket.Open(ctx, n.place(1, "epochs/keeper-1"), nil))
	if err := backup.Claim(used, heir.Network, heir.Genesis); !strings.Contains(fmt.Sprint(err), "another network") {
		t.Errorf("the new network's claim to the old one's bucket gives %v", err)
	}
}

func TestANetworkInBuckets(t *testing.T) {
	testmode.Full(t)
	store := new(buckettest.Server)
	server := httptest.NewServer(store)
	t.Cleanup(server.Close)
	n := playInBuckets(t, func(_ uint64, prefix string) string {
		return get(buckettest.Place(t.TempDir(), server.URL, "assay/"+prefix))
	})

	// The restart empties what the keeper has kept of its reads.
	n.Stop(1)
	config := n.Config(1)
	config.Bucket = keeper.BucketConfig{}
	if _, err := keeper.Open(config); !errors.Is(err, shelf.ErrNoBucket) {
		t.Fatalf("a start without the bucket gives %v", err)
	}
	store.Fail(buckettest.Hung)
	n.Start(1)
	n.Leader()
	ctx, giveUp := context.WithCancel(t.Context())
	var waiting sync.WaitGroup
	for range 4 * runtime.GOMAXPROCS(0) {
		waiting.Go(func() {
			for ctx.Err() == nil {
				_, err := n.Client.At(1).GetHost(ctx, &pb.GetHostRequest{Epoch: 1, Host: "host-1"})
				if ctx.Err() == nil && !client.Retryable(err) {
					t.Errorf("while the store hangs, a look-up gives %v", err)
					return
				}
			}
		})
	}
	n.Play()
	get(n.Client.At(1).GetVerdict(ctx, &pb.GetVerdictRequest{Epoch: 4, Host: "host-1"}))
	giveUp()
	waiting.Wait()
	store.Fail(buckettest.None)
	server.CloseClientConnections()

	n.refillAndFoundAgain()
}

func TestSlipsAreToldFromPlainDebitsWithoutTheBucket(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	tellSlipsWithoutTheBucket(t, nil)
}

func TestSlipsAreToldWithoutTheBucketUnderRules5(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	if c := tellSlipsWithoutTheBucket(t, keepertest.BooksOfRules(t, protocol.Version5)); protocol.RulesOf(c.Epoch()) != protocol.Version5 {
		t.Error("the network has left rules 5")
	}
}

func tellSlipsWithoutTheBucket(t *testing.T, from *pb.Checkpoint) *keepertest.Cluster {
	t.Helper()
	store := new(buckettest.Server)
	c := keepertest.New(t, keepertest.Options{From: from, Configure: func(_ uint64, config *keeper.Config) {
		config.KeepOpenings, config.Bucket = 1, keeper.BucketConfig{Bucket: store.Open(t, "epochs"), Claim: backup.Claim}
	}})
	const credited = 6
	amountOf := func(amount uint64) []csvfile.Amount { return []csvfile.Amount{{Name: "host-1", Amount: amount}} }
	get(c.AsOperator().Transfer(t.Context(), "old", amountOf(credited), operator.Credit))
	for range 3 {
		c.Play()
	}
	folder := get(c.Disk(1).Sub(setup.ArchiveFolder))
	c.Until("epoch 1 has left the disk", func() bool {
		return shelf.New(folder, nil).InBucket(archive.File{Epoch: 1, Part: archive.Index})
	})
	c.Until("the index has caught up", func() bool {
		return slices.Contains(get(get(c.Disk(1).Sub(statements.Folder)).List()), archive.File{Epoch: 1, Part: "transfers-1"}.Name())
	})
	store.Fail(buckettest.Down)
	c.Stop(1) // so that it forgets what it has fetched
	c.Start(1)
	c.Leader()
	o := c.AsOperator()
	o.Cautious, o.Client = true, get(client.New(c.Network, client.Options{}))
	defer o.Client.Close()
	_, err := o.Transfer(t.Context(), "slip", amountOf(credited), operator.Debit)
	if !errors.Is(err, operator.ErrNeedsForce) {
		t.Errorf("a debit that may undo the old credit gives %v", err)
	}
	get(o.Transfer(t.Context(), "plain", amountOf(credited+1), operator.Debit))
	return c
}
