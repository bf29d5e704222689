package explorer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// lastSettled stands for that epoch's number in the address of a proof.
const lastSettled = "latest"

// forAnyOrigin lets any site's scripts read what is public, and needs no cookie.
func forAnyOrigin(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		next.ServeHTTP(w, r)
	})
}

// weightProof serves the proof of a host's weight, or {"error": TEXT}.
func (x *Explorer) weightProof(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	text, err := x.proveWeight(r.Context(), r.PathValue("epoch"), r.PathValue("host"))
	if err == nil {
		_, _ = w.Write(text) // it fails only if the caller has left
		return
	}
	status, why := http.StatusNotFound, err.Error()
	if pb.ReasonOf(err) != pb.Reason_REASON_TOO_EARLY {
		status = problem(err).status
	}
	if refusal, ok := errors.AsType[*pb.Refusal](err); ok {
		why = refusal.GetMessage()
	}
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(map[string]string{"error": why})
}

func (x *Explorer) proveWeight(ctx context.Context, epoch, host string) ([]byte, error) {
	number, err := strconv.ParseUint(epoch, 10, 64)
	if epoch != lastSettled && (err != nil || number == 0) {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "give an epoch's number, or %q, and not %.40q", lastSettled, epoch)
	}
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	var proven *pb.Proof
	err = x.record.spend(ctx, func() (err error) {
		proven, _, err = x.record.client.ProveWeight(ctx, number, host)
		return err
	})
	if err != nil {
		return nil, err
	}
	return protojson.MarshalOptions{UseProtoNames: true}.Marshal(proven)
}

// weights is the page that checks such a proof. The visitor's browser fetches that, so the page itself states no weight.
func (*Explorer) weights(_ context.Context, r *http.Request) (page, error) {
	view := struct{ Epoch, Host, Proof string }{Epoch: strings.TrimSpace(r.FormValue("epoch")), Host: strings.TrimSpace(r.FormValue("host"))}
	if view.Host != "" {
		view.Proof = "/proof/" + url.PathEscape(cmp.Or(view.Epoch, lastSettled)) + "/" + url.PathEscape(view.Host)
	}
	return page{template: "weights", Title: "Prove a weight", Section: "Weights", Data: view}, nil
}
