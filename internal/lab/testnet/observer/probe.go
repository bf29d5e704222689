package observer

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/inspect/explorer"
	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// The first sweep of an epoch follows its first fact, and the pause between two sweeps doubles.
	firstSweepPause = 500 * time.Millisecond
	// sweepLimit is how long streams are listened to.
	sweepLimit  = 100 * time.Millisecond
	probedAPage = 8
)

// readName matches the names of the calls that change nothing.
var readName = regexp.MustCompile(`^(Get|List|Watch|Stream|Export)`)

// probe tries every way to read about a claim while its epoch is open, and records
// the answers, so that the checkers can search them for the claim's outputs.
func (o *observer) probe(ctx context.Context) {
	site := explorer.New(ctx, o.Client)
	var swept target
	var next time.Time
	pause := firstSweepPause
	for sweep := 0; client.Pause(ctx, shortestLook, nil) == nil; {
		t, ok := o.targets.newest()
		if t.epoch > swept.epoch {
			next, pause = time.Time{}, firstSweepPause
		}
		if !ok || time.Now().Before(next) {
			continue
		}
		keepers := o.Client.Keepers()
		o.sweep(ctx, site, keepers[sweep%len(keepers)].GetId(), t)
		swept, next, pause = t, time.Now().Add(pause), 2*pause
		sweep++
	}
}

func (o *observer) sweep(ctx context.Context, site http.Handler, keeper uint64, t target) {
	ctx, cancel := context.WithTimeout(ctx, readLimit)
	defer cancel()
	open := o.openAt(ctx, keeper, t.epoch)
	if open == nil {
		return
	}
	var group sync.WaitGroup
	keep := func(source string, get func() []byte) {
		group.Go(func() {
			received := &history.Received{Source: source, Claimant: t.host, Content: get()}
			// An answer may hold outputs once the epoch is settled, so it counts only if that has still not happened.
			if len(received.GetContent()) > 0 && o.unsettled(ctx, t.epoch) {
				o.record.Write(&history.Event{Epoch: t.epoch, Keeper: keeper, Kind: &history.Event_Received{Received: received}})
			}
		})
	}
	for _, r := range requestsAbout(open, t) {
		keep(r.path, func() []byte {
			if r.contentType != streamType {
				return o.web.fetch(ctx, keeper, r)
			}
			listening, stop := context.WithTimeout(ctx, sweepLimit)
			defer stop()
			return o.web.fetch(listening, keeper, r)
		})
	}
	keep("the explorer's page", func() []byte {
		page := httptest.NewRecorder()
		site.ServeHTTP(page, httptest.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("/epochs/%d/hosts/%x", t.epoch, t.host), nil))
		return page.Body.Bytes()
	})
	group.Wait()
}

// openAt returns an epoch if a keeper has it open.
func (o *observer) openAt(ctx context.Context, keeper, epoch uint64) *pb.Epoch {
	status, _ := o.Client.At(keeper).GetStatus(ctx, new(pb.GetStatusRequest))
	if status.GetEpoch().GetNumber() != epoch {
		return nil
	}
	return status.GetEpoch()
}

// unsettled reports whether a quorum confirms that the epoch after this one has not begun.
func (o *observer) unsettled(ctx context.Context, epoch uint64) bool {
	_, err := o.Client.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: epoch + 1})
	return (&history.Event{Refusal: pb.ReasonOf(err)}).Absent()
}

// The content types of the Connect protocol.
const unaryType, streamType = "application/proto", "application/connect+proto"

// requestsAbout returns the keepers' pages, and every read in the schema, so that a new call cannot be overlooked.
func requestsAbout(e *pb.Epoch, t target) []request {
	requests := []request{{path: metricsPath}, {path: "/readyz"}, {path: fmt.Sprintf("/v1/epochs/%d/results.csv", t.epoch)}}
	protoregistry.GlobalFiles.RangeFilesByPackage(pb.File_assay_v1_api_proto.Package(), func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			methods := file.Services().Get(i).Methods()
			for j := range methods.Len() {
				if method := methods.Get(j); readName.MatchString(string(method.Name())) {
					requests = append(requests, callAbout(method, e, t))
				}
			}
		}
		return true
	})
	return requests
}

// callAbout fills in a call's request by the names and types of its fields.
func callAbout(method protoreflect.MethodDescriptor, e *pb.Epoch, t target) request {
	values := map[string]any{
		"epoch uint64": t.epoch, "cursor uint64": e.GetFirstFact(), "claim uint32": t.claim, "claims uint32": t.claim,
		"host bytes": t.host, "host string": hex.EncodeToString(t.host), "hosts string": hex.EncodeToString(t.host),
		"round uint32": uint32(protocol.FirstRound), "rules uint32": uint32(protocol.HostRules), "page_size uint32": uint32(probedAPage),
	}
	message, fields := dynamicpb.NewMessage(method.Input()), method.Input().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		switch value := values[fmt.Sprint(field.Name(), " ", field.Kind())]; {
		case value == nil:
		case field.IsList():
			message.Mutable(field).List().Append(protoreflect.ValueOf(value))
		default:
			message.Set(field, protoreflect.ValueOf(value))
		}
	}
	body, _ := proto.Marshal(message) // its only text is hex
	r := request{path: fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name()), contentType: unaryType, body: body}
	if method.IsStreamingServer() {
		const noFlags = 0
		envelope := binary.BigEndian.AppendUint32([]byte{noFlags}, uint32(len(body)))
		r.contentType, r.body = streamType, slices.Concat(envelope, body)
	}
	return r
}
