package keeper

import (
	"net/http"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// jsonCodec is protobuf's JSON form under a name of Connect's. Unlike Connect's own it refuses
// unknown fields: with "epoch" misspelt, a look-up would be answered for the open epoch.
type jsonCodec string

func (c jsonCodec) Name() string { return string(c) }

func (jsonCodec) Marshal(message any) ([]byte, error) {
	return protojson.Marshal(message.(proto.Message))
}

func (jsonCodec) Unmarshal(data []byte, message any) error {
	return protojson.Unmarshal(data, message.(proto.Message))
}

// refuseForms answers `curl -d` with advice, where Connect would give a bare status.
func refuseForms(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost || r.Header.Get("Content-Type") != "application/x-www-form-urlencoded" {
			next.ServeHTTP(w, r)
			return
		}
		http.Error(w, "send JSON with Content-Type: application/json, as curl --json does", http.StatusUnsupportedMediaType)
	})
}
