package disk

import "golang.org/x/sys/unix"

func (f osFile) dropFromCache(offset, length int64) {
	_ = unix.Fadvise(int(f.Fd()), offset, length, unix.FADV_DONTNEED) // it is only advice
}
