package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// followedRetry is how soon a read or write of the followedFile that failed is tried again.
	followedRetry = 10 * time.Second
	// followedPatience is how long a host that stops waits for that write.
	followedPatience = 5 * time.Second
)

// followedFile names the file that holds, in a host's folder, a network's latest roster and list of relays.
// The network file may be old, and read-only.
func followedFile(network *pb.Network) string {
	return "followed-" + host.NetworkTag(protocol.NetworkID(network)) + ".bin"
}

// errDamagedFollowed marks a file that has nothing left to lose.
var errDamagedFollowed = errors.New("the file is damaged")

// followStored gives a client what a host's folder has stored. The client checks the signatures.
func followStored(dir disk.FS, c *client.Client) error {
	data, err := disk.ReadFile(dir, followedFile(c.Network()))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	followed := new(pb.Followed)
	if err := proto.Unmarshal(data, followed); err != nil {
		return fmt.Errorf("%w: %w", errDamagedFollowed, err)
	}
	c.Follow(followed)
	return nil
}

func (m *machine) resumeFollowing() error { return followStored(m.dir, m.client) }

// followNeighbours gives a client what a folder, and every folder beside it, has stored. A host's next key
// gets a new folder, and the old one may have the only addresses that still answer.
func followNeighbours(dir string, c *client.Client) {
	parent := filepath.Join(dir, "..")
	entries, _ := os.ReadDir(parent) // without them, the network file may still do
	for _, entry := range entries {
		if !entry.IsDir() {
			continue
		}
		if folder, err := disk.OS(filepath.Join(parent, entry.Name())); err == nil {
			_ = followStored(folder, c) // it may well be another user's
		}
	}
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
	for running, unread := true, true; ; {
		if unread {
			err := m.resumeFollowing()
			unread = err != nil && !errors.Is(err, errDamagedFollowed)
		}
		followed, changed := m.client.Followed()
		// A file that cannot be read now may be later than the network file. It gives way only to what a server has shown.
		onlyFromFile := followed.GetRoster() == nil && followed.GetRelays() == m.client.Network().GetRelays()
		if !proto.Equal(followed, stored) && (!unread || !onlyFromFile) {
			if err := writeFollowed(m.dir, m.client.Network(), followed); err != nil {
				log.Warn("cannot store the keepers and relays; after a restart this host may need a new network file",
					"reason", err, "advice", mendFolder)
			} else {
				stored, unread = followed, false
			}
		}
		if !running {
			return
		}
		running = wake.Sleep(ctx, followedRetry, changed)
	}
}

func writeFollowed(dir disk.FS, network *pb.Network, followed *pb.Followed) error {
	data, err := proto.Marshal(followed)
	if err != nil {
		return err
	}
	return disk.WriteFile(dir, followedFile(network), data)
}

// passOnFollowed stores in a folder what a client follows.
func passOnFollowed(path string, c *client.Client) error {
	dir, err := disk.OS(path)
	if err != nil {
		return err
	}
	followed, _ := c.Followed()
	return writeFollowed(dir, c.Network(), followed)
}
