package keeper_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/csv"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"kestrelgrid.example/assay/internal/inspect/results"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

func lookupPath(procedure, message string) string {
	return procedure + "?encoding=json&message=" + url.QueryEscape(message)
}

func TestADownloadHasEveryHostAcrossPages(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Hosts: 1001})
	client, base := web(t, c, true)
	if code, text := fetch(client, base+"/v1/epochs/1/results.csv", ""); code != http.StatusBadRequest || !strings.Contains(text, "settled") {
		t.Errorf("an open epoch: %d %s", code, text)
	}
	c.RunTo(2, c.Epoch().GetPhase())

	_, table := fetch(client, base+"/v1/epochs/1/results.csv", "")
	_, lines := fetch(client, base+"/v1/epochs/1/results.jsonl", "")
	cells, names := get(csv.NewReader(strings.NewReader(table)).ReadAll()), map[string]bool{}
	for line := range strings.Lines(lines) {
		var row results.Row
		if err := json.Unmarshal([]byte(line), &row); err != nil || !row.Settled || row.NextWeight != keepertest.Score || cells[len(names)+1][2] != row.Name {
			t.Fatalf("%s: %v", line, err)
		}
		names[row.Name] = true
	}
	if len(names) != 1001 || len(cells) != 1002 {
		t.Errorf("%d hosts in JSON Lines, and %d lines of CSV", len(names), len(cells))
	}
}

// answer is an HTTP response less its body.
type answer struct {
	code   int
	length int64
	header http.Header
}

func getAll(client *http.Client, url string) (_ answer, body []byte) {
	response, err := client.Get(url)
	get(0, err)
	defer response.Body.Close()
	return answer{response.StatusCode, response.ContentLength, response.Header}, get(io.ReadAll(response.Body))
}

func TestAnswersStateTheirLengthAndDownloadsTheirDigest(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Hosts: 1001})
	c.RunTo(2, pb.Phase_PHASE_WORK)
	client, base := web(t, c, false)
	for path, isDownload := range map[string]bool{
		"/v1/epochs/1/results.csv":   true,
		"/v1/epochs/1/results.jsonl": true,
		"/openapi.json":              false,
		lookupPath(api.RecordServiceListHostsProcedure, `{"epoch":1,"page_size":1000}`): false,
	} {
		response, body := getAll(client, base+path)
		if response.code != http.StatusOK || response.length != int64(len(body)) {
			t.Errorf("%s: %d with %d bytes, which states %d", path, response.code, len(body), response.length)
		}
		if !isDownload {
			continue
		}
		sum := sha256.Sum256(body)
		if got := response.header.Get("Repr-Digest"); got != "sha-256=:"+base64.StdEncoding.EncodeToString(sum[:])+":" {
			t.Errorf("%s states the digest %q", path, got)
		}
		lasting, again := getAll(client, base+response.header.Get("Content-Location"))
		if !bytes.Equal(again, body) || !strings.Contains(lasting.header.Get("Cache-Control"), "immutable") {
			t.Errorf("%s: its Content-Location gives %d bytes and %v", path, len(again), lasting.header)
		}
	}
}

func describedBy(t *testing.T, client *http.Client, base string) *openapi3.T {
	_, text := getAll(client, base+"/openapi.json")
	description := get(openapi3.NewLoader().LoadFromData(text))
	if err := description.Validate(t.Context()); err != nil {
		t.Fatal(err)
	}
	return description
}

func TestEveryDescribedPathIsServed(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	client, base := web(t, c, false)
	for path, item := range describedBy(t, client, base).Paths.Map() {
		body := ""
		if item.Post != nil {
			body = "{}"
		}
		// A path that is served answers in JSON, even when it refuses.
		if code, text := fetch(client, base+strings.Replace(path, "{epoch}", "1", 1), body); !json.Valid([]byte(text)) {
			t.Errorf("%s gives %d %s", path, code, text)
		}
	}
}

func TestOnlyFinalAnswersThatNameTheNetworkMayBeCachedAndAllFitTheirDescription(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	c.Play()
	c.Seal(c.Hosts...)
	client, base := web(t, c, false)
	description := describedBy(t, client, base)
	own, other := "&network="+c.Answer(1).GetNetworkId(), "&network="+strings.Repeat("0", 64)
	for path, final := range map[string]bool{
		lookupPath(api.RecordServiceGetVerdictProcedure, `{"epoch":1,"host":"host-0"}`):   true,
		lookupPath(api.RecordServiceGetCommitteeProcedure, `{"epoch":1,"host":"host-0"}`): true,
		lookupPath(api.RecordServiceListHostsProcedure, `{"epoch":1}`):                    true,
		lookupPath(api.RecordServiceGetEpochProcedure, `{"epoch":1}`):                     true,
		lookupPath(api.RecordServiceGetVerdictProcedure, `{"epoch":2,"host":"host-0"}`):   false,
		lookupPath(api.RecordServiceGetVerdictProcedure, `{"epoch":2,"host":"nobody"}`):   false,
		lookupPath(api.RecordServiceGetHostProcedure, `{"epoch":1,"host":"nobody"}`):      false,
		lookupPath(api.RecordServiceGetHostProcedure, `{"epoch":2,"host":"host-0"}`):      false,
		lookupPath(api.RecordServiceListHistoryProcedure, `{"host":"host-0"}`):            false,
		lookupPath(api.RecordServiceGetEpochProcedure, `{}`):                              false,
		lookupPath(api.RecordServiceGetStatusProcedure, `{}`):                             false,
		lookupPath(api.ProofServiceGetHeadProcedure, `{}`):                                false,
		lookupPath(api.ProofServiceGetProofProcedure, `{"facts":[0]}`):                    false,
		lookupPath(api.OperatorServiceGetSettingsProcedure, `{}`):                         false,
		lookupPath(api.OperatorServiceGetCertificateProcedure, `{}`):                      false,

		"/v1/epochs/1/results.csv?": true,
		"/v1/epochs/2/results.csv?": false,
		"/readyz?":                  false,
		"/metrics?":                 false,
		"/openapi.json?":            false,
		"/nowhere?":                 false,
	} {
		for _, network := range []string{own, "", other} {
			response, body := getAll(client, base+path+network)
			want := "no-store"
			if final && network == own {
				want = "public, max-age=31536000, immutable"
			}
			if got := response.header.Values("Cache-Control"); !slices.Equal(got, []string{want}) {
				t.Errorf("%s: Cache-Control is %q", path+network, got)
			}
			if code := response.code; network == other && code != http.StatusNotFound {
				t.Errorf("%s gives %d for another network", path, code)
			} else if network != other && final && code != http.StatusOK {
				t.Errorf("%s gives %d", path+network, code)
			}
			if procedure, _, isCall := strings.Cut(path, "?encoding"); isCall {
				wantDescribed(t, description.Paths.Value(procedure).Get.Responses, response.code, body)
			}
		}
	}
}

func wantDescribed(t *testing.T, described *openapi3.Responses, code int, body []byte) {
	t.Helper()
	response := described.Status(code)
	if response == nil {
		response = described.Default()
	}
	schema := response.Value.Content.Get("application/json").Schema.Value
	var fields map[string]any
	if err := json.Unmarshal(body, &fields); err != nil {
		t.Fatal(err)
	}
	if err := schema.VisitJSON(fields); err != nil {
		t.Errorf("%s: %v", body, err)
	}
	for name := range fields {
		if schema.Properties[name] == nil {
			t.Errorf("the field %q is not described", name)
		}
	}
}
