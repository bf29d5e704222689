package keeper_test

import (
	"crypto/ed25519"
	"errors"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestWithoutAQuorumOnlyFinalAnswersAreGiven(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, ctx := keepertest.New(t, keepertest.Options{Keepers: 3}), t.Context()
	e := c.Seal(c.Hosts...)
	c.Open(e, c.Hosts[0])
	c.Vote(e, c.Hosts...)
	verdict, lone := awaitVerdict(t, c, 1, 1), c.Client.At(1)
	watched := make(chan error, 1)
	go func() { watched <- failure(lone.Watch(ctx, &pb.WatchRequest{AfterRevision: 1 << 60, WaitMs: 30_000})) }()
	c.Stop(2)
	c.Stop(3)

	wantEqual(t, get(verdictOf(t, c, 1, 1)), verdict)
	wantReason(t, pb.Reason_REASON_UNAVAILABLE, failure(lone.PostOpening(ctx, c.Hosts[1].Opening(e))))
	wantReason(t, pb.Reason_REASON_UNAVAILABLE, failure(lone.PostOpening(ctx, c.Hosts[0].Opening(e))))
	for _, absent := range []*pb.GetVerdictRequest{{Epoch: 1, Host: "host-1"}, {Epoch: 1, Host: "nobody"}, {Epoch: 2, Host: "host-0"}} {
		wantReason(t, pb.Reason_REASON_UNAVAILABLE, failure(lone.GetVerdict(ctx, absent)))
	}
	wantReason(t, pb.Reason_REASON_UNAVAILABLE, <-watched)
	client, url := web(t, c, true)
	c.Until("it says that it is not ready", func() bool {
		code, _ := fetch(client, url+"/readyz", "")
		return code == http.StatusServiceUnavailable
	})
	c.Until("it asks hosts to wait longer as the outage lasts", func() bool {
		refusal, _ := errors.AsType[*pb.Refusal](failure(lone.PostOpening(ctx, c.Hosts[1].Opening(e))))
		return refusal.GetReason() == pb.Reason_REASON_UNAVAILABLE && refusal.GetRetryAfterMs() >= 500
	})
	if code, _ := fetch(client, url+"/livez", ""); code != http.StatusOK {
		t.Errorf("/livez gives %d", code)
	}
}

func TestAcknowledgedBallotsSurviveAPowerCut(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	e := c.Seal(c.Hosts...)
	c.Open(e, c.Hosts...)
	c.Vote(e, c.Hosts[:2]...)
	voted := c.Epoch().GetCounts().GetSlotsVoted()
	for id := uint64(1); id <= 3; id++ {
		c.Stop(id)
		c.Disk(id).Crash(nil)
	}
	for id := uint64(1); id <= 3; id++ {
		c.Start(id)
	}
	if after := c.Epoch().GetCounts().GetSlotsVoted(); voted == 0 || after != voted {
		t.Errorf("%d slots had voted, and now %d have", voted, after)
	}
}

func TestEpochGoesOnWithoutItsLeader(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3, Hosts: 12})
	e := c.Seal(c.Hosts...)
	c.Stop(c.Leader().GetKeeper())
	c.Open(e, c.Hosts...)
	c.Vote(e, c.Hosts...)
	c.Until("every claim has passed", func() bool { return c.Epoch().GetCounts().GetPassed() == 12 })
}

func TestEmptyKeeperIsRefilledAcrossCompaction(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3, Configure: func(_ uint64, config *keeper.Config) { config.KeepOpenings = 1 }})
	c.Play()
	c.Play()
	want := awaitExport(t, c, 1, 2)
	awaitExport(t, c, 2, 2)
	c.Stop(3)
	c.Disk(3).Wipe()
	c.Start(3)
	c.Leader()

	if got := awaitExport(t, c, 3, 2); !slices.EqualFunc(got, want, func(a, b *pb.ExportResponse) bool { return proto.Equal(a, b) }) {
		t.Error("the refilled keeper exports another epoch 2")
	}
	wantEqual(t, get(verdictOf(t, c, 3, 1)), get(verdictOf(t, c, 1, 1)))
	wantReason(t, pb.Reason_REASON_NOT_FOUND, failure(exportOf(t, c, 3, 1)))
	ballots := 0
	for item, err := range c.Client.At(3).ExportWithoutOpenings(t.Context(), 1) {
		for _, command := range get(item, err).GetEntry().GetBatch().GetCommands() {
			if command.GetBallot() != nil {
				ballots++
			}
		}
	}
	if ballots < len(c.Hosts) {
		t.Errorf("the pruned epoch has kept %d ballots", ballots)
	}
	// It counts again: the seed now needs its share.
	c.Stop(1)
	c.Seal()
}

