package explorer

import (
	"encoding/hex"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/proof/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAnyOriginGetsAProofOfWeightOrTheReasonWhyNot(t *testing.T) {
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	s.addHost(markup)
	s.Play()
	for path, name := range map[string]string{
		"/proof/1/host-0":                                       "host-0",
		"/proof/latest/" + url.PathEscape(markup):               markup,
		"/proof/latest/" + hex.EncodeToString(make([]byte, 32)): "",
	} {
		p := new(pb.Proof)
		s.must(nil, protojson.Unmarshal(s.fetch(path).Body.Bytes(), p))
		if row, err := weights.Verify(s.Network, p.GetWeight()); err != nil || row.GetName() != name {
			t.Errorf("%s proves %v: %v", path, row, err)
		}
	}
	for path, status := range map[string]int{
		"/proof/1/host-0": http.StatusOK, "/network.json": http.StatusOK, "/assets/weights.js": http.StatusOK,
		"/proof/2/host-0": http.StatusNotFound, "/proof/1/nobody": http.StatusNotFound,
		"/proof/0/host-0": http.StatusBadRequest, "/proof/one/host-0": http.StatusBadRequest, "/proof/1/": http.StatusBadRequest,
	} {
		w := s.fetch(path)
		explained := status == http.StatusOK || strings.HasPrefix(w.Body.String(), `{"error":"`)
		if w.Code != status || !explained || w.Header().Get("Access-Control-Allow-Origin") != "*" {
			t.Errorf("%s gives status %d, the headers %v and %.200s", path, w.Code, w.Header(), w.Body)
		}
	}
	s.expect("/weights?host="+url.QueryEscape(markup), http.StatusOK, "Save the proof")
}
