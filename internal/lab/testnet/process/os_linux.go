package process

import (
	"errors"
	"fmt"
	"math"
	"os/exec"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// start must be called on a thread that lasts as long as the child.
func start(cmd *exec.Cmd, nice int) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	// The system call answers with 20 minus the nice value.
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid())
	if err == nil {
		err = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 20-priority+nice)
	}
	if err != nil {
		return fmt.Errorf("lower the priority of %s: %w", cmd.Path, err)
	}
	return cmd.Start()
}

// awaitStop returns once every thread of a child has stopped, or it has ended.
func awaitStop(pid int) {
	var info unix.Siginfo
	for {
		if err := unix.Waitid(unix.P_PID, pid, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil); !errors.Is(err, unix.EINTR) {
			return
		}
	}
}

// peakRSS avoids the figure that wait returns, which starts at the parent's size.
func peakRSS(pid int) uint64 {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	status, _ := proc.NewStatus() // zero if it has just ended
	return status.VmHWM
}

// cpuWait sums the time that a process's threads have spent in the kernel's run queues.
func cpuWait(pid int) (sum time.Duration) {
	threads, _ := procfs.AllThreads(pid) // none if it has just ended
	for _, thread := range threads {
		stat, _ := thread.Schedstat()
		sum += time.Duration(stat.WaitingNanoseconds)
	}
	return sum
}

// OpenFileLimit returns how many files each process that this one starts may open.
func OpenFileLimit() int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Max, math.MaxInt32))
}
