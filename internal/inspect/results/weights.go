package results

import (
	"encoding/hex"
	"io"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Weight is a row of the weights that an epoch's settlement left, beside its class's total and settings.
type Weight struct {
	Epoch       uint64 `json:"epoch"`
	Key         string `json:"key"`
	Name        string `json:"name"`
	Owner       string `json:"owner"`
	Signer      string `json:"signer"`
	Class       string `json:"class"`
	Pace        uint64 `json:"pace"`
	Weight      uint64 `json:"weight"`
	TotalWeight uint64 `json:"total_weight"`
	Puzzle      string `json:"puzzle"`
	Cost        uint32 `json:"cost"`
	WorkMs      int64  `json:"work_ms"`
	Trial       bool   `json:"trial"`
	Shadow      bool   `json:"shadow"`
}

// WriteWeights writes rows of the table that has a head, as WriteRows does. One with neither pace nor weight is in no class.
func WriteWeights(w io.Writer, asCSV bool, head *pb.WeightsHead, rows []*pb.WeightRow) error {
	each := func(yield func(*pb.WeightRow, error) bool) {
		for _, row := range rows {
			if !yield(row, nil) {
				return
			}
		}
	}
	return WriteRows(w, asCSV, each, func(row *pb.WeightRow) Weight {
		var class *pb.ClassWeight
		for _, c := range head.GetClasses() {
			if c.GetName() == row.GetClass() && row.GetPace()|row.GetWeight() != 0 {
				class = c
			}
		}
		return Weight{
			Epoch: head.GetEpoch(), Key: hex.EncodeToString(row.GetKey()), Name: row.GetName(), Owner: hex.EncodeToString(row.GetOwner()),
			Signer: hex.EncodeToString(row.GetSigner()), Class: row.GetClass(), Pace: row.GetPace(), Weight: row.GetWeight(),
			TotalWeight: class.GetTotalWeight(), Puzzle: class.GetPuzzle(), Cost: class.GetCost(), WorkMs: class.GetWorkMs(), Trial: class.GetTrial(),
			Shadow: head.GetShadow(),
		}
	})
}
