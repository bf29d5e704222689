//go:build external && linux

package deploy

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/storage/disk"
)

func TestAMissingOrOldBackupAlerts(t *testing.T) {
	t.Parallel()
	var d *backupDisk
	n := newNetwork(t, keepertest.Options{Configure: func(_ uint64, config *keeper.Config) {
		onRealDisk(config)
		if d != nil {
			d.feedFrom(config)
		}
	}})
	n.prometheus().scrape(6*60 + 2).wantFiring("AssayNoBackup")

	n.Stop(1)
	d = newBackupDisk(t)
	n.Start(1)
	n.Play()
	listBackup(t, n.Cluster)
	n.awaitSettlement()
	n.prometheus().scrape(7).wantNoneEver()

	d.fail()
	for n.nodes[0].value("assay_keeper_backup_age_seconds") <= 60 {
		n.Play()
	}
	n.awaitSettlement()
	n.prometheus().scrape(7).wantFiring("AssayBackupBehind")
}

// alone watches one node.
func alone(t *testing.T, watched *node) *prometheus {
	return &prometheus{t: t, nodes: &[]*node{watched}, start: time.Now()}
}

func TestASecondHistoryFailsTheAuditUntilItsExportIsTakenAway(t *testing.T) {
	t.Parallel()
	var oldDisk disk.FS
	n, dir := newNetwork(t, keepertest.Options{Configure: func(_ uint64, config *keeper.Config) {
		if oldDisk != nil {
			config.Data = oldDisk
		}
	}}), t.TempDir()
	n.Stop(1)
	early := n.Disk(1).Clone()
	n.Start(1)
	n.Play()
	a := n.addAuditor(dir)
	n.await(a, "assay_auditor_audited_epoch", 1)
	n.Play()
	n.await(a, "assay_auditor_audited_epoch", 2)
	alone(t, a).scrape(2).wantNoneEver()
	a.stop()
	alone(t, a).scrape(32).wantFiring("AssayAuditBehind")

	n.Stop(1)
	oldDisk = early
	n.Start(1)
	get(0, debit(t, n.AsOperator(), "second history"))
	for range 4 {
		n.Play()
	}
	a = n.addAuditor(dir)
	n.await(a, "assay_auditor_audited_epoch", 4)
	alone(t, a).scrape(2).wantFiring("AssayAuditFailed")
	get(0, os.Remove(filepath.Join(dir, "failed-epoch-3")))
	alone(t, a).scrape(2).wantNoneEver()
}

func TestAnAuditThatComesAfterTheProofsArePrunedAlerts(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{Configure: func(_ uint64, config *keeper.Config) { config.KeepOpenings = 0 }})
	n.Play()
	n.await(n.nodes[0], "assay_keeper_archived_epoch", 1)
	a := n.addAuditor(t.TempDir())
	n.await(a, "assay_auditor_audited_epoch", 1)
	alone(t, a).scrape(2).wantFiring("AssayAuditWithoutProofs")
}

func TestRecordTimeThatJumpedAlertsBeforeAndAfterTheClocksAreSet(t *testing.T) {
	t.Parallel()
	var f faults
	n := newNetwork(t, keepertest.Options{Configure: f.configure})
	a := n.addAuditor(t.TempDir())
	alone(t, n.nodes[0]).scrape(7).wantNoneEver()

	f.moveClock(n, 24*time.Hour)
	n.Until("the auditor sees the jump", func() bool { return a.value("assay_auditor_record_time_offset_seconds") > 3600 })
	alone(t, a).scrape(7).wantFiring("AssayRecordTimeWrong")

	get(0, debit(t, n.AsOperator(), "stamped a day ahead"))
	f.skewMs.Store(0)
	n.Until("the keeper sees it", func() bool {
		return n.nodes[0].value("assay_keeper_record_time_offset_seconds") > 3600 && n.nodes[0].value("assay_keeper_ready") == 1
	})
	alone(t, n.nodes[0]).scrape(7).want(`ALERTS{alertstate="firing",alertname=~".*Time.*"}`, []string{"AssayRecordTimeWrong"})
}
