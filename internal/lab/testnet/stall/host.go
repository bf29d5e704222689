package stall

import (
	"context"

	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Host makes a host's disk and its following of the record obey the stall
// folder dir. A host without a disk is given one in memory, so that it has one
// to hang. With an empty dir it returns config as it is.
func Host(ctx context.Context, dir string, config host.Config) host.Config {
	if dir == "" {
		return config
	}
	if config.Dir == nil {
		config.Dir = memdisk.New()
	}
	config.Dir = Folder(config.Dir, Waiter(ctx, dir, Disk))
	config.API = watcher{config.API, Waiter(ctx, dir, Loop)}
	return config
}

// watcher holds back news of the record that has already arrived, so it is stale once the host acts on it.
type watcher struct {
	host.API
	wait func()
}

func (w watcher) Watch(ctx context.Context, request *pb.WatchRequest) (*pb.WatchResponse, error) {
	defer w.wait()
	return w.API.Watch(ctx, request)
}
