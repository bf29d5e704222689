//go:build external && linux

package deploy

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/lab/testnet/stall"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// faults are what a test can do to a running keeper.
type faults struct {
	// mute drops all that it proposes, dropRulings only rulings, and damageShare changes the next share.
	mute, dropRulings, damageShare atomic.Bool
	skewMs                         atomic.Int64
	// impersonate makes its next batch speak for another keeper.
	impersonate atomic.Bool
	// stalls makes its log say that it commits nothing.
	stalls atomic.Bool
	// accuses makes its log say that keeper 2 has signed two histories, and is deposed.
	accuses atomic.Bool
	// archiveHangs is locked while its archive does not answer.
	archiveHangs sync.RWMutex
}

func (f *faults) configure(_ uint64, config *keeper.Config) {
	clock := config.Clock
	config.Clock = func() time.Time { return clock().Add(time.Duration(f.skewMs.Load()) * time.Millisecond) }
	config.Data = faultyDisk{config.Data, f}
	config.NewReplica = func(settings consensus.Config) (keeper.Replica, error) {
		runner, err := keeper.NewReplica(settings)
		signer := protocol.Signer{Network: protocol.NetworkID(config.Network), Key: get(config.Keys.Identity()).Signing}
		return faultyLog{runner, f, signer}, err
	}
}

// moveClock returns once the first keeper's record time has moved forward.
func (f *faults) moveClock(n *network, by time.Duration) {
	due := n.Answer(1).GetNow() + by.Milliseconds()/2
	f.skewMs.Add(by.Milliseconds())
	n.Until("record time has moved", func() bool { return n.Status(1).GetNow() > due })
}

type faultyLog struct {
	keeper.Replica
	*faults
	signer protocol.Signer
}

func (l faultyLog) Status() consensus.Status {
	status := l.Replica.Status()
	if l.accuses.Load() {
		status.Faulty, status.Deposed = []uint64{2}, []uint64{2}
	}
	if l.stalls.Load() {
		status.Waiting = "the leader's entries are not reaching a majority of disks"
	}
	return status
}

func (l faultyLog) Propose(data []byte) error {
	if l.mute.Load() {
		return nil
	}
	batch := new(pb.Batch)
	get(0, proto.Unmarshal(data, batch))
	for _, command := range batch.GetCommands() {
		if command.GetRuling() != nil && l.dropRulings.Load() {
			command.GetRuling().Epoch = 0 // the ledger refuses it
		}
		if share := command.GetShare(); share != nil && l.damageShare.Swap(false) {
			share.Partial[len(share.GetPartial())-1] ^= 1
		}
	}
	if l.impersonate.Swap(false) {
		batch.Commands = append(batch.Commands, &pb.Command{Kind: &pb.Command_Join{Join: &pb.Join{Keeper: batch.GetKeeper() + 1}}})
	}
	get(0, l.signer.SignBatch(batch))
	return l.Replica.Propose(get(proto.Marshal(batch)))
}

type faultyDisk struct {
	disk.FS
	*faults
}

func (d faultyDisk) Sub(name string) (disk.FS, error) {
	folder, err := d.FS.Sub(name)
	if name != "archive" {
		return folder, err
	}
	return stall.Folder(folder, func() {
		d.archiveHangs.RLock()
		defer d.archiveHangs.RUnlock()
	}), err
}

// wantReady waits for a keeper's health, and checks that every way to ask gives that answer, with one reason.
func (n *network) wantReady(id uint64, ready bool) {
	n.t.Helper()
	probed := n.nodes[id-1]
	n.Until("every answer on its health agrees", func() bool {
		code, reason := probed.fetch("/readyz")
		// A client forgets a keeper that has been removed.
		_, answer := probed.fetch(api.RecordServiceGetStatusProcedure + "?encoding=json&message={}")
		status := new(pb.GetStatusResponse)
		if protojson.Unmarshal([]byte(answer), status) != nil {
			return false
		}
		return (code == http.StatusOK) == ready && status.GetReady() == ready && (probed.value("assay_keeper_ready") == 1) == ready &&
			(ready || strings.TrimSpace(reason) == status.GetWaiting())
	})
}

func TestTooFewKeepersForADebitAlert(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{Keepers: 5})
	p := n.prometheus()
	n.Stop(5)
	n.awaitKeepers()
	p.scrape(6).wantFiring("AssayKeeperDown")

	n.Stop(4)
	n.awaitKeepers()
	p.scrape(6).wantFiring("AssayKeeperDown", "AssayDebitsStopped")
}

func TestKeepersThatAreDownAlert(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{Keepers: 3})
	p := n.prometheus()
	n.Stop(3)
	n.awaitKeepers()
	p.scrape(6).wantFiring("AssayKeeperDown")

	n.Stop(2)
	n.wantReady(1, false)
	p.scrape(2).wantFiring("AssayKeeperDown", "AssayNoQuorum")

	// This one has never had a quorum.
	n.Stop(1)
	n.Start(1)
	n.wantReady(1, false)
	n.prometheus().scrape(2).wantFiring("AssayNoQuorum")

	n.Start(2)
	n.Start(3)
	n.awaitKeepers()
	p.scrape(1).wantFiring()
}

func TestARecordThatHasALeaderAndStandsStillIsNotReadyByAnyAnswer(t *testing.T) {
	t.Parallel()
	var f faults
	n := newNetwork(t, keepertest.Options{Configure: f.configure})
	f.stalls.Store(true)
	n.wantReady(1, false)
	if n.Client.Survey(t.Context(), time.Minute).GetReady() {
		t.Error("`assay status` would find a keeper ready")
	}
	n.prometheus().scrape(2).wantFiring("AssayNoQuorum")
	f.stalls.Store(false)
	n.wantReady(1, true)
}

