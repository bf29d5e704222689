package stopwatch

import (
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/windows"
)

// reading is one of the performance counter.
type reading = int64

var (
	kernel    = windows.NewLazySystemDLL("kernel32.dll")
	counter   = kernel.NewProc("QueryPerformanceCounter")
	frequency = sync.OnceValue(func() int64 { return query(kernel.NewProc("QueryPerformanceFrequency")) })
)

func query(call *windows.LazyProc) (value int64) {
	_, _, _ = call.Call(uintptr(unsafe.Pointer(&value))) // neither call ever fails
	return value
}

func now() reading { return query(counter) }

// Elapsed returns the time since the start.
func (w Watch) Elapsed() time.Duration {
	return time.Duration(float64(now()-w.start) * float64(time.Second) / float64(frequency()))
}
