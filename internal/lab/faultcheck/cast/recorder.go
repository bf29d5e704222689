package cast

import (
	"log"
	"path/filepath"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Recorder writes one program's file of a run's history.
type Recorder struct{ *history.Writer }

// NewRecorder starts a file in a run's folder.
func NewRecorder(dir, program string, network *pb.Network, hosts []Host) (Recorder, error) {
	w, err := history.Create(filepath.Join(dir, "history"), &history.Start{
		Process: program, Network: network, Epochs: 1, Hosts: uint32(len(hosts)),
		Terms: &history.Terms{OpenEnded: true, PostsMissing: true, Market: true},
	})
	return Recorder{w}, err
}

// Note records an attempt. It ends the program if it cannot, as a record with holes proves nothing.
func (r Recorder) Note(a client.Attempt) {
	call, err := history.NewCall(a)
	if err != nil {
		log.Fatal(err)
	}
	r.Write(call)
	if err := r.Err(); err != nil {
		log.Fatal(err)
	}
}

// NotePost records a host's claim, opening or ballot, and no other call.
func (r Recorder) NotePost(a client.Attempt) {
	switch a.Request.(type) {
	case *pb.PostClaimRequest, *pb.PostOpeningRequest, *pb.PostBallotRequest:
		r.Note(a)
	}
}
