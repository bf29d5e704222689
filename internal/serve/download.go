package serve

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"kestrelgrid.example/assay/internal/inspect/results"
	"kestrelgrid.example/assay/internal/support/paging"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

const (
	// keptMeasures is how many epochs' lengths and digests are remembered for each format.
	keptMeasures = 256
	// hostWork is what a client is charged for each host that is read for a file.
	hostWork = 3 * time.Microsecond
)

// download serves a settled epoch's results as one file. The file is never stored
// or held in memory: it is made once to be measured, and again to be sent.
type download struct {
	*Server
	extension, contentType string
	write                  func(io.Writer, *pb.Epoch, results.Hosts) error
	measures               *lru.Cache[uint64, measure]
}

// measure is a file's length in bytes, and its SHA-256.
type measure struct {
	length int64
	digest []byte
}

// Write counts bytes.
func (m *measure) Write(p []byte) (int, error) {
	m.length += int64(len(p))
	return len(p), nil
}

func (s *Server) routeDownloads() {
	for _, d := range []download{
		{extension: "csv", contentType: "text/csv; charset=utf-8", write: writeCSV},
		{extension: "jsonl", contentType: "application/jsonl", write: writeLines},
	} {
		d.Server = s
		d.measures, _ = lru.New[uint64, measure](keptMeasures) // it fails only for a size below 1
		s.Handle("GET "+downloadsPath+"{epoch}/results."+d.extension, d)
	}
}

// writeCSV leaves the files of earlier rules as they were served, without the class.
func writeCSV(w io.Writer, e *pb.Epoch, hosts results.Hosts) error {
	if len(e.GetClasses()) > 0 && protocol.RulesOf(e) >= protocol.Version6 {
		return results.WriteClassCSV(w, hosts)
	}
	return results.WriteCSV(w, hosts)
}

func writeLines(w io.Writer, _ *pb.Epoch, hosts results.Hosts) error {
	return results.WriteLines(w, hosts)
}

func (d download) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx, text := r.Context(), r.PathValue("epoch")
	epoch, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		d.Refuse(w, r, pb.Refuse(pb.Reason_REASON_MALFORMED, "%.40q is not an epoch's number", text))
		return
	}
	file, err := d.measure(ctx, epoch)
	if err != nil {
		d.Refuse(w, r, err)
		return
	}
	markImmutable(ctx)
	header := w.Header()
	header.Set("Content-Type", d.contentType)
	header.Set("Content-Length", strconv.FormatInt(file.length, 10))
	header.Set("Repr-Digest", "sha-256=:"+base64.StdEncoding.EncodeToString(file.digest)+":")
	header.Set("Content-Location", r.URL.Path+"?"+networkParameter+"="+d.config.Network)
	header.Set("Content-Disposition", fmt.Sprintf(`attachment; filename="epoch-%d.%s"`, epoch, d.extension))
	header.Set("X-Content-Type-Options", "nosniff")
	if r.Method == http.MethodHead {
		return
	}
	if err := d.writeFile(ctx, w, epoch); err != nil {
		d.config.Logger.Info("a download broke off", "epoch", epoch, "reason", err)
		panic(http.ErrAbortHandler)
	}
}

func (d download) measure(ctx context.Context, epoch uint64) (file measure, err error) {
	if known, ok := d.measures.Get(epoch); ok {
		return known, nil
	}
	if err := d.needSettled(ctx, epoch); err != nil {
		return file, err
	}
	hash := sha256.New()
	if err := d.writeFile(ctx, io.MultiWriter(&file, hash), epoch); err != nil {
		return file, err
	}
	file.digest = hash.Sum(nil)
	d.measures.Add(epoch, file)
	return file, nil
}

func (d download) writeFile(ctx context.Context, to io.Writer, epoch uint64) error {
	out := bufio.NewWriterSize(to, 64*kib)
	summary, err := guarded(ctx, d.Server, api.RecordServiceGetEpochProcedure, d.config.Record.GetEpoch, &pb.GetEpochRequest{Epoch: epoch})
	if err != nil {
		return err
	}
	hosts := results.WithEarned(d.allHosts(ctx, epoch), func(uint64) (*pb.Epoch, error) { return summary.GetEpoch(), nil })
	if err := d.write(out, summary.GetEpoch(), hosts); err != nil {
		return err
	}
	return out.Flush()
}

// allHosts reads an epoch a page at a time, so that a slow reader holds no turn.
func (s *Server) allHosts(ctx context.Context, epoch uint64) results.Hosts {
	return paging.Items((*pb.ListHostsResponse).GetHosts, func(token string) (*pb.ListHostsResponse, error) {
		request := &pb.ListHostsRequest{Epoch: epoch, PageSize: MaxPageSize, PageToken: token}
		page, err := guarded(ctx, s, api.RecordServiceListHostsProcedure, s.config.Record.ListHosts, request)
		if err != nil {
			return nil, err
		}
		return page, Spend(ctx, time.Duration(len(page.GetHosts()))*hostWork)
	})
}

// needSettled refuses an epoch that is not settled, once a quorum has confirmed that.
func (s *Server) needSettled(ctx context.Context, number uint64) error {
	if number != 0 && number < s.config.OpenEpoch() {
		return nil
	}
	open, err := guarded(ctx, s, api.RecordServiceGetEpochProcedure, s.config.Record.GetEpoch, new(pb.GetEpochRequest))
	if err != nil {
		return err
	}
	return CheckSettled(number, open.GetEpoch().GetNumber())
}

// CheckSettled refuses to download or export an epoch that is not before the open one.
func CheckSettled(number, open uint64) error {
	if number == 0 || number >= open {
		return pb.Refuse(pb.Reason_REASON_TOO_EARLY, "only a settled epoch can be downloaded or exported, and the open one is %d", open)
	}
	return nil
}

// guarded calls a service from inside the server, under the guard that a client's call would have.
func guarded[Request, Response any](
	ctx context.Context, s *Server, procedure string, call func(context.Context, Request) (Response, error), request Request,
) (response Response, err error) {
	err = s.config.Guard(procedure, func() (err error) {
		response, err = call(ctx, request)
		return err
	})
	return response, err
}
