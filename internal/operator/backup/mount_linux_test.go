package backup

import (
	"iter"
	"os"
	"sync"
	"syscall"
	"testing"

	"kestrelgrid.example/assay/internal/consensus"
)

func TestAnOrderReachesAVolumeThatIsUnmountedDuringItsWrite(t *testing.T) {
	t.Parallel()
	mount, volume := t.TempDir(), t.TempDir()
	if err := syscall.Mount(volume, mount, "", syscall.MS_BIND, ""); err != nil {
		t.Skipf("this user cannot mount: %v", err)
	}
	unmount := sync.OnceFunc(func() { get(0, syscall.Unmount(mount, syscall.MNT_DETACH)) })
	defer unmount()
	m := newMarket(t)
	data := m.debit("paid")
	s, log := m.streamTo(mount, data), m.logOf(data)
	get(0, s.CopyEpochs(t.Context(), listing()))
	entries := log.Entries
	log.Entries = func(from, to uint64) iter.Seq2[consensus.Entry, error] {
		unmount()
		return entries(from, to)
	}
	word := get(s.Append(t.Context(), log, listing()))
	wantError(t, "no longer holds", s.CopyEpochs(t.Context(), listing(word)))
	if orders, stray := booksIn(t, volume).GetOrders(), get(os.ReadDir(mount)); len(orders) != 1 || len(stray) > 0 {
		t.Errorf("the volume has the orders %v, and the mount point has %v", orders, stray)
	}
}