func TestALeaderThatSignsTwoHistoriesAlerts(t *testing.T) {
	t.Parallel()
	var f faults
	n := newNetwork(t, keepertest.Options{Configure: f.configure})
	f.accuses.Store(true)
	n.await(n.nodes[0], "assay_keeper_forking_keeper", 2)
	n.prometheus().scrape(1).wantFiring("AssayKeeperSignedTwoHistories", "AssayLeaderDeposed")
}

func TestARemovedKeeperThatStillRunsAlerts(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{Keepers: 4})
	n.Ignore(4)
	n.Change(4, 0)
	n.wantReady(4, false)
	for _, stays := range n.nodes[:3] {
		n.await(stays, "assay_keeper_roster_keepers", 3)
	}
	n.awaitKeepers()
	n.prometheus().scrape(16).wantFiring("AssayKeeperRemoved")
}

func TestAKeeperThatWasDownAtItsRemovalAlertsAsRemoved(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{Keepers: 4})
	p := n.prometheus().scrape(1)
	n.Ignore(4)
	n.Stop(4)
	n.Change(4, 0)
	for _, stays := range n.nodes[:3] {
		n.await(stays, "assay_keeper_listed", 3)
	}
	n.awaitKeepers()
	p.scrape(16).wantFiring("AssayKeeperRemoved", "AssayKeysChanged")
	n.Start(4)
	n.await(n.nodes[3], "assay_keeper_id", 4)
	n.prometheus().scrape(16).wantFiring("AssayKeeperRemoved")
}

func TestALostShareAlertsAndSoDoesTheEpochThatWaitsForIt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{})
	n.Stop(1)
	for _, share := range get(filepath.Glob(n.Layout.Keys(1).Path("share*"))) {
		get(0, os.Remove(share))
	}
	n.Start(1)
	n.Leader()
	n.prometheus().scrape(6).wantFiring("AssayKeeperHasNoShare")
	get(n.Client.PostClaim(t.Context(), n.Hosts[0].Claim(n.Epoch())))
	n.RunTo(1, pb.Phase_PHASE_SEALED)
	n.prometheus().scrape(3).wantFiring("AssayEpochStuck")
}

func TestAShareDamagedBeforeTheFirstScrapeAlerts(t *testing.T) {
	t.Parallel()
	var f faults
	f.damageShare.Store(true)
	n := newNetwork(t, keepertest.Options{Configure: f.configure})
	n.await(n.nodes[0], "assay_keeper_damaged_shares_total", 1)
	p := n.prometheus()
	p.scrape(1).wantFiring("AssayKeeperDamagedShare")
	p.scrape(61).wantFiring()
}

func TestAKeeperThatSignsAFalseBatchAlerts(t *testing.T) {
	t.Parallel()
	var f faults
	f.impersonate.Store(true)
	n := newNetwork(t, keepertest.Options{Keepers: 3, Configure: func(id uint64, config *keeper.Config) {
		if id == 2 {
			f.configure(id, config)
		}
	}})
	n.Until("keeper 2 has logged a batch", func() bool {
		_, err := n.Client.At(2).PostClaim(t.Context(), n.Hosts[0].Claim(n.Epoch()))
		return err == nil
	})
	for _, node := range n.nodes[:3] {
		n.await(node, "assay_keeper_skipped_entries_total", 1)
	}
	p := n.prometheus()
	p.scrape(1).wantFiring("AssayKeeperFaulty")
	p.scrape(61).wantFiring()
}

func TestAnArchiveThatHangsAlerts(t *testing.T) {
	t.Parallel()
	var f faults
	n := newNetwork(t, keepertest.Options{Configure: f.configure})
	f.archiveHangs.Lock()
	defer f.archiveHangs.Unlock()
	n.Play()
	n.prometheus().scrape(16).wantFiring("AssayArchiveBehind")
}

func TestProofsThatNoKeeperHasAlert(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{})
	n.Open(n.Seal(n.Hosts...), n.Hosts...)
	n.Stop(1)
	proofs := get(n.Disk(1).Sub(setup.OpeningsFolder))
	for _, name := range get(proofs.List()) {
		get(0, proofs.Remove(name))
	}
	n.Start(1)
	n.awaitKeepers()
	n.await(n.nodes[0], "assay_keeper_unfound_proofs", float64(len(n.Hosts)))
	n.prometheus().scrape(16).wantFiring("AssayProofsLost")
}

func TestCertificatesAlertBeforeTheyExpire(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{})
	n.addRelay()
	expires := time.Unix(int64(n.nodes[0].value("assay_keeper_certificate_expiry_seconds")), 0)
	p := n.prometheus().scrape(1)
	p.start = expires.AddDate(0, 0, -61)
	p.wantFiring()
	p.start = expires.AddDate(0, 0, -59)
	p.wantFiring("AssayCertificateExpiring", "AssayRelayCertificateExpiring")
}

func TestARelayThatIsUnfedOrDownAlerts(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{})
	relay := n.addRelay()
	n.Stop(1)
	n.await(relay, "assay_relay_ready", 0)
	n.prometheus().scrape(6).wantFiring("AssayNoRelay", "AssayRelayDown", "AssayNoQuorum", "AssayKeeperDown")

	n.Start(1)
	n.await(relay, "assay_relay_ready", 1)
	n.awaitKeepers()
	n.prometheus().scrape(6).wantNoneEver()
	relay.stop()
	n.prometheus().scrape(6).wantFiring("AssayNoRelay", "AssayRelayDown")
}
