package main

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"log"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protodelim"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// readBackPatience is how long a keeper gets to serve an epoch.
const readBackPatience = 30 * time.Second

// readBack saves each keeper's own export of the epochs up to last. The judge misses any that fails, and any proof.
func (w *watcher) readBack(ctx context.Context, last uint64) error {
	var group errgroup.Group
	for i, c := range w.pinned {
		group.Go(func() error {
			for epoch := uint64(1); epoch <= last; epoch++ {
				data, err := fetch(ctx, c.Export, epoch)
				if err != nil {
					log.Printf("keeper %d, epoch %d, with proofs: %v", i+1, epoch, err)
					data, err = fetch(ctx, c.ExportWithoutOpenings, epoch)
				}
				if err != nil {
					log.Printf("keeper %d, epoch %d: %v", i+1, epoch, err)
					return nil
				}
				path := filepath.Join(*dir, "copies", fmt.Sprintf("epoch-%d-keeper-%d", epoch, i+1))
				if err := os.WriteFile(path, data, 0o600); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

type exporter func(context.Context, uint64) iter.Seq2[*pb.ExportResponse, error]

// fetch repeats an export until it is whole, or the keeper's time is over.
func fetch(ctx context.Context, export exporter, epoch uint64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, readBackPatience)
	defer cancel()
	data, err := encode(export(ctx, epoch))
	for err != nil && client.Pause(ctx, time.Second, nil) == nil {
		data, err = encode(export(ctx, epoch))
	}
	return data, err
}

func encode(items iter.Seq2[*pb.ExportResponse, error]) ([]byte, error) {
	var data bytes.Buffer
	for item, err := range items {
		if err == nil {
			_, err = protodelim.MarshalTo(&data, item)
		}
		if err != nil {
			return nil, err
		}
	}
	return data.Bytes(), nil
}
