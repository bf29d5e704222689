package headroom

import "golang.org/x/sys/unix"

// useHugePage asks the kernel to back the hugePageBytes of heap from an address with one page. Their contents stay as they are.
// It fails before Linux 6.1, or if no huge page is free, and small pages then serve as before.
func useHugePage(address uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, hugePageBytes, unix.MADV_COLLAPSE)
}

// wantHugePages has memory backed by huge pages once it is written to. If the kernel has none, small ones serve as before.
func wantHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
