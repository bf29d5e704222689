// Package service has systemd run a host from the machine's start, with the shipped unit.
package service

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"kestrelgrid.example/assay/deploy/systemd"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/wake"
)

// Name is the service's, for systemctl.
const Name = "assay-host"

// The unit names these too.
const (
	folder  = "/var/lib/" + Name
	program = "/usr/local/bin/assay"
	user    = "assay"
)

const (
	unitFile  = "/etc/systemd/system/" + Name + ".service"
	flagsFile = unitFile + ".d/flags.conf"
	// bootedMark exists while systemd runs the machine.
	bootedMark = "/run/systemd/system"
)

// startTime is how long a host takes to find that it cannot start. The unit restarts it only later.
const startTime = time.Second

// Machine is the folder in which a machine's files begin: "/", but for tests.
type Machine string

func (m Machine) at(path string) string { return filepath.Join(string(m), path) }

// Folder is the host's.
func (m Machine) Folder() string { return m.at(folder) }

// Installation is a service that is ready to be installed.
type Installation struct {
	machine Machine
	missing []file
}

type file struct {
	path    string
	content []byte
	mode    fs.FileMode
}

// Prepare makes the host's folder, unless something stands in the way of installing a program as the service.
func (m Machine) Prepare(programPath string) (*Installation, error) {
	if _, err := os.Stat(m.at(bootedMark)); err != nil {
		return nil, errors.New("systemd does not run this machine; docs/hosts-systems.md has the steps for Windows and macOS")
	}
	binary, err := os.ReadFile(programPath)
	if err != nil {
		return nil, err
	}
	i := &Installation{machine: m}
	for _, f := range []file{{m.at(program), binary, 0o755}, {m.at(unitFile), systemd.HostUnit, 0o644}} {
		// Another node may run that program, and someone may have edited that unit.
		switch present, err := os.ReadFile(f.path); {
		case errors.Is(err, fs.ErrNotExist):
			i.missing = append(i.missing, f)
		case err != nil:
			return nil, needsRoot(err)
		case !bytes.Equal(present, f.content):
			return nil, fmt.Errorf("%s differs from this release's, and is left alone: move it away to have it replaced", f.path)
		}
	}
	if _, err := disk.OS(m.Folder()); err != nil {
		return nil, needsRoot(err)
	}
	_, err = os.ReadDir(m.Folder())
	return i, needsRoot(err)
}

// Start installs the service, and starts or restarts it. With no flags, the host keeps those that it had.
// systemd gives the folder and all in it to the service's user.
func (i *Installation) Start(ctx context.Context, flags []string) error {
	files := i.missing
	if len(flags) > 0 {
		files = append(files, file{i.machine.at(flagsFile), dropIn(flags), 0o644})
	}
	for _, f := range files {
		if err := f.write(); err != nil {
			return needsRoot(err)
		}
	}
	for _, command := range [][]string{
		{"systemd-sysusers", "--inline", "u " + user},
		{"systemctl", "daemon-reload"},
		{"systemctl", "enable", Name},
		{"systemctl", "restart", Name},
	} {
		if err := run(ctx, command...); err != nil {
			return err
		}
	}
	// A start succeeds as soon as there is a process.
	wake.Sleep(ctx, startTime, nil)
	if err := run(ctx, "systemctl", "is-active", Name); err != nil {
		return fmt.Errorf("it has ended at once, and `journalctl -u %s` shows why: %w", Name, err)
	}
	return nil
}

func run(ctx context.Context, command ...string) error {
	if said, err := exec.CommandContext(ctx, command[0], command[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(command, " "), err, bytes.TrimSpace(said))
	}
	return nil
}

func (f file) write() error {
	if err := os.MkdirAll(filepath.Dir(f.path), 0o755); err != nil {
		return err
	}
	return disk.Replace(f.path, f.content, f.mode)
}

// escapes keep systemd from reading a quoted word as anything but text.
var escapes = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`, "\r", `\r`, "%", "%%", "$", "$$")

func dropIn(flags []string) []byte {
	text := fmt.Appendf(nil, "# From `assay host join --service`.\n[Service]\nExecStart=\nExecStart=%s host --dir %s", program, folder)
	for _, flag := range flags {
		text = fmt.Appendf(text, ` "%s"`, escapes.Replace(flag))
	}
	return append(text, '\n')
}

func needsRoot(err error) error {
	if errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("%w: run this as root", err)
	}
	return err
}
