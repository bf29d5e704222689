package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protodelim"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/headroom"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// streamGarbage is the garbage that may gather in a command that reads a whole epoch and keeps little of it.
const streamGarbage = 64 << 20

// exportTries is how often a file is begun, if relays send different exports.
const exportTries = 4

// exported describes an export that was written.
type exported struct {
	Epoch   uint64 `json:"epoch"`
	File    string `json:"file"`
	Entries int    `json:"entries"`
	Bytes   int    `json:"bytes"`
}

func init() { root.AddCommand(exportCommand()) }

func exportCommand() *cobra.Command {
	var result exported
	var withoutOpenings bool
	cmd := &cobra.Command{
		Use:   "export --epoch N [--out FILE]",
		Short: "Save all that is needed to audit a settled epoch",
		Args:  cobra.NoArgs,
	}
	network, asJSON := networkFlag(cmd), jsonFlag(cmd)
	cmd.Flags().Uint64Var(&result.Epoch, "epoch", 0, "the epoch's `number`")
	cmd.Flags().StringVar(&result.File, "out", "", "the `file` to write, or - for standard output (default: epoch-N)")
	cmd.Flags().BoolVar(&withoutOpenings, "without-openings", false, "leave out openings' proofs, which keepers hold only for recent epochs")
	from := cmd.Flags().String("from-backup", "", "read the backup at a `place`, which is a folder or s3://..., and ask no keeper")
	cobra.CheckErr(cmd.MarkFlagRequired("epoch"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		headroom.Reserve(streamGarbage)
		items, done, err := exportItems(cmd.Context(), network, *from, result.Epoch, withoutOpenings)
		if err != nil {
			return err
		}
		defer done()
		switch result.File {
		case "-":
			out := bufio.NewWriter(cmd.OutOrStdout())
			return badIfDamaged(errors.Join(result.write(out, items), out.Flush()))
		case "":
			result.File = fmt.Sprintf("epoch-%d", result.Epoch)
		}
		err = result.save(items)
		for tries := 1; errors.Is(err, client.ErrExportAgain) && tries < exportTries; tries++ {
			result.Entries, result.Bytes = 0, 0
			err = result.save(items)
		}
		if err != nil {
			return badIfDamaged(err)
		}
		if *asJSON {
			return printJSON(cmd, result)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Wrote epoch %d to %s: %d entries, %d bytes.\n", result.Epoch, result.File, result.Entries, result.Bytes)
		return err
	}
	return cmd
}

// exportItems reads an epoch from a backup, if one is given, or else from the keepers.
func exportItems(ctx context.Context, network *networkFile, from string, epoch uint64, withoutOpenings bool) (
	items iter.Seq2[*pb.ExportResponse, error], done func(), err error,
) {
	if from != "" {
		b, err := backup.Open(from)
		if err != nil {
			return nil, nil, badIfDamaged(err)
		}
		return b.Export(ctx, epoch, !withoutOpenings), func() { _ = b.Close() }, nil
	}
	c, err := network.connectToShow(client.Options{})
	if err != nil {
		return nil, nil, err
	}
	if withoutOpenings {
		return c.ExportWithoutOpenings(ctx, epoch), c.Close, nil
	}
	return c.Export(ctx, epoch), c.Close, nil
}

// save gives the file its name only once it is whole.
func (x *exported) save(items iter.Seq2[*pb.ExportResponse, error]) error {
	if info, err := os.Stat(x.File); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file; give --out a file's name, or - for standard output", x.File)
	}
	disk.RemoveDraftsBeside(x.File)
	draft, err := disk.NewDraftBeside(x.File)
	if err != nil {
		return err
	}
	defer draft.Discard()
	if err := x.write(draft, items); err != nil {
		return err
	}
	return draft.Commit(filepath.Base(x.File))
}

func (x *exported) write(w io.Writer, items iter.Seq2[*pb.ExportResponse, error]) error {
	for item, err := range items {
		if err != nil {
			return err
		}
		size, err := protodelim.MarshalTo(w, item)
		if err != nil {
			return err
		}
		x.Bytes += size
		if item.GetEntry() != nil {
			x.Entries++
		}
	}
	return nil
}
