package host

import (
	"testing"
	"testing/synctest"

	"kestrelgrid.example/assay/internal/disk/memdisk"
)

func TestLeaverIsToldBeforehandWhatABlendedWeightWillNotCollect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir := newRecord(t, append([]uint64{0}, equalWeights(4)...)...), memdisk.New()
		founders := r.startFrom(1, honest)
		r.settle()
		founders[0].stop()
		r.start(0, honest, onDisk(dir))
		r.until(sealed)
		leave(t, dir)
		var told, unpaid uint64
		for d := r.departure(false); !d.Done; d = r.departure(false) {
			told = d.Uncollected
			unpaid = r.net.Hosts[0].In(r.settle()).GetPayout().GetUnpaid()
		}
		if unpaid == 0 || told != unpaid {
			t.Errorf("it was told of %d in its last epoch, and left with %d unpaid", told, unpaid)
		}
	})
}
