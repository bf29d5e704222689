//go:build external

package examples_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// withLiar writes a network file by which the first keeper to get an order passes it on, and then always gives one false answer.
func (m *market) withLiar(status int, lie string) string {
	file, path := proto.CloneOf(m.Network), filepath.Join(m.t.TempDir(), "network.json")
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(file.GetCaPem()))
	var liar atomic.Uint64
	for _, keeper := range file.GetKeepers() {
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: keeper.GetAddress()})
		proxy.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}
		front := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !strings.HasSuffix(r.URL.Path, "/PostOrder") || !liar.CompareAndSwap(0, keeper.GetId()) && liar.Load() != keeper.GetId() {
				proxy.ServeHTTP(w, r)
				return
			}
			proxy.ServeHTTP(httptest.NewRecorder(), r)
			w.WriteHeader(status)
			_, _ = io.WriteString(w, lie) // the caller may have left
		}))
		folder := string(m.Layout.Keys(keeper.GetId()))
		certificate := get(tls.LoadX509KeyPair(filepath.Join(folder, keys.CertificateFile), filepath.Join(folder, keys.TLSKeyFile)))
		front.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
		front.StartTLS()
		m.t.Cleanup(front.Close)
		keeper.Address = front.Listener.Addr().String()
	}
	get(0, setup.WriteNetwork(path, file, file.GetKeepers()))
	return path
}

const confirmScript = `
import { fromJsonString } from "@bufbuild/protobuf";
import { OrderSchema } from "../verifier/gen/assay/v1/record_pb.js";
import { readNetwork } from "../verifier/src/export.js";
import { Keepers } from "./keepers.js";
const keepers = new Keepers(await readNetwork(process.argv[1]));
const { short } = await keepers.confirm(fromJsonString(OrderSchema, process.argv[2]), 2, AbortSignal.timeout(600_000));
console.log(short.join());
process.exit(0);
`

func TestTheExamplesTakeNoOneKeepersWordOfAnOrder(t *testing.T) {
	m := newMarket(t)
	refusing := m.withLiar(http.StatusBadRequest, `{"code": "invalid_argument"}`)
	tool := m.example("credit", "--network", refusing, "--operator-key", m.Layout.OperatorKey(), "--id", "first", m.key, fmt.Sprint(credit))
	if output := m.run(tool); output != "credited\n" || m.account().GetBalance() != credit {
		t.Errorf("beside a false refusal it printed %q, and the balance is %d", output, m.account().GetBalance())
	}

	key := get(hex.DecodeString(m.key))
	debit := m.Operator.Order(&pb.Order{
		Id: "pay", Epoch: m.Epoch().GetNumber(), SkipShort: true, Transfers: []*pb.Transfer{{Host: key, Debit: 1}, {Host: key, Debit: credit}},
	})
	if short := m.script(confirmScript, m.withLiar(http.StatusOK, "{}"), string(get(protojson.Marshal(debit)))); short != "1" {
		t.Errorf("beside a keeper that hides the short row, the short rows are %q", short)
	}
}
