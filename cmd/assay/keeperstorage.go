package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/bucket"
)

const placeHelp = `

A place is a folder, or the URL of a bucket:
  ` + bucket.Form + `
Without a file, the credentials are AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.`

// storageFlags say where a keeper's record goes besides its data folder.
type storageFlags struct {
	backup, bucket string
	keepEpochs     uint64
}

func (f *storageFlags) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.backup, "backup", "", "stream the record to this `place`, off this machine; for payments to wait for it, see \"assay backups add\"")
	// A bucket stops the disk from growing. It is off since it needs a store and its credentials.
	// Turn it on before the archive outgrows the disk. See journal/buckets.md.
	flags.StringVar(&f.bucket, "bucket", "", "copy settled epochs to keeper-ID under this `URL`, and drop the old ones from the disk")
	flags.Uint64Var(&f.keepEpochs, "keep-epochs", keeper.DefaultKeepEpochs, "with --bucket, how many of the latest `epochs` stay on the disk; at least those of --keep-openings")
}

func (f *storageFlags) apply(ctx context.Context, data string, config *keeper.Config) error {
	network, genesis := config.Network, config.Genesis
	own, err := openBucket(ctx, "bucket", f.bucket)
	if err != nil {
		return err
	}
	config.Bucket = keeper.BucketConfig{Bucket: own, KeepEpochs: f.keepEpochs, Claim: backup.Claim}
	if f.backup == "" {
		return nil
	}
	stream := &backup.Stream{Folder: f.backup, Data: data, KeepersBucket: own, Network: network, Genesis: genesis, KeepOpenings: config.KeepOpenings}
	if bucket.IsURL(f.backup) {
		stream.Bucket, err = openBucket(ctx, "backup", f.backup)
	}
	config.Backup = stream
	return err
}

// shelvingFlags gives a restore the keeper's flags about its bucket. The function returns nil if it has none.
func shelvingFlags(cmd *cobra.Command) func() (*backup.Shelving, error) {
	flags, s := cmd.Flags(), new(backup.Shelving)
	url := flags.String("bucket", "", "move old epochs to the keeper's bucket at this `URL`")
	keyFolder := flags.String("keys", "", "with --bucket, the keeper's key `folder`")
	flags.Uint64Var(&s.KeepEpochs, "keep-epochs", keeper.DefaultKeepEpochs, "with --bucket, how many of the latest `epochs` stay on the disk")
	flags.Uint64Var(&s.KeepOpenings, "keep-openings", keeper.DefaultKeepOpenings, "with --bucket, how many of the latest `epochs` get their openings' proofs")
	return func() (*backup.Shelving, error) {
		all, err := openBucket(cmd.Context(), "bucket", *url)
		if all == nil {
			return nil, err
		}
		identity, err := keys.Folder(*keyFolder).Identity()
		if err != nil {
			return nil, fmt.Errorf("--bucket needs the keeper's --keys: %w", err)
		}
		s.Place = setup.PlaceOf(all, identity.ID())
		return s, nil
	}
}

// openBucket returns nil for a flag that was not given.
func openBucket(ctx context.Context, flag, url string) (*bucket.Bucket, error) {
	if url == "" {
		return nil, nil
	}
	b, err := bucket.Open(ctx, url, nil)
	if err != nil {
		return nil, fmt.Errorf("--%s: %w", flag, err)
	}
	return b, nil
}
