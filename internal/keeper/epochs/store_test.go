package epochs

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/bounded"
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