func TestDriftedKeeperHaltsAndIsRefilled(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	drift := false
	c := keepertest.New(t, keepertest.Options{Keepers: 3, Configure: func(_ uint64, config *keeper.Config) {
		if drift {
			config.Genesis = proto.CloneOf(config.Genesis)
			config.Genesis.GetAccounts()[0].Weight++
		}
	}})
	// Only keepers 1 and 2 sign the seed, so that a majority is sure to attest its state.
	c.Stop(3)
	c.Seal()
	drift = true
	c.Start(3)
	if reason := c.Halt(3); !errors.Is(reason, ledger.ErrDrift) || !strings.Contains(reason.Error(), "refill") {
		t.Fatalf("it halted with %v", reason)
	}
	drift = false
	c.Disk(3).Wipe()
	c.Start(3)
	c.Leader()
	wantEqual(t, get(c.Client.At(3).GetEpoch(t.Context(), new(pb.GetEpochRequest))).GetEpoch().GetSeal(), c.Epoch().GetSeal())
}

func TestFailingDiskHaltsTheKeeperAndAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	for _, cause := range []error{syscall.EIO, syscall.ENOSPC} {
		c := keepertest.New(t, keepertest.Options{})
		claim := c.Hosts[0].Claim(c.Epoch())
		c.Disk(1).SetFailSync(errors.Is(cause, syscall.EIO))
		c.Disk(1).SetFull(errors.Is(cause, syscall.ENOSPC))
		wantReason(t, pb.Reason_REASON_UNAVAILABLE, failure(c.Client.At(1).PostClaim(t.Context(), claim)))
		if reason := c.Halt(1); !errors.Is(reason, cause) {
			t.Errorf("it halted with %v, want %v", reason, cause)
		}
	}
}

func TestOnlyTheOperatorVouchesAndOnlyForOneStart(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	vouch := func(id uint64, key ed25519.PrivateKey, startID []byte) error {
		signature := ed25519.Sign(key, protocol.VouchHash(c.Operator.Network, id, startID))
		return failure(c.Client.At(id).Vouch(t.Context(), &pb.VouchRequest{Signature: signature}))
	}
	earlier := c.Answer(1).GetStartId()
	for id := uint64(1); id <= 3; id++ {
		c.Stop(id)
	}
	for id := uint64(1); id <= 2; id++ {
		c.Start(id)
		c.Until("it says that it waits", func() bool { s := c.Status(id); return s.GetRecovering() && s.GetWaiting() != "" })
	}
	wantReason(t, pb.Reason_REASON_BAD_SIGNATURE, vouch(1, c.Hosts[0].Key, c.Answer(1).GetStartId()))
	wantReason(t, pb.Reason_REASON_BAD_SIGNATURE, vouch(1, c.Operator.Key, earlier))
	if c.Status(1).GetReady() {
		t.Fatal("two restarted keepers of three went on by themselves")
	}
	if err := errors.Join(vouch(1, c.Operator.Key, c.Answer(1).GetStartId()), vouch(2, c.Operator.Key, c.Answer(2).GetStartId())); err != nil {
		t.Fatal(err)
	}
	c.Leader()
}

func TestWrongKeysAndFoldersAreRefusedAtStart(t *testing.T) {
	t.Parallel()
	c, other := keepertest.New(t, keepertest.Options{Keepers: 2}), keepertest.New(t, keepertest.Options{})
	c.Stop(1)
	c.Stop(2)
	replace := func(name string, from keys.Folder) func(*keeper.Config) {
		return func(config *keeper.Config) {
			mixed := keys.Folder(t.TempDir())
			if err := errors.Join(os.CopyFS(string(mixed), os.DirFS(string(config.Keys))), os.WriteFile(mixed.Path(name), get(os.ReadFile(from.Path(name))), 0o600)); err != nil {
				t.Fatal(err)
			}
			config.Keys = mixed
		}
	}
	for want, spoil := range map[string]func(*keeper.Config){
		"is not the key that the network file gives": func(config *keeper.Config) { config.Keys = other.Layout.Keys(1) },
		"no such file":                 func(config *keeper.Config) { config.Keys = keys.Folder(t.TempDir()) },
		"another keeper's data folder": func(config *keeper.Config) { config.Data = c.Disk(2) },
		"is not the key":               replace(keys.SigningFile, c.Layout.Keys(2)),
		"does not match":               replace(keys.TLSKeyFile, c.Layout.Keys(2)),
		"seed share of keeper 2":       replace("share-1.key", c.Layout.Keys(2)),
		"not a seed share of this":     replace("share-1.key", other.Layout.Keys(1)),
	} {
		config := c.Config(1)
		spoil(&config)
		if _, err := keeper.Open(config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestStatusSaysHowFarTheDiskReachesWithoutAQuorum(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	c.Seal(c.Hosts...)
	before := c.Leader()
	id := before.GetKeeper()
	for other := uint64(1); other <= 3; other++ {
		c.Stop(other)
	}
	c.Start(id)
	var s *pb.GetStatusResponse
	c.Until("it answers", func() bool {
		s = c.Status(id)
		return s != nil
	})
	if s.GetDiskIndex() < before.GetApplied() || s.GetDiskTerm() != before.GetTerm() ||
		s.GetDiskStamp() < before.GetAppliedAt() {
		t.Errorf("it had %v, and now has %v", before, s)
	}
}
