package results

import (
	"encoding/hex"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// notice has the fields of all notices, and accountNotice those of all that are about an account.
type notice struct {
	label
	Epoch uint64 `json:"epoch"`
	Time  string `json:"time"`
	Order string `json:"order"`
}

type accountNotice struct {
	notice
	Host string `json:"host"`
	Name string `json:"name"`
}

// asInAPI is a message in the JSON of the API.
type asInAPI struct{ proto.Message }

func (m asInAPI) MarshalJSON() ([]byte, error) {
	if !m.ProtoReflect().IsValid() {
		return []byte("null"), nil
	}
	return protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(m.Message)
}

func newNotice(cursor string, n *pb.Notice) any {
	common := func(kind string) notice {
		return notice{label{cursor, kind}, n.GetEpoch(), timeOf(n.GetStamp()), n.GetOrder()}
	}
	account := func(kind string) accountNotice {
		return accountNotice{common(kind), hex.EncodeToString(n.GetHost()), n.GetName()}
	}
	switch kind := n.GetKind().(type) {
	case *pb.Notice_Ban:
		return struct {
			accountNotice
			FromEpoch uint64 `json:"from_epoch"`
			Until     string `json:"until"`
			Reason    string `json:"reason"`
		}{account("ban"), kind.Ban.GetFromEpoch(), timeOf(kind.Ban.GetUntil()), kind.Ban.GetReason()}
	case *pb.Notice_Unban:
		return account("unban")
	case *pb.Notice_LeasedUntil:
		return struct {
			accountNotice
			LeasedUntil uint64 `json:"leased_until"`
		}{account("lease"), kind.LeasedUntil}
	case *pb.Notice_Settings:
		return struct {
			notice
			Class     string  `json:"class"`
			FromEpoch uint64  `json:"from_epoch"`
			Params    asInAPI `json:"params"`
		}{common("settings"), kind.Settings.GetClass(), kind.Settings.GetFromEpoch(), asInAPI{kind.Settings.GetParams()}}
	}
	return struct {
		notice
		Head asInAPI `json:"head"`
	}{common("weights"), asInAPI{n.GetWeights()}}
}
