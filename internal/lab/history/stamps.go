package history

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"google.golang.org/protobuf/encoding/protodelim"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// ReadClaimStamps adds what only the log has, for the epochs in which it sets a pace. An export need not exist.
func (h *History) ReadClaimStamps(exportOf func(epoch uint64) string) error {
	for _, e := range h.Epochs {
		if s, _ := e.Settled(); s.GetSealAt()-s.GetWorkAt() <= s.GetParams().GetWorkMs() {
			continue
		}
		if err := e.readClaimStamps(exportOf(e.Number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("read the export of epoch %d: %w", e.Number, err)
		}
	}
	return nil
}

func (e *Epoch) readClaimStamps(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	e.ClaimStamps = map[string][]int64{}
	for in := bufio.NewReader(file); ; {
		item := new(pb.ExportResponse)
		if err := (protodelim.UnmarshalOptions{MaxSize: -1}).UnmarshalFrom(in, item); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, command := range item.GetEntry().GetBatch().GetCommands() {
			if root := string(command.GetClaim().GetRoot()); root != "" {
				e.ClaimStamps[root] = append(e.ClaimStamps[root], item.GetEntry().GetStamp())
			}
		}
	}
}
