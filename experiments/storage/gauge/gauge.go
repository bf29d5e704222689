// Package gauge reads what an experiment costs on Linux.
package gauge

import (
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// Check ends the experiment on an error.
func Check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

// Must is Check for a call that returns a value.
func Must[T any](v T, err error) T {
	Check(err)
	return v
}

// Time returns how long work takes.
func Time(work func()) time.Duration {
	start := time.Now()
	work()
	return time.Since(start).Round(time.Microsecond)
}

// Spread describes a set of timings.
func Spread(times []time.Duration) string {
	slices.Sort(times)
	return fmt.Sprintf("p50 %v, p99 %v, max %v", times[len(times)/2], times[len(times)*99/100], times[len(times)-1])
}

// Process describes what this process has used so far.
func Process() string {
	self := Must(procfs.Self())
	return fmt.Sprintf("%.1f CPU s, %d MB written, peak %d MB resident",
		Must(self.Stat()).CPUTime(), Must(self.IO()).WriteBytes/1e6, Must(self.NewStatus()).VmHWM/1e6)
}

// Stored describes the files under a folder.
func Stored(dir string) string {
	var files, size int64
	eachFile(dir, func(file *os.File) { files, size = files+1, size+Must(file.Stat()).Size() })
	return fmt.Sprintf("%d MB in %d files", size/1e6, files)
}

func eachFile(dir string, visit func(*os.File)) {
	Check(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file := Must(os.Open(path))
		visit(file)
		return file.Close()
	}))
}
