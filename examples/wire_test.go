// Package examples_test checks the API's pages against running keepers, with no client library in between.
package examples_test

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	plainJSON   = "application/json"
	connectJSON = "application/connect+json"
	grpc        = "application/grpc"

	frameHeaderBytes = 5
	endOfStream      = 2
)

// get returns a call's answer. An error panics, which fails the test at that line.
func get[T any](answer T, err error) T {
	if err != nil {
		panic(err)
	}
	return answer
}

// wire sends raw requests to a cluster's first keeper, over HTTP/2.
type wire struct {
	t      *testing.T
	client *http.Client
	url    string
}

func newWire(t *testing.T, c *keepertest.Cluster) wire {
	config := get(pki.ClientConfig([]byte(c.Network.GetCaPem())))
	transport := &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}
	t.Cleanup(transport.CloseIdleConnections)
	return wire{t, &http.Client{Transport: transport}, "https://" + c.Network.GetKeepers()[0].GetAddress()}
}

// reply is a whole answer.
type reply struct {
	status          int
	header, trailer http.Header
	body            []byte
}

// open returns once the answer's headers have come.
func (w wire) open(method, path, contentType string, body []byte) *http.Response {
	request := get(http.NewRequestWithContext(w.t.Context(), method, w.url+path, bytes.NewReader(body)))
	request.Header.Set("Content-Type", contentType)
	return get(w.client.Do(request))
}

func (w wire) send(method, path, contentType string, body []byte) reply {
	response := w.open(method, path, contentType, body)
	defer response.Body.Close()
	content := get(io.ReadAll(response.Body))
	return reply{response.StatusCode, response.Header, response.Trailer, content}
}

// call sends a request in one of the three forms.
func (w wire) call(contentType string, request proto.Message) reply {
	body := get(protojson.Marshal(request))
	switch contentType {
	case connectJSON:
		body = frame(body)
	case grpc:
		body = frame(get(proto.Marshal(request)))
	}
	return w.send(http.MethodPost, pathOf(request), contentType, body)
}

// methodOf returns the name of the call that takes a request.
func methodOf(request proto.Message) string {
	return strings.TrimSuffix(string(proto.MessageName(request).Name()), "Request")
}

func pathOf(request proto.Message) string {
	message := request.ProtoReflect().Descriptor()
	services := message.ParentFile().Services()
	for i := range services.Len() {
		methods := services.Get(i).Methods()
		for j := range methods.Len() {
			if methods.Get(j).Input() == message {
				return "/" + string(services.Get(i).FullName()) + "/" + methodOf(request)
			}
		}
	}
	panic("no call takes " + message.Name())
}

func frame(payload []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(payload))), payload...)
}

// readFrame returns io.EOF at the end of a body.
func readFrame(body io.Reader) (flags byte, payload []byte, err error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(body, header[:]); err != nil {
		return 0, nil, err
	}
	payload = make([]byte, binary.BigEndian.Uint32(header[1:]))
	_, err = io.ReadFull(body, payload)
	return header[0], payload, err
}

// frames returns an answer's messages, and the payload of Connect's last frame if it has one.
func (r reply) frames() (messages [][]byte, end []byte) {
	for body := bytes.NewReader(r.body); ; {
		flags, payload, err := readFrame(body)
		if errors.Is(err, io.EOF) || get(flags, err) == endOfStream {
			return messages, payload
		}
		messages = append(messages, payload)
	}
}

// wireError is an error in Connect's form.
type wireError struct {
	Code    string
	Details []struct {
		Type, Value string
		Debug       json.RawMessage
	}
}

// failure returns the error in an answer's body or last frame. It is empty if there is none.
func (r reply) failure() wireError {
	var end struct{ Error wireError }
	switch r.header.Get("Content-Type") {
	case plainJSON:
		get(0, json.Unmarshal(r.body, &end.Error))
	case connectJSON:
		_, payload := r.frames()
		get(0, json.Unmarshal(payload, &end))
	}
	return end.Error
}

// refusal returns nil unless the error holds one, and the same one in binary and in JSON.
func (e wireError) refusal() *pb.Refusal {
	if len(e.Details) != 1 || e.Details[0].Type != "assay.v1.Refusal" {
		return nil
	}
	value, debug := new(pb.Refusal), new(pb.Refusal)
	get(0, proto.Unmarshal(get(base64.RawStdEncoding.DecodeString(e.Details[0].Value)), value))
	get(0, protojson.Unmarshal(e.Details[0].Debug, debug))
	if !proto.Equal(value, debug) {
		return nil
	}
	return value
}
