package main

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"iter"
	"log"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// readBackPatience is how long a keeper gets to serve an epoch or a statement.
const readBackPatience = 30 * time.Second

// readBack saves each keeper's own export of the epochs up to last, and all its statements.
// The judge misses any that fails, and any proof.
func (w *watcher) readBack(ctx context.Context, last uint64) error {
	var accounts []*pb.Account
	for item, err := range w.roaming.ExportWithoutOpenings(ctx, last) {
		if err != nil {
			log.Printf("the accounts after epoch %d: %v", last, err)
		}
		accounts = append(accounts, item.GetAfter().GetAccounts()...)
	}
	keepers, err := w.listedKeepers(nil)
	if err != nil {
		return err
	}
	var group errgroup.Group
	for id, c := range keepers {
		group.Go(func() error { return saveStatements(ctx, c, id, accounts) })
		group.Go(func() error {
			for epoch := uint64(1); epoch <= last; epoch++ {
				data, err := fetch(ctx, c.Export, epoch)
				if err != nil {
					log.Printf("keeper %d, epoch %d, with proofs: %v", id, epoch, err)
					data, err = fetch(ctx, c.ExportWithoutOpenings, epoch)
				}
				if err != nil {
					log.Printf("keeper %d, epoch %d: %v", id, epoch, err)
					return nil
				}
				path := filepath.Join(*dir, "copies", fmt.Sprintf("epoch-%d-keeper-%d", epoch, id))
				if err := os.WriteFile(path, data, 0o600); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func saveStatements(ctx context.Context, c *client.Client, keeper uint64, accounts []*pb.Account) error {
	statement := func(ctx context.Context, key []byte) iter.Seq2[*pb.Line, error] {
		return c.Statement(ctx, hex.EncodeToString(key), 0, 0)
	}
	var all []byte
	for _, account := range accounts {
		data, err := fetch(ctx, statement, account.GetKey())
		if err != nil {
			log.Printf("keeper %d, the statement of %s: %v", keeper, account.GetName(), err)
			return nil
		}
		all = append(all, data...)
	}
	return os.WriteFile(filepath.Join(*dir, "copies", fmt.Sprint("lines-keeper-", keeper)), all, 0o600)
}

// fetch repeats a read until it is whole, or the keeper's time is over.
func fetch[K any, M proto.Message](ctx context.Context, read func(context.Context, K) iter.Seq2[M, error], what K) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, readBackPatience)
	defer cancel()
	data, err := encode(read(ctx, what))
	for err != nil && client.Pause(ctx, time.Second, nil) == nil {
		data, err = encode(read(ctx, what))
	}
	return data, err
}

func encode[M proto.Message](items iter.Seq2[M, error]) ([]byte, error) {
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
