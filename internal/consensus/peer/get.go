package peer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/bounded"
)

// MaxAnswerBytes bounds what Get and Post read. The largest answer is a list of relays.
const MaxAnswerBytes = 1 << 20

// ErrUnknownPath is the answer of a keeper whose release does not serve a path.
var ErrUnknownPath = errors.New("the keeper does not serve this path")

// Get reads one small message from a keeper's Handler, through a Transport's Client.
func Get(ctx context.Context, client *http.Client, id uint64, path string, into proto.Message) error {
	return GetUpTo(ctx, client, id, path, into, MaxAnswerBytes, bounded.Small)
}

// GetUpTo is Get for a message of at most maxBytes, which fits a room.
func GetUpTo(ctx context.Context, client *http.Client, id uint64, path string, into proto.Message, maxBytes int64, room bounded.Room) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, URL(id, path), nil)
	if err != nil {
		return err
	}
	return exchange(client, request, into, maxBytes, room)
}

// Post is Get with a message for the Handler, which reads it with ReadPosted.
func Post(ctx context.Context, client *http.Client, id uint64, path string, message, into proto.Message) error {
	body, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return Upload(ctx, client, id, path, bytes.NewReader(body), into)
}

// Upload is Post with any body, which is sent as it is read.
func Upload(ctx context.Context, client *http.Client, id uint64, path string, body io.Reader, into proto.Message) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, URL(id, path), body)
	if err != nil {
		return err
	}
	return exchange(client, request, into, MaxAnswerBytes, bounded.Small)
}

// ReadPosted reads the message of a Post, which may have at most maxBytes.
func ReadPosted(r *http.Request, into proto.Message, maxBytes int64) error {
	body, err := io.ReadAll(http.MaxBytesReader(nil, r.Body, maxBytes))
	if err != nil {
		return err
	}
	return bounded.Small.Unmarshal(body, into)
}

func exchange(client *http.Client, request *http.Request, into proto.Message, maxBytes int64, room bounded.Room) error {
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxBytes))
	if err != nil {
		return err
	}
	if response.StatusCode == http.StatusNotFound {
		return ErrUnknownPath
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %.200q", response.Status, body)
	}
	return room.Unmarshal(body, into)
}

// Answer writes a message for Get, or err if that is not nil.
func Answer(w http.ResponseWriter, message proto.Message, err error) {
	var body []byte
	if err == nil {
		body, err = proto.Marshal(message)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_, _ = w.Write(body) // the asker notices a short answer by itself
}
