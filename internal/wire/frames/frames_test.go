package frames

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"google.golang.org/protobuf/types/known/emptypb"
)

// FuzzReader checks that the frames which a Reader finds, written again, are the bytes that it took.
func FuzzReader(f *testing.F) {
	call := append([]byte{byte(Call), 2, 0, 0, 0, 7, 0, 0, 0, 3}, "/pabc"...)
	for _, seed := range [][]byte{call, call[:11], call[:14], append(Signal(Ping, 1).Bytes, call...), bytes.Repeat([]byte{0xff}, 300)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		from := bytes.NewReader(data)
		r := Reader{From: from}
		var written []byte
		for {
			h, err := r.Next()
			if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
				break
			} else if err != nil {
				t.Fatal(err)
			}
			if h.Size > int64(from.Len()) {
				if r.Skip(h) == nil {
					t.Fatalf("it skipped a body of %d bytes that was cut short", h.Size)
				}
				break
			}
			body, err := r.Body(h)
			if err != nil {
				t.Fatal(err)
			}
			message := new(emptypb.Empty)
			message.ProtoReflect().SetUnknown(body.Bytes)
			frame, err := Encode(h.Kind, h.Call, h.Path, message)
			if err != nil {
				t.Fatal(err)
			}
			written = append(written, frame.Bytes...)
			body.Release()
			frame.Release()
			if taken := data[:len(data)-from.Len()]; !bytes.Equal(written, taken) {
				t.Fatalf("it took %x, and that is written as %x", taken, written)
			}
		}
		if from.Len() > 0 {
			t.Fatalf("it stopped %d bytes before the end", from.Len())
		}
	})
}
