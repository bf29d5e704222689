package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

func spaceOf(folder *os.File) (Space, error) {
	var volume unix.Statfs_t
	err := unix.Fstatfs(int(folder.Fd()), &volume)
	block := uint64(volume.Frsize)
	return Space{Size: volume.Blocks * block, Free: volume.Bavail * block}, err
}
