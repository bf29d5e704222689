// Command page-cache compares the processor time of three ways to append to a file and sync it.
// journal/keeper-cpu.md has the results.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	mib  = 1 << 20
	page = 4096
)

func main() {
	dir, size, total := flag.String("dir", ".", "where to write"), flag.Int("write", 200_000, "bytes between two syncs"), flag.Int("mib", 200, "MiB in all")
	flag.Parse()
	for _, way := range []string{"evicted", "direct", "cached"} {
		file := must(os.CreateTemp(*dir, "page-cache"))
		direct := must(os.OpenFile(file.Name(), os.O_WRONLY|unix.O_DIRECT, 0))
		check(os.Remove(file.Name()))
		data, aligned := make([]byte, *size), must(unix.Mmap(-1, 0, *size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
		start, before := time.Now(), processorTime()
		for at := 0; at < *total*mib; at += *size {
			// Only whole pages can be written directly. The two ends go through the cache.
			head, tail := -at&(page-1), (at+*size)%page
			if way == "direct" {
				must(file.WriteAt(data[:head], int64(at)))
				must(direct.WriteAt(aligned[:copy(aligned, data[head:*size-tail])], int64(at+head)))
				must(file.WriteAt(data[*size-tail:], int64(at+*size-tail)))
			} else {
				must(file.WriteAt(data, int64(at)))
			}
			check(file.Sync())
			if way == "evicted" {
				check(unix.Fadvise(int(file.Fd()), 0, int64(at+*size-tail), unix.FADV_DONTNEED))
			}
		}
		fmt.Printf("%-8s %v of processor time and %v of waiting a MiB\n", way, (processorTime()-before)/time.Duration(*total), time.Since(start)/time.Duration(*total))
	}
}

func processorTime() time.Duration {
	var usage unix.Rusage
	check(unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
