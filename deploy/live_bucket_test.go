//go:build external && linux

package deploy

import (
	"testing"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
)

func TestABucketThatIsFullOrHasADamagedFileAlerts(t *testing.T) {
	t.Parallel()
	store := new(buckettest.Server)
	n := newNetwork(t, keepertest.Options{Configure: func(_ uint64, config *keeper.Config) {
		config.Bucket = keeper.BucketConfig{Bucket: store.Open(t, "assay"), Claim: backup.Claim}
	}})
	await := func(metric string, value float64) {
		n.Until(metric+" changes", func() bool { return n.nodes[0].value("assay_keeper_bucket_"+metric) == value })
	}
	n.Until("the bucket is claimed", func() bool { return store.Get("assay/keeper-1/network.json") != nil })
	store.Fail(buckettest.Full)
	n.Play()
	n.awaitSettlement()
	await("failing", 1)
	n.prometheus().scrape(16).wantFiring("AssayBucketFailing")

	store.Set("assay/keeper-1/archive/0000000001.index", []byte("damage"))
	store.Fail(buckettest.None)
	await("failing", 0)
	n.prometheus().scrape(2).wantFiring("AssayBucketDamaged")
}
