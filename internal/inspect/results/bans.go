package results

import (
	"encoding/hex"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Ban is the ban of one account.
type Ban struct {
	Key       string `json:"key"`
	Name      string `json:"name"`
	FromEpoch uint64 `json:"from_epoch"`
	// Until is empty if the ban has no end.
	Until  string `json:"until"`
	Reason string `json:"reason"`
}

// NewBan flattens an account's ban.
func NewBan(a *pb.Account) Ban {
	b := a.GetBan()
	return Ban{Key: hex.EncodeToString(a.GetKey()), Name: a.GetName(), FromEpoch: b.GetFromEpoch(), Until: timeOf(b.GetUntil()), Reason: b.GetReason()}
}
