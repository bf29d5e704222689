package keeper_test

import (
	"bytes"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// hangingFS is a disk on which no file's Sync returns while hang is locked.
type hangingFS struct {
	disk.FS
	hang *sync.RWMutex
}

type hangingFile struct {
	disk.File
	hang *sync.RWMutex
}

func (h hangingFS) Sub(name string) (disk.FS, error) {
	sub, err := h.FS.Sub(name)
	return hangingFS{sub, h.hang}, err
}

func (h hangingFS) Create(name string) (disk.File, error) {
	file, err := h.FS.Create(name)
	return hangingFile{file, h.hang}, err
}

func (h hangingFS) Edit(name string) (disk.File, error) {
	file, err := h.FS.Edit(name)
	return hangingFile{file, h.hang}, err
}

func (h hangingFile) Sync() error {
	h.hang.RLock()
	defer h.hang.RUnlock()
	return h.File.Sync()
}

func TestKeeperWhoseDiskHangsSendsItsHostsAwayUntilItCatchesUp(t *testing.T) {
	t.Parallel()
	var hangs [4]sync.RWMutex
	c, ctx := keepertest.New(t, keepertest.Options{Keepers: 3, Configure: func(id uint64, config *keeper.Config) {
		config.Data = hangingFS{config.Data, &hangs[id]}
	}}), t.Context()
	leader := c.Leader()
	follower := leader.GetKeeper()%3 + 1
	hangs[follower].Lock()
	mend := sync.OnceFunc(hangs[follower].Unlock)
	defer mend()

	host := c.Hosts[0]
	claim := host.Claim(leader.GetEpoch())
	get(c.Client.At(leader.GetKeeper()).PostClaim(ctx, claim))
	// A host that was kept waiting here would never learn of the seal, and lose its bond.
	watch := &pb.WatchRequest{
		AfterRevision: leader.GetEpoch().GetRevision(), WaitMs: 30_000, Rules: protocol.HostRules, Host: host.Public(),
	}
	news, err := c.Client.At(follower).Watch(ctx, watch)
	// On a busy machine the seal may have moved just before the disk hung. The host is told that, and waits again.
	for news.GetEpoch().GetRevision() > watch.GetAfterRevision() {
		watch.AfterRevision = news.GetEpoch().GetRevision()
		news, err = c.Client.At(follower).Watch(ctx, watch)
	}
	wantReason(t, pb.Reason_REASON_UNAVAILABLE, err)
	wantReason(t, pb.Reason_REASON_UNAVAILABLE, failure(c.Client.At(follower).GetEpoch(ctx, new(pb.GetEpochRequest))))
	if c.Status(follower).GetReady() {
		t.Error("the keeper says that it is ready")
	}

	mend()
	c.Leader()
	watch.WaitMs = 0
	if got := get(c.Client.At(follower).Watch(ctx, watch)).GetStanding(); !bytes.Equal(got.GetRoot(), claim.GetClaim().GetRoot()) {
		t.Errorf("back in service, the keeper gives the standing %v", got)
	}
}

// wantSentAway waits until a keeper lags and has given up any lead, and checks that it says so.
func wantSentAway(t *testing.T, c *keepertest.Cluster, id uint64) {
	t.Helper()
	c.Until("it is not ready, and follows another", func() bool {
		status := c.Status(id)
		return status != nil && !status.GetReady() && status.GetLeader() != 0 && status.GetLeader() != id
	})
	client, _ := web(t, c, true)
	code, text := fetch(client, urlOf(c, id)+"/readyz", "")
	if code != http.StatusServiceUnavailable || !strings.Contains(text, "stopped applying") {
		t.Errorf("/readyz gives %d %s", code, text)
	}
	wantMetric(t, c, id, "assay_keeper_lagging 1")
}

// stuckMachine applies no entry while stuck is locked.
type stuckMachine struct {
	consensus.Machine
	stuck *sync.Mutex
}

func (m stuckMachine) Apply(entry consensus.Entry) error {
	m.stuck.Lock()
	defer m.stuck.Unlock()
	return m.Machine.Apply(entry)
}

func TestKeeperWhoseLedgerIsStuckRefusesEvenCallsThatWaitForIt(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for role, offset := range map[string]uint64{"leader": 0, "follower": 1} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			var locks [4]sync.Mutex
			c := keepertest.New(t, keepertest.Options{Keepers: 3, Configure: func(id uint64, config *keeper.Config) {
				config.NewReplica = func(settings consensus.Config) (keeper.Replica, error) {
					settings.Machine = stuckMachine{settings.Machine, &locks[id]}
					return keeper.NewReplica(settings)
				}
			}})
			c.Play()
			leader := c.Leader()
			stuck := (leader.GetKeeper()+offset-1)%3 + 1
			locks[stuck].Lock()
			release := sync.OnceFunc(locks[stuck].Unlock)
			defer release()
			get(c.Client.At(stuck%3+1).PostClaim(t.Context(), c.Hosts[0].Claim(leader.GetEpoch())))
			c.Until("its apply waits for the lock", func() bool {
				status := c.Status(stuck)
				return status.GetCommit() > status.GetApplied()
			})

			client, _ := web(t, c, true)
			claim := string(get(protojson.Marshal(c.Hosts[1].Claim(leader.GetEpoch()))))
			var calls sync.WaitGroup
			for path, body := range map[string]string{
				api.NodeServiceWatchProcedure:           `{"after_revision": 1000000, "wait_ms": 30000}`,
				api.NodeServicePostClaimProcedure:       claim,
				api.NodeServiceGetProgressProcedure:     `{}`,
				api.RecordServiceGetEpochProcedure:      `{}`,
				api.RecordServiceGetVerdictProcedure:    `{"epoch": 2, "host": "host-0"}`,
				api.OperatorServiceGetSettingsProcedure: `{}`,
				api.ProofServiceGetProofProcedure:       `{"facts": [1000]}`,
				"/v1/epochs/2/results.csv":              "",
			} {
				calls.Go(func() {
					if code, text := fetch(client, urlOf(c, stuck)+path, body); code != http.StatusServiceUnavailable {
						t.Errorf("%s gives %d %s", path, code, text)
					}
				})
			}
			calls.Wait()
			wantSentAway(t, c, stuck)

			release()
			c.Play()
			wantMetric(t, c, stuck, "assay_keeper_lagging 0")
		})
	}
}

