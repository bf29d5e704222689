//go:build !race

package headroom

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// It needs a process of its own, whose heap is fresh.
func TestTheHeapWantsHugePagesAndTakesNoMemoryForThat(t *testing.T) {
	const alone = "HEADROOM_TEST_ALONE"
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("this kernel has no huge pages")
	}
	if os.Getenv(alone) == "" {
		child := exec.Command(os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), alone+"=1", "GOMEMLIMIT=1GiB")
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	UseHugePages()
	maps, err := os.ReadFile("/proc/self/smaps")
	var sizeKB, residentKB, advised, taken int
	for line := range strings.Lines(string(maps)) {
		_, _ = fmt.Sscanf(line, "Size: %d", &sizeKB)
		_, _ = fmt.Sscanf(line, "Rss: %d", &residentKB)
		if slices.Contains(strings.Fields(line), "hg") {
			advised += sizeKB << 10
			taken += residentKB << 10
		}
	}
	// It is half of the limit, and Go may ask for some itself.
	if advised < 512<<20 || advised > 768<<20 || taken > advised/8 || liveBytes() > advisedBlock {
		t.Errorf("%d bytes want huge pages, %d of them are taken, and %d are live: %v", advised, taken, liveBytes(), err)
	}
}
