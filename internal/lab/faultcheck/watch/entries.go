package main

import (
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// entries maps a log entry's index to the start of a look-up that was given it as the latest.
type entries struct{ askedAt sync.Map }

// asLatest turns a look-up as of an entry into one for the latest state, which began with the look-up that named the entry.
// It must show all that was confirmed by then, and cannot show what came later.
func (e *entries) asLatest(a client.Attempt) client.Attempt {
	request, canBeDated := a.Request.(pb.Dated)
	if !canBeDated || request.GetAsOf() == nil {
		return a
	}
	if index := request.GetAsOf().GetIndex(); index != 0 {
		if at, known := e.askedAt.Load(index); known && at.(time.Time).Before(a.Start) {
			a.Start = at.(time.Time)
		}
	} else if answer, answered := a.Response.(pb.Dated); answered {
		e.askedAt.Store(answer.GetAsOf().GetIndex(), a.Start)
	}
	request = proto.CloneOf(request)
	pb.SetAsOf(request, nil)
	a.Request = request
	return a
}
