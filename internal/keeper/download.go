package keeper

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/internal/results"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// downloadsPath starts the path of every download.
const downloadsPath = "/v1/epochs/"

// download serves a settled epoch's results as one file.
type download struct {
	*Keeper
	extension, contentType string
	write                  func(io.Writer, results.Hosts) error
}

func (k *Keeper) routeDownloads(mux *http.ServeMux) {
	for _, d := range []download{
		{k, "csv", "text/csv; charset=utf-8", results.WriteCSV},
		{k, "jsonl", "application/jsonl", results.WriteLines},
	} {
		mux.Handle("GET "+downloadsPath+"{epoch}/results."+d.extension, withTimeout(d, exportTimeout))
	}
	mux.HandleFunc("GET /openapi.json", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(w, pb.OpenAPI)
	})
}

func (d download) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	number, err := strconv.ParseUint(r.PathValue("epoch"), 10, 64)
	if err != nil {
		err = pb.Refuse(pb.Reason_REASON_MALFORMED, "%.40q is not an epoch's number", r.PathValue("epoch"))
	} else {
		err = d.needSettled(r.Context(), number)
	}
	header := w.Header()
	if err != nil {
		header.Set(cacheControl, changeable)
		_ = connect.NewErrorWriter().Write(w, r, d.wireError(err))
		return
	}
	header.Set(cacheControl, immutable)
	header.Set("Content-Type", d.contentType)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Content-Disposition", fmt.Sprintf(`attachment; filename="epoch-%d.%s"`, number, d.extension))
	out := bufio.NewWriterSize(w, 64*kib)
	if d.write(out, d.allHosts(r.Context(), number)) != nil || out.Flush() != nil {
		// Breaking the connection keeps clients and caches from taking a part for the whole.
		panic(http.ErrAbortHandler)
	}
}

// allHosts reads an epoch a page at a time, so that a slow reader holds no turn.
func (k *Keeper) allHosts(ctx context.Context, epoch uint64) results.Hosts {
	return func(yield func(*pb.HostRecord, error) bool) {
		for token, more := "", true; more; more = token != "" {
			page, err := k.Records().ListHosts(ctx, &pb.ListHostsRequest{Epoch: epoch, PageSize: maxPageSize, PageToken: token})
			if err != nil {
				yield(nil, err)
				return
			}
			for _, host := range page.GetHosts() {
				if !yield(host, nil) {
					return
				}
			}
			token = page.GetNextPageToken()
		}
	}
}
