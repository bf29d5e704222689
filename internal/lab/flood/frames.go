package flood

import (
	"net"

	"google.golang.org/protobuf/types/known/emptypb"

	"kestrelgrid.example/assay/internal/wire/frames"
)

// sendFramed writes calls as fast as the server reads them, until it hangs up.
func (f *Flood) sendFramed(conn net.Conn, reads bool) {
	if reads {
		go f.countFrames(conn)
	}
	f.writeFrames(conn)
}

func (f *Flood) writeFrames(conn net.Conn) {
	for number := uint32(1); ; number++ {
		call, request := f.Calls[int(number)%len(f.Calls)], new(emptypb.Empty)
		if call.ContentType != unaryType {
			continue
		}
		request.ProtoReflect().SetUnknown(call.Body) // so that it encodes as the body
		frame, err := frames.Encode(frames.Call, number, call.Path, request)
		if err == nil {
			_, err = conn.Write(frame.Bytes)
			frame.Release()
		}
		if err == nil && f.Cancels {
			cancel := frames.Signal(frames.Cancel, number)
			_, err = conn.Write(cancel.Bytes)
			cancel.Release()
		}
		if err != nil {
			return
		}
	}
}

func (f *Flood) countFrames(conn net.Conn) {
	answers := frames.Reader{From: conn}
	for {
		header, err := answers.Next()
		if err != nil || answers.Skip(header) != nil {
			return
		}
		f.count(frames.Protocol)
	}
}
