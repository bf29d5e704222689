package monitor

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"google.golang.org/protobuf/encoding/protojson"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// keptEpochs is for how many epochs receipts are kept: a month in production.
const keptEpochs = 1440

// Receipts returns a client's observer that appends each receipt, as a line of
// JSON, to its epoch's file in a folder. A receipt is a host's only evidence
// of a vote that the record has dropped.
func Receipts(folder string, log *slog.Logger) func(client.Attempt) {
	var mu sync.Mutex
	var epoch uint64
	return func(a client.Attempt) {
		response, ok := a.Response.(*pb.PostBallotResponse)
		if !ok {
			return
		}
		mu.Lock()
		defer mu.Unlock()
		receipt := response.GetReceipt()
		err := appendReceipt(folder, receipt)
		if receipt.GetEpoch() > epoch {
			epoch = receipt.GetEpoch()
			err = errors.Join(err, pruneReceipts(folder, epoch))
		}
		if err != nil {
			log.Warn("cannot keep a receipt", "why", err, "advice", "The votes count all the same. Free or repair the disk.")
		}
	}
}

const receiptsName = "epoch-%d.jsonl"

func appendReceipt(folder string, receipt *pb.Receipt) error {
	line, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(receipt)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(folder, fmt.Sprintf(receiptsName, receipt.GetEpoch())), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(append(line, '\n'))
	return errors.Join(err, file.Close())
}

func pruneReceipts(folder string, newest uint64) error {
	files, err := os.ReadDir(folder)
	for _, file := range files {
		var epoch uint64
		if _, other := fmt.Sscanf(file.Name(), receiptsName, &epoch); other == nil && epoch+keptEpochs <= newest && file.Name() == fmt.Sprintf(receiptsName, epoch) {
			err = errors.Join(err, os.Remove(filepath.Join(folder, file.Name())))
		}
	}
	return err
}
