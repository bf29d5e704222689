package deploy

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/host/monitor"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/pki"
)

func get[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type idleHost struct{}

func (idleHost) Status() host.Status      { return host.Status{} }
func (idleHost) Counters() *host.Counters { return new(host.Counters) }

func TestAlertsUseOnlyMetricsThatAFreshNodeServes(t *testing.T) {
	c := keepertest.New(t, keepertest.Options{})
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: get(pki.ClientConfig(c.Authority.CertPEM)), DisableKeepAlives: true}}
	response, err := web.Get("https://" + c.Network.GetKeepers()[0].GetAddress() + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	hosts := httptest.NewRecorder()
	monitor.Metrics(idleHost{}).ServeHTTP(hosts, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	served := string(get(io.ReadAll(response.Body))) + hosts.Body.String()

	used := regexp.MustCompile(`assay_\w+(\{.*?\})?`).FindAllString(string(get(os.ReadFile("alerts.yml"))), -1)
	for _, series := range used {
		if !strings.Contains(served, "\n"+series+" ") && !strings.Contains(served, "\n"+series+"{") {
			t.Errorf("no node serves %s", series)
		}
	}
	if len(used) == 0 {
		t.Error("the rules use no metric")
	}
}
