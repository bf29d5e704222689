package explorer

import (
	"cmp"
	"net/http"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/protocol"
)

// networkFile serves the file by which hosts join, with the keepers and relays that the client has followed since it was read.
func (x *Explorer) networkFile(w http.ResponseWriter, _ *http.Request) {
	text, err := x.formatNetwork()
	if err != nil {
		http.Error(w, "the explorer cannot read its network file", http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(text) // it fails only if the caller has left
}

func (x *Explorer) formatNetwork() ([]byte, error) {
	file, err := x.ReadNetwork()
	if err != nil {
		return nil, err
	}
	network := proto.CloneOf(x.record.client.Network())
	followed, _ := x.record.client.Followed()
	if followed.GetRoster() != nil {
		network = client.WithRoster(network, followed.GetRoster())
	}
	network.Relays, network.CaPem = cmp.Or(followed.GetRelays(), network.GetRelays()), file.GetCaPem()
	return protocol.FormatNetwork(network)
}
