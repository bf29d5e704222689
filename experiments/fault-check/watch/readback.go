package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"kestrelgrid.example/assay/client"
)

// readBackPatience is how long the keepers get to serve their epochs.
const readBackPatience = time.Minute

// readBack saves each keeper's own export of the epochs up to last, with the proofs. The judge misses any that fails.
func (w *watcher) readBack(ctx context.Context, last uint64) error {
	for i, c := range w.pinned {
		ctx, cancel := context.WithTimeout(ctx, readBackPatience)
		defer cancel()
		for epoch := uint64(1); epoch <= last; epoch++ {
			data, err := export(ctx, c, epoch)
			for err != nil && client.Pause(ctx, time.Second, nil) == nil {
				data, err = export(ctx, c, epoch)
			}
			if err != nil {
				log.Printf("keeper %d, epoch %d: %v", i+1, epoch, err)
				continue
			}
			path := filepath.Join(*dir, "copies", fmt.Sprintf("epoch-%d-keeper-%d", epoch, i+1))
			if err := os.WriteFile(path, data, 0o600); err != nil {
				return err
			}
		}
	}
	return nil
}

func export(ctx context.Context, c *client.Client, epoch uint64) ([]byte, error) {
	var data bytes.Buffer
	for item, err := range c.Export(ctx, epoch) {
		if err == nil {
			_, err = protodelim.MarshalTo(&data, item)
		}
		if err != nil {
			return nil, err
		}
	}
	return data.Bytes(), nil
}
