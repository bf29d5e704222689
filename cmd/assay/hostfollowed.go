package main

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	// followedFile holds, in a host's folder, the latest roster and list of relays. The network file may be old, and read-only.
	followedFile = "followed.bin"
	// followedRetry is how soon a write of it that failed is tried again.
	followedRetry = 10 * time.Second
	// followedPatience is how long a host that stops waits for that write.
	followedPatience = 5 * time.Second
)

// resumeFollowing gives the client what the folder has stored. The client checks the signatures, so another network's counts for nothing.
func (m *machine) resumeFollowing() error {
	data, err := disk.ReadFile(m.dir, followedFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	followed := new(pb.Followed)
	if err := errors.Join(err, proto.Unmarshal(data, followed)); err != nil {
		return err
	}
	m.client.Follow(followed)
	return nil
}

// keepFollowed keeps the folder in step with the client until ctx ends. A disk that hangs then holds it for followedPatience.
func (m *machine) keepFollowed(ctx context.Context, log *slog.Logger) {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		m.storeFollowed(ctx, log)
	}()
	<-ctx.Done()
	wake.Sleep(context.WithoutCancel(ctx), followedPatience, ended)
}

func (m *machine) storeFollowed(ctx context.Context, log *slog.Logger) {
	stored := new(pb.Followed)
	for running := true; ; {
		followed, changed := m.client.Followed()
		if !proto.Equal(followed, stored) {
			if err := m.writeFollowed(followed); err != nil {
				log.Warn("cannot store the keepers and relays; after a restart this host may need a new network file", "reason", err)
			} else {
				stored = followed
			}
		}
		if !running {
			return
		}
		running = wake.Sleep(ctx, followedRetry, changed)
	}
}

func (m *machine) writeFollowed(followed *pb.Followed) error {
	data, err := proto.Marshal(followed)
	if err != nil {
		return err
	}
	return disk.WriteFile(m.dir, followedFile, data)
}
