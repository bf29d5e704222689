package deploy

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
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

// keeperMetrics returns the /metrics of a cluster's first keeper.
func keeperMetrics(c *keepertest.Cluster) string {
	transport := &http.Transport{TLSClientConfig: get(pki.ClientConfig(c.Authority.CertPEM)), DisableKeepAlives: true}
	web := &http.Client{Transport: transport}
	response, err := web.Get("https://" + c.Network.GetKeepers()[0].GetAddress() + "/metrics")
	get(0, err)
	defer response.Body.Close()
	return string(get(io.ReadAll(response.Body)))
}

// freshMetrics returns the /metrics of a keeper and of a host that have just started.
func freshMetrics(t *testing.T) string {
	hosts := httptest.NewRecorder()
	monitor.Metrics(idleHost{}).ServeHTTP(hosts, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	return keeperMetrics(keepertest.New(t, keepertest.Options{})) + hosts.Body.String()
}

// names returns, sorted, the distinct texts that a pattern's group matches.
func names(pattern, text string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	slices.Sort(found)
	return slices.Compact(found)
}

func TestThePageListsExactlyTheMetricsAndAlertsThatExist(t *testing.T) {
	page := string(get(os.ReadFile("../docs/monitoring.md")))
	for _, lists := range [][2][]string{
		{names(`# TYPE (assay_\w+)`, freshMetrics(t)), names("`(assay_\\w+)", page)},
		{names(`alert: (\w+)`, string(get(os.ReadFile("alerts.yml")))), names("`(Assay\\w+)", page)},
	} {
		exist, listed := lists[0], lists[1]
		for _, name := range exist {
			if !slices.Contains(listed, name) {
				t.Errorf("docs/monitoring.md lacks %s", name)
			}
		}
		for _, name := range listed {
			if !slices.Contains(exist, name) {
				t.Errorf("docs/monitoring.md lists %s, which does not exist", name)
			}
		}
		if len(exist) == 0 {
			t.Error("found nothing to look for")
		}
	}
}

func TestAlertsUseOnlyMetricsThatAFreshNodeServes(t *testing.T) {
	served := freshMetrics(t)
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
