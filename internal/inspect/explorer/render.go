package explorer

import (
	"bytes"
	"cmp"
	"context"
	"embed"
	"errors"
	"html/template"
	"log/slog"
	"net/http"
	"strings"

	"kestrelgrid.example/assay/internal/support/panics"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

//go:embed templates
var templateFiles embed.FS

var templates, heldTemplates = parseTemplates(false), parseTemplates(true)

// unconfirmed rewords the marks that deny a verdict or a resolution, which only a quorum can do.
var unconfirmed = strings.NewReplacer("no verdict yet", "not known", "verdict to come", "verdict not known", "not resolved yet", "undecided")

// parseTemplates returns the templates for pages that a quorum confirmed, or for those from the held record.
func parseTemplates(held bool) *template.Template {
	wording := strings.NewReplacer()
	if held {
		wording = unconfirmed
	}
	ofRecord := template.FuncMap{"held": func() bool { return held }, "worded": wording.Replace}
	return template.Must(template.New("").Funcs(functions).Funcs(ofRecord).ParseFS(templateFiles, "templates/*.html"))
}

// page is what one address shows.
type page struct {
	// template is run on Data. Section is the item of the menu that the page falls under.
	template       string
	Title, Section string
	Data           any
	// Live makes the browser fetch the page again every second.
	Live bool
	// held is set if it was read from the held record.
	held bool
	// status is 200 unless set. With a redirect, nothing else is used.
	status   int
	redirect string
}

// answer is a rendered page, which many viewers may be sent.
type answer struct {
	status   int
	location string
	body     []byte
}

func (x *Explorer) render(p page) answer {
	if p.redirect != "" {
		return answer{status: http.StatusSeeOther, location: p.redirect}
	}
	var body bytes.Buffer
	frame := struct {
		page
		Network    string
		RestsOnOne bool
	}{p, x.record.client.Network().GetName(), x.record.restsOnOne()}
	set := templates
	if p.held {
		set = heldTemplates
	}
	err := errors.Join(
		set.ExecuteTemplate(&body, "top", frame),
		set.ExecuteTemplate(&body, p.template, p.Data),
		set.ExecuteTemplate(&body, "bottom", frame),
	)
	if err != nil {
		return answer{status: http.StatusInternalServerError, body: []byte(template.HTMLEscapeString(err.Error()))}
	}
	return answer{status: cmp.Or(p.status, http.StatusOK), body: body.Bytes()}
}

func (a answer) write(w http.ResponseWriter) {
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	if a.location != "" {
		w.Header().Set("Location", a.location)
	}
	w.WriteHeader(a.status)
	_, _ = w.Write(a.body) // the viewer has gone
}

// problem is the page for an error. It is live if the error may pass.
func problem(err error) page {
	view := struct{ Title, Advice, Detail string }{Detail: err.Error()}
	if refusal, ok := errors.AsType[*pb.Refusal](err); ok {
		view.Detail = refusal.GetMessage()
	}
	p := page{template: "problem", Live: true}
	_, panicked := errors.AsType[*panics.Error](err)
	switch reason := pb.ReasonOf(err); {
	case panicked:
		slog.Error("could not make a page", "reason", err)
		p.status, p.Live, view.Title = http.StatusInternalServerError, false, "The explorer could not make this page"
		view.Detail = "This is a fault in the explorer, and its log says where."
	case reason == pb.Reason_REASON_NOT_FOUND:
		p.status, p.Live, view.Title = http.StatusNotFound, false, "Not found"
		view.Advice = "The record has nothing like that. Search by a host's name or key, or by an epoch's number."
	case reason == pb.Reason_REASON_MALFORMED:
		p.status, p.Live, view.Title = http.StatusBadRequest, false, "That address cannot be read"
	case reason == pb.Reason_REASON_NOT_SEALED:
		p.status, view.Title = http.StatusNotFound, "Not sealed yet"
		view.Advice = "Claims and committees appear here once the epoch is sealed."
	case reason == pb.Reason_REASON_OVERLOADED:
		p.status, view.Title = http.StatusServiceUnavailable, "Too busy"
		view.Advice = "Voting comes first. This page will try again."
	case lacksQuorum(err):
		p.status, view.Title = http.StatusServiceUnavailable, "No quorum"
		view.Advice = "This explorer cannot reach a majority of keepers, or the relays to them, so it cannot say what has been decided lately. " +
			"Settled epochs can be read while any keeper answers. This page will try again."
	default:
		p.status, view.Title = http.StatusBadGateway, "The keepers' answer makes no sense"
	}
	p.Title, p.Data = view.Title, view
	return p
}

func lacksQuorum(err error) bool {
	return pb.ReasonOf(err) == pb.Reason_REASON_UNAVAILABLE || errors.Is(err, context.DeadlineExceeded)
}
