//go:build linux

package main

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// cpuOfChildren returns the CPU time so far of the keepers and commands that this program has started, ended or not.
func cpuOfChildren() time.Duration {
	var ended syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_CHILDREN, &ended))
	sum := time.Duration(ended.Utime.Nano() + ended.Stime.Nano())
	for _, list := range must(filepath.Glob("/proc/self/task/*/children")) {
		pids, _ := os.ReadFile(list) // the thread may have ended
		for pid := range strings.FieldsSeq(string(pids)) {
			child, _ := procfs.NewProc(must(strconv.Atoi(pid)))
			if stat, err := child.Stat(); err == nil {
				sum += time.Duration(stat.CPUTime() * float64(time.Second))
			}
		}
	}
	return sum
}
