package serve

import (
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

func TestAStreamTellsAProxyNotToHoldItBack(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t, 64*mib)
	stream := get(api.NewBulletinServiceClient(n.connect(0), n.url).StreamBulletins(t.Context(), new(pb.StreamBulletinsRequest)))
	defer stream.Close()
	if !stream.Receive() || stream.ResponseHeader().Get("X-Accel-Buffering") != "no" {
		t.Errorf("its headers are %v (%v)", stream.ResponseHeader(), stream.Err())
	}
}
