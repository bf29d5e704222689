package keeper_test

import (
	"encoding/csv"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/results"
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

func TestOnlyFinalAnswersMayBeCachedAndAllFitTheOpenAPIDescription(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	c.Play()
	c.Seal(c.Hosts...)
	client, base := web(t, c, false)
	_, text := fetch(client, base+"/openapi.json", "")
	description := get(openapi3.NewLoader().LoadFromData([]byte(text)))
	if err := description.Validate(t.Context()); err != nil {
		t.Fatal(err)
	}
	for path, final := range map[string]bool{
		lookupPath(api.RecordServiceGetVerdictProcedure, `{"epoch":1,"host":"host-0"}`):   true,
		lookupPath(api.RecordServiceGetCommitteeProcedure, `{"epoch":1,"host":"host-0"}`): true,
		lookupPath(api.RecordServiceListHostsProcedure, `{"epoch":1}`):                    true,
		lookupPath(api.RecordServiceGetEpochProcedure, `{"epoch":1}`):                     true,
		"/v1/epochs/1/results.csv": true,
		"/v1/epochs/2/results.csv": false,
		lookupPath(api.RecordServiceGetVerdictProcedure, `{"epoch":2,"host":"host-0"}`): false,
		lookupPath(api.RecordServiceGetVerdictProcedure, `{"epoch":2,"host":"nobody"}`): false,
		lookupPath(api.RecordServiceGetHostProcedure, `{"epoch":2,"host":"host-0"}`):    false,
		lookupPath(api.RecordServiceListHistoryProcedure, `{"host":"host-0"}`):          false,
		lookupPath(api.RecordServiceGetEpochProcedure, `{}`):                            false,
		lookupPath(api.RecordServiceGetStatusProcedure, `{}`):                           false,
	} {
		response, err := client.Get(base + path)
		if err != nil {
			t.Fatal(err)
		}
		body := get(io.ReadAll(response.Body))
		response.Body.Close()
		if control := response.Header.Get("Cache-Control"); strings.Contains(control, "immutable") != final || (control == "no-store") == final {
			t.Errorf("%s: Cache-Control is %q", path, control)
		}
		if procedure, _, isCall := strings.Cut(path, "?"); isCall {
			wantDescribed(t, description.Paths.Value(procedure).Get.Responses, response.StatusCode, body)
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
