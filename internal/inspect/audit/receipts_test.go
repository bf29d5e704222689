package audit

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestWholeReceiptsAreReadAroundTornOnes(t *testing.T) {
	want := &pb.Receipt{Epoch: 3, BallotHash: []byte("hash"), Fates: []pb.Fate{pb.Fate_FATE_COUNTED}, Keeper: 1}
	line, path := string(must(protojson.Marshal(want)))+"\n", filepath.Join(t.TempDir(), "receipts")
	read := func(text string) ([]*pb.Receipt, int, error) {
		must(0, os.WriteFile(path, []byte(text), 0o600))
		return ReadReceipts(path)
	}
	for size := 1; size < len(line)-1; size++ {
		for _, piece := range []string{line[:size], strings.Repeat("\x00", size) + line[size:]} {
			receipts, torn, err := read(protojson.Format(want) + piece + line + piece)
			if err != nil || torn != 2 || len(receipts) != 2 || !proto.Equal(receipts[1], want) {
				t.Fatalf("around %q it reads %v and %d torn: %v", piece, receipts, torn, err)
			}
			if _, _, err := read(piece); err == nil {
				t.Fatalf("%q passes for a file of receipts", piece)
			}
		}
	}
}
