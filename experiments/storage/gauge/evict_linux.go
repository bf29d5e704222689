package gauge

import (
	"os"

	"golang.org/x/sys/unix"
)

// Evict drops the content of a folder's files from the page cache.
func Evict(dir string) {
	eachFile(dir, func(file *os.File) { Check(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)) })
}
