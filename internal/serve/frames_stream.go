package serve

import (
	"context"
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/wire/frames"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// framedStream is a stream of bulletins on a connection that speaks frames. Whoever has an issue for it writes that.
type framedStream struct {
	connection *framedConnection
	call       *call
	number     uint32

	mu sync.Mutex
	// writing is set while some goroutine writes to it. That one then takes next too, so a client that does not read holds up only one.
	writing bool
	next    *issue
	// heard is the writer's.
	heard heard
}

// subscribe begins a stream of bulletins, or refuses it. It lasts until it is cancelled, or its connection ends.
func (f *framedConnection) subscribe(ctx context.Context, number uint32, body []byte) {
	c, service, request := callOf(ctx), f.server.bulletins, new(pb.StreamBulletinsRequest)
	err := f.server.run(api.BulletinServiceStreamBulletinsProcedure, func() error {
		if err := (binaryCodec{}).Unmarshal(body, request); err != nil {
			return undecodable(err)
		}
		return service.welcome(ctx, request)
	})
	if err != nil {
		f.finish(c, number, nil, err)
		return
	}
	stream := &framedStream{connection: f, call: c, number: number, heard: heardBy(request)}
	leave := service.audience.join(request, stream.push)
	ctx, cancel := context.WithCancel(ctx)
	f.track(number, cancel)
	if f.countStreams(1) == 1 {
		c.hold.Release() // the room of a connection has enough for one stream
	}
	context.AfterFunc(ctx, func() {
		leave()
		f.countStreams(-1)
		f.finish(c, number, nil, ctx.Err())
		f.forget(number)
	})
	stream.push(service.newest())
}

// countStreams returns how many the connection has after a change.
func (f *framedConnection) countStreams(change int) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.streams += change
	if f.streams == 0 {
		f.readWithin(idleTimeout)
	}
	return f.streams
}

// push sends an issue, unless a later one overtakes it.
func (s *framedStream) push(news *issue) {
	for news = s.begin(news); news != nil; news = s.end() {
		if news.latest.Bulletin.GetIndex() < s.heard.index {
			continue
		}
		frame := frames.Wrap(frames.Part, s.number, "", news.after(&s.heard).encoded)
		s.connection.client.Charge(messageWork + time.Duration(len(frame.Bytes))*byteWork)
		s.connection.write(frame, s.call.hold)
		s.call.hold.Resume()
	}
}

// begin returns the issue if the caller is to write it, and otherwise leaves it to the one who is writing.
func (s *framedStream) begin(news *issue) *issue {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.writing {
		s.writing = true
		return news
	}
	if s.next == nil || s.next.latest.Bulletin.GetIndex() <= news.latest.Bulletin.GetIndex() {
		s.next = news
	}
	return nil
}

// end returns the issue that has come during a write, which the caller must write too, or nil.
func (s *framedStream) end() (next *issue) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next, s.next = s.next, nil
	s.writing = next != nil
	return next
}
