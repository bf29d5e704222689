package proctree

import (
	"errors"
	"fmt"
	"os/exec"
	"syscall"
	"unsafe"

	"golang.org/x/sys/windows"
)

// Tree is a job object.
type Tree struct{ job windows.Handle }

// apart gives a program a hidden console of its own, since Ctrl-C and the closing of a window reach all that share one.
func apart() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: windows.CREATE_NO_WINDOW}
}

// start lets the program run only once it is in the job, so that none of its children is outside.
func start(cmd *exec.Cmd) (Tree, error) {
	job, err := windows.CreateJobObject(nil, nil)
	if err != nil {
		return Tree{}, fmt.Errorf("make a job object: %w", err)
	}
	t := Tree{job}
	cmd.SysProcAttr.CreationFlags |= windows.CREATE_SUSPENDED
	if err := cmd.Start(); err != nil {
		t.Release()
		return Tree{}, err
	}
	if err := t.adopt(uint32(cmd.Process.Pid)); err != nil {
		t.Release()
		return Tree{}, errors.Join(fmt.Errorf("put %s in a job object: %w", cmd.Path, err), cmd.Process.Kill(), cmd.Wait())
	}
	return t, nil
}

// adopt puts a suspended process in the job, and resumes it.
func (t Tree) adopt(id uint32) error {
	process, err := windows.OpenProcess(windows.PROCESS_SET_QUOTA|windows.PROCESS_TERMINATE, false, id)
	if err != nil {
		return err
	}
	if err := errors.Join(windows.AssignProcessToJobObject(t.job, process), windows.CloseHandle(process)); err != nil {
		return err
	}
	// Go keeps no handle of the process's thread, so that is looked up among all of the machine's.
	threads, err := windows.CreateToolhelp32Snapshot(windows.TH32CS_SNAPTHREAD, 0)
	if err != nil {
		return err
	}
	defer func() { _ = windows.CloseHandle(threads) }()
	entry := windows.ThreadEntry32{Size: uint32(unsafe.Sizeof(windows.ThreadEntry32{}))}
	for err = windows.Thread32First(threads, &entry); err == nil; err = windows.Thread32Next(threads, &entry) {
		if entry.OwnerProcessID == id {
			return resume(entry.ThreadID)
		}
	}
	return err
}

func resume(id uint32) error {
	thread, err := windows.OpenThread(windows.THREAD_SUSPEND_RESUME, false, id)
	if err != nil {
		return err
	}
	_, err = windows.ResumeThread(thread)
	return errors.Join(err, windows.CloseHandle(thread))
}

// Kill ends the processes that are left, and does not wait for them.
func (t Tree) Kill() {
	const exitCode = 1
	_ = windows.TerminateJobObject(t.job, exitCode)
	t.Release()
}

// Release lets them run on.
func (t Tree) Release() { _ = windows.CloseHandle(t.job) }
