package main

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/owner"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// firstKeyFile is in the folder of a key that replaces a host's first. It holds the public half of that first key.
const firstKeyFile = "host.id"

func hostInitCommand(f *hostFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Make the host's key, unless it has one, and print the public half",
		Args:  cobra.NoArgs,
	}
	replaced := cmd.Flags().String("for", "", "make a new key for this `host`, by name or first key, whose owner will replace its old one")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		public, next, err := f.initKey(cmd.Context(), *replaced)
		if err != nil {
			return err
		}
		if _, err := fmt.Fprintln(cmd.OutOrStdout(), public); err != nil {
			return err
		}
		cmd.PrintErrf("The secret key is %s. Back it up, and run it on one machine only.\n%s\n", f.keyPath(), next)
		return nil
	}
	return cmd
}

// initKey gives the folder a key, unless it has one. It returns what to pass on, and what to do next.
func (f *hostFlags) initKey(ctx context.Context, replaced string) (public, advice string, _ error) {
	if replaced != "" {
		return f.initNextKey(ctx, replaced)
	}
	first, err := f.firstKey()
	if err != nil {
		return "", "", err
	}
	if first == nil {
		if err := f.forgetDeletedKey(); err != nil {
			return "", "", err
		}
	}
	key, err := keys.LoadOrGenerateNodes(f.keyPath())
	if err != nil {
		return "", "", err
	}
	if first != nil {
		advice = fmt.Sprintf("This key has no account: it is for the machine %x, whose owner names it with `assay owner replace` "+
			"and the line above, and funds the machine with `assay owner fund`.", first)
		return owner.NewKey{Signer: keys.Public(key), Machine: first}.String(), advice, nil
	}
	return hex.EncodeToString(keys.Public(key)), "Unless the host has an owner, ask the market's operator to credit the public key above. `assay host test` says how much.", nil
}

// forgetDeletedKey clears a folder that has no key, such as one in a machine's image, of any earlier key's markers.
func (f *hostFlags) forgetDeletedKey() error {
	if !exists(f.dir) || exists(f.keyPath()) {
		return nil
	}
	dir, err := disk.OS(f.dir)
	if err != nil {
		return err
	}
	return host.ForgetKey(dir)
}

// initNextKey makes a folder that of a host's next key, unless it serves another host.
func (f *hostFlags) initNextKey(ctx context.Context, name string) (public, advice string, _ error) {
	c, err := f.network.connect()
	if err != nil {
		return "", "", err
	}
	defer c.Close()
	followNeighbours(f.dir, c)
	account, err := owner.Account(ctx, c, name)
	if err != nil {
		return "", "", err
	}
	saved, err := f.firstKey()
	if err != nil {
		return "", "", err
	}
	key, err := keys.LoadOrGenerateNodes(f.keyPath())
	if err != nil {
		return "", "", err
	}
	_, noAccount := owner.Account(ctx, c, hex.EncodeToString(keys.Public(key)))
	switch {
	case noAccount == nil || saved != nil && !bytes.Equal(saved, account.GetKey()):
		return "", "", fmt.Errorf("%s has a key already, which is in use: give the new one a new folder with --dir", f.dir)
	case pb.ReasonOf(noAccount) != pb.Reason_REASON_NOT_FOUND:
		return "", "", noAccount
	case saved == nil:
		err = disk.WriteNew(filepath.Join(f.dir, firstKeyFile), fmt.Appendf(nil, "%x\n", account.GetKey()))
	}
	err = errors.Join(err, f.keepNetwork(c.Network()), passOnFollowed(f.dir, c))
	public = owner.NewKey{Signer: keys.Public(key), Machine: account.GetKey()}.String()
	if bytes.Equal(account.GetSigner(), keys.Public(key)) {
		return public, "This key signs for the host already. To replace it, make another in a new folder.", err
	}
	return public, "Have the host's owner run `assay owner replace` with the line above.", err
}

// firstKey returns the key by which the record knows the host, or nil if that is the folder's own.
func (f *hostFlags) firstKey() ([]byte, error) {
	path := filepath.Join(f.dir, firstKeyFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	key, err := parsePublicKey(strings.TrimSpace(string(text)))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}
