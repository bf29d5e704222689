package audit

import (
	"bytes"
	"fmt"
	"os"
	"regexp"

	"google.golang.org/protobuf/encoding/protojson"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// receiptText matches a whole receipt, which holds no brace, or else a piece of one up to the next.
var receiptText = regexp.MustCompile(`\{[^{}]*\}?|[^{\s][^{]*`)

// ReadReceipts reads the JSON objects of a file as receipts. It counts and
// passes over torn ones, which a power cut leaves, unless none is whole.
func ReadReceipts(path string) (receipts []*pb.Receipt, torn int, _ error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, 0, err
	}
	for _, piece := range receiptText.FindAll(bytes.TrimPrefix(text, []byte("\uFEFF")), -1) {
		receipt := new(pb.Receipt)
		if protojson.Unmarshal(piece, receipt) == nil {
			receipts = append(receipts, receipt)
		} else {
			torn++
		}
	}
	if len(receipts) == 0 {
		return nil, 0, fmt.Errorf("%s holds no whole receipt", path)
	}
	return receipts, torn, nil
}
