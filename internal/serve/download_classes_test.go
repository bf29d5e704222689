package serve

import (
	"strings"
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestADownloadNamesClassesAndAnEarlierOneStaysAsItWas(t *testing.T) {
	hosts := func(yield func(*pb.HostRecord, error) bool) { yield(&pb.HostRecord{Class: "gpu"}, nil) }
	for rules, named := range map[uint32]bool{protocol.Version5: false, protocol.Version6: true} {
		var file strings.Builder
		err := writeCSV(&file, &pb.Epoch{Version: rules, Classes: []*pb.ClassEpoch{{Name: "gpu"}}}, hosts)
		if err != nil || strings.HasSuffix(file.String(), ",gpu\n") != named {
			t.Errorf("under rules %d: %q, %v", rules, file.String(), err)
		}
	}
}