// hangingArchive is a data folder in which only the archive hangs.
type hangingArchive struct {
	disk.FS
	hang *sync.RWMutex
}

func (h hangingArchive) Sub(name string) (disk.FS, error) {
	if name == "archive" {
		return hangingFS(h).Sub(name)
	}
	return h.FS.Sub(name)
}

func TestLeaderWhoseArchiveHangsIsSentAwayOnceItStopsApplying(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	var hangs [4]sync.RWMutex
	c := keepertest.New(t, keepertest.Options{Keepers: 3, Configure: func(id uint64, config *keeper.Config) {
		config.Data = hangingArchive{config.Data, &hangs[id]}
	}})
	stuck := c.Leader().GetKeeper()
	hangs[stuck].Lock()
	mend := sync.OnceFunc(hangs[stuck].Unlock)
	defer mend()
	// It holds two settled epochs in memory, and stops at the third.
	c.RunTo(3, pb.Phase_PHASE_WORK)
	c.Ignore(stuck)
	c.RunTo(5, pb.Phase_PHASE_WORK)
	wantSentAway(t, c, stuck)

	mend()
	c.Until("it has caught up", func() bool { return c.Status(stuck).GetReady() })
	get(exportOf(t, c, stuck, 4))
}

// unreadableFS is a disk on which no read of a file returns while hang is locked. It counts the reads that wait.
type unreadableFS struct {
	disk.FS
	hang    *sync.RWMutex
	waiting *atomic.Int32
}

type unreadableFile struct {
	disk.File
	on unreadableFS
}

func (u unreadableFS) Sub(name string) (disk.FS, error) {
	sub, err := u.FS.Sub(name)
	return unreadableFS{sub, u.hang, u.waiting}, err
}

func (u unreadableFS) Open(name string) (disk.File, error) {
	file, err := u.FS.Open(name)
	return unreadableFile{file, u}, err
}

func (u unreadableFile) ReadAt(into []byte, offset int64) (int, error) {
	u.on.waiting.Add(1)
	u.on.hang.RLock()
	defer u.on.hang.RUnlock()
	u.on.waiting.Add(-1)
	return u.File.ReadAt(into, offset)
}

func TestKeeperThatLagsRefusesACallThatIsInsideAHungRead(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for path, body := range map[string]string{
		api.RecordServiceGetHostProcedure: `{"epoch": 1, "host": "host-0"}`,
		api.ProofServiceGetProofProcedure: `{"facts": [0]}`,
	} {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			var writes, reads sync.RWMutex
			var waiting atomic.Int32
			c := keepertest.New(t, keepertest.Options{Keepers: 3, Configure: func(id uint64, config *keeper.Config) {
				if id == 1 {
					config.Data = unreadableFS{hangingFS{config.Data, &writes}, &reads, &waiting}
				}
			}})
			c.Play()
			// The other two are the quorum below, so neither may still be copying the epoch from keeper 1.
			for id := range uint64(3) {
				awaitExport(t, c, id+1, 1)
			}
			e := c.Epoch()
			reads.Lock()
			defer reads.Unlock()
			answered := make(chan int, 1)
			go func() {
				client, url := web(t, c, true)
				code, _ := fetch(client, url+path, body)
				answered <- code
			}()
			c.Until("the call is in a read", func() bool { return waiting.Load() > 0 })
			writes.Lock()
			defer writes.Unlock()
			get(c.Client.PatientlyAt(2).PostClaim(t.Context(), c.Hosts[0].Claim(e)))
			if code := <-answered; code != http.StatusServiceUnavailable {
				t.Errorf("it gives %d", code)
			}
		})
	}
}
