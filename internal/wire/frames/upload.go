package frames

import "time"

// UploadTime returns how much longer than usual both sides wait for a request of some bytes. Only orders are large enough to get any.
func UploadTime(size int64) time.Duration {
	const usual, largest, bytesPerSecond = 256 << 10, 2 << 20, 4 << 10
	if size <= usual {
		return 0
	}
	return time.Duration(min(size, largest)/bytesPerSecond) * time.Second
}
