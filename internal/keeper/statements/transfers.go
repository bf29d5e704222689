package statements

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"strings"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// The operator's commands judge a new order by recent credits and debits, and must work while the bucket is down
// or an epoch is lost. So the index has a copy of those lines, in one file for each of the last protocol.UndoEpochs epochs.

const transfersPart = "transfers-1"

func transfersFile(epoch uint64) archive.File { return archive.File{Epoch: epoch, Part: transfersPart} }

// copyTransfers drops the copies that are too old, and makes those that are missing, the newest first.
func (x *Index) copyTransfers(ctx context.Context) error {
	names, err := x.dir.List()
	if err != nil {
		return err
	}
	last := x.record.Archived()
	first := last + 1 - min(last, x.CopiedEpochs)
	present := map[string]bool{}
	for _, name := range names {
		present[name] = true
		if strings.HasSuffix(name, transfersPart) && name < transfersFile(first).Name() {
			err = errors.Join(err, x.dir.Remove(name))
		}
	}
	for number := last; number >= first && mayGoOn(ctx, err); number-- {
		if f := transfersFile(number); !present[f.Name()] {
			failure := x.readBooks(span{number, 1}, func(b epochs.Books) error { return x.files.WriteTable(f, b.TransferRows()) })
			err = cmp.Or(failure, err)
		}
	}
	return err
}

// eachCopiedTransfer fails with errLost, perhaps after some lines, if the epoch has no whole copy.
func (x *Index) eachCopiedTransfer(number uint64, key protocol.Key, take func(*pb.Line)) error {
	table, err := x.files.Table(transfersFile(number))
	if errors.Is(err, fs.ErrNotExist) {
		return errLost
	}
	if err != nil {
		return x.dropIfDamaged(err)
	}
	defer table.Close()
	return x.dropIfDamaged(epochs.EachTransfer(table, number, key, take))
}
