package epochs

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/bounded"
	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestARowOfEmptyAccountsIsNotDecodedButAnyNumberOfRealOnesFits(t *testing.T) {
	million := func(a *pb.Account) []byte {
		return slices.Repeat(get(proto.Marshal(&pb.Checkpoint{Accounts: []*pb.Account{a}})), 1<<20)
	}
	e, decoded := stored{store: NewStore(get(archive.Open(memdisk.New())), nil), number: 1}, new(pb.Checkpoint)
	if err := e.decode(archive.Record, million(new(pb.Account)), nil, decoded); err == nil || !strings.Contains(err.Error(), bounded.ErrTooLarge.Error()) {
		t.Errorf("2 MiB are decoded to %d accounts: %v", len(decoded.GetAccounts()), err)
	}
	smallest := million(&pb.Account{Key: make([]byte, len(protocol.Key{}))})
	if err := (bounded.OfRow(smallest) - bounded.Answer).Check(smallest, decoded); err != nil {
		t.Error(err)
	}
}

func TestKnownIssueAVeryLargeRowPassesTheLeastMemory(t *testing.T) {
	const leastMemory = 1 << 30
	accounts := leastMemory / int(reflect.TypeFor[pb.Account]().Size())
	row := slices.Concat(
		get(proto.Marshal(&pb.Checkpoint{Module: make([]byte, 64<<20)})),
		slices.Repeat(get(proto.Marshal(&pb.Checkpoint{Accounts: []*pb.Account{{}}})), accounts))
	knownbug.Want(t, bounded.OfRow(row).Check(row, new(pb.Checkpoint)) != nil, "a row of %d MiB may be decoded to 1 GiB", len(row)>>20)
}
