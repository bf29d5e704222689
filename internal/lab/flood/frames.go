package flood

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"kestrelgrid.example/assay/internal/wire/frames"
)

// repeatFramed writes calls as fast as the server reads them, and dials again whenever it hangs up.
func (f *Flood) repeatFramed(ctx context.Context, reads bool) {
	dialer := tls.Dialer{NetDialer: &net.Dialer{LocalAddr: &net.TCPAddr{IP: From}}, Config: f.Trust.Clone()}
	dialer.Config.NextProtos = []string{frames.Protocol}
	for ; ctx.Err() == nil; time.Sleep(redialPause) {
		conn, err := dialer.DialContext(ctx, "tcp", f.Address)
		if err != nil {
			continue
		}
		if reads {
			go f.countFrames(conn)
		}
		stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
		f.writeFrames(conn)
		stop()
		_ = conn.Close()
	}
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
