package explorer

import (
	"cmp"
	"net/http"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/protocol"
)

// networkFile serves the file by which hosts join, with the keepers and relays that the client has followed since it was read.
func networkFile(c *client.Client) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		network := proto.CloneOf(c.Network())
		followed, _ := c.Followed()
		if followed.GetRoster() != nil {
			network = client.WithRoster(network, followed.GetRoster())
		}
		network.Relays = cmp.Or(followed.GetRelays(), network.GetRelays())
		text, err := protocol.FormatNetwork(network)
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_, _ = w.Write(text) // it fails only if the caller has left
	}
}
