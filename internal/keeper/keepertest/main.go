package keepertest

import (
	"flag"
	"os"
	"runtime"
	"strconv"
	"testing"
)

// testsAtOnce is the least number of parallel tests. The go command's default is one for each
// core, but a test with a cluster spends most of its time waiting for the keepers' timers.
const testsAtOnce = 8

// Main is the TestMain of a package whose tests run clusters. The flag -parallel still overrides it.
func Main(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(testsAtOnce, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	// Few test networks have a backup or a payout delay. A test of a safeguard gives --waive, which outranks this.
	if err := os.Setenv("ASSAY_WAIVE", "backup,delay,evidence"); err != nil {
		panic(err)
	}
	m.Run()
}
