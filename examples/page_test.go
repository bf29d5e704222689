package examples_test

import (
	"bytes"
	"encoding/base64"
	"net/http"
	"os"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	refusalsPage = "../docs/api-refusals.md"
	// anyCall is the page's word for a case that every call has.
	anyCall = "any"
)

// status is a row of the page's table of reasons.
type status struct{ code, http, grpc string }

// refusalCase is a call with a reason that it can get.
type refusalCase struct{ call, reason string }

// page holds refusals against the two tables of the page on them.
type page struct {
	wire
	statuses map[string]status
	// seen has every case on the page, and whether a keeper has shown it.
	seen map[refusalCase]bool
}

func readPage(w wire) *page {
	p := &page{wire: w, statuses: map[string]status{}, seen: map[refusalCase]bool{}}
	isReason := func(name string) bool { return pb.Reason_value["REASON_"+name] > 0 }
	for line := range strings.Lines(strings.ReplaceAll(string(get(os.ReadFile(refusalsPage))), "`", "")) {
		cells := strings.Split(strings.TrimPrefix(line, "| "), " | ")
		switch {
		case isReason(cells[0]):
			p.statuses[cells[0]] = status{cells[1], cells[2], cells[3]}
		case len(cells) > 1 && isReason(cells[1]):
			for call := range strings.SplitSeq(cells[0], ", ") {
				p.seen[refusalCase{call, cells[1]}] = false
			}
		}
	}
	return p
}

// expect sends each request as JSON and as gRPC.
func (p *page) expect(reason string, requests ...proto.Message) {
	p.t.Helper()
	for _, request := range requests {
		method, form := methodOf(request), plainJSON
		if method == "StreamFacts" || method == "Export" {
			form = connectJSON
		}
		p.check(refusalCase{method, reason}, p.call(form, request))

		trailer := p.call(grpc, request).trailer
		details := get(base64.RawStdEncoding.DecodeString(trailer.Get("Grpc-Status-Details-Bin")))
		hasRefusal := bytes.Contains(details, []byte("assay.v1.Refusal"))
		if trailer.Get("Grpc-Status") != p.statuses[reason].grpc || !hasRefusal {
			p.t.Errorf("%s over gRPC has the trailers %v, want those of %s", method, trailer, reason)
		}
	}
}

// check fails unless the page lists the case, and the answer has its reason, code and status.
func (p *page) check(c refusalCase, answer reply) {
	p.t.Helper()
	if _, listed := p.seen[c]; !listed {
		p.t.Errorf("the page does not say that %s can get %s", c.call, c.reason)
	}
	p.seen[c] = true
	want, failure := p.statuses[c.reason], answer.failure()
	if answer.header.Get("Content-Type") == connectJSON {
		want.http = strconv.Itoa(http.StatusOK)
	}
	reason := failure.refusal().GetReason().String()
	if reason != "REASON_"+c.reason || failure.Code != want.code || strconv.Itoa(answer.status) != want.http {
		p.t.Errorf("%s got %d %.400s, want %s %v", c.call, answer.status, answer.body, c.reason, want)
	}
}

// checkAllSeen fails for each case on the page that no request has brought about.
func (p *page) checkAllSeen() {
	for c, seen := range p.seen {
		if !seen {
			p.t.Errorf("no test shows that %s can get %s", c.call, c.reason)
		}
	}
	if reasons := len(pb.Reason_name) - 1; len(p.statuses) != reasons {
		p.t.Errorf("the page has %d of the %d reasons", len(p.statuses), reasons)
	}
}
