package engine

import (
	"log/slog"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
)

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
