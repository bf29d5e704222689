//go:build !linux

package disk

func (osFile) dropFromCache(int64, int64) {}
