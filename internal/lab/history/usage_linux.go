package history

import "github.com/prometheus/procfs"

// usage leaves at zero what it cannot read.
func usage() *End {
	self, err := procfs.Self()
	if err != nil {
		return new(End)
	}
	status, _ := self.NewStatus()
	stat, _ := self.Stat()
	return &End{PeakRssBytes: status.VmHWM, CpuUs: int64(stat.CPUTime() * 1e6)}
}
