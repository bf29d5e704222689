package client

import (
	"kestrelgrid.example/assay/internal/wire/agree"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// noteEpoch has a client go by an epoch, as if two keepers had given it.
func (s *signedState) noteEpoch(e *pb.Epoch, hosts uint32) {
	news := &pb.News{Epoch: e, Hosts: hosts}
	confirmed, _, _ := agree.Among([]*agree.Word[*pb.News]{agree.Said(1, news, nil), agree.Said(2, news, nil)}, []*pb.Keeper{{Id: 1}, {Id: 2}}, 2)
	s.noteNews(confirmed)
}
