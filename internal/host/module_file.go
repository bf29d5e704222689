package host

import (
	"context"
	"errors"
	"strings"
	"time"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// A saved challenge is of no use without its module, so the folder has the open epoch's and the last that was fetched.

const modulePrefix = "module-"

func moduleFile(kind string) string {
	_, hash, _ := strings.Cut(kind, ":")
	return modulePrefix + hash
}

// module returns a module from the folder, or else from the keepers. The caller must check its hash.
func (h *Host) module(ctx context.Context, kind string) ([]byte, error) {
	if h.config.Dir == nil {
		return h.config.API.Module(ctx, kind)
	}
	read := make(chan []byte, 1)
	go func() {
		saved, _ := disk.ReadFile(h.config.Dir, moduleFile(kind)) // a failure gives the wrong hash
		read <- saved
	}()
	select {
	case saved := <-read:
		if protocol.CheckModule(kind, saved) == nil {
			return saved, nil
		}
	case <-time.After(readPatience):
	}
	binary, err := h.config.API.Module(ctx, kind)
	if err == nil && protocol.CheckModule(kind, binary) == nil {
		h.modules.submit(h.life, func() error { return h.saveModule(kind, binary) })
	}
	return binary, err
}

// keepModule fetches a loaded module again if the folder lacks it, as one stays compiled after its file is removed.
func (h *Host) keepModule(ctx context.Context, kind string) {
	if h.config.Dir != nil && puzzle.IsModule(kind) {
		h.running.Go(func() { _, _ = h.module(ctx, kind) }) // the next claim tries again
	}
}

func (h *Host) saveModule(kind string, binary []byte) error {
	dir, inUse := h.config.Dir, moduleFile(h.view.Load().epoch.GetParams().GetPuzzle())
	names, err := dir.List()
	for _, name := range names {
		if strings.HasPrefix(name, modulePrefix) && len(name) == len(moduleFile(kind)) && name != inUse {
			err = errors.Join(err, dir.Remove(name))
		}
	}
	return errors.Join(err, disk.WriteFile(dir, moduleFile(kind), binary))
}
