package operator

import (
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestEveryFieldOfAnOrderIsJudged(t *testing.T) {
	fields := new(pb.Order).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		if _, isJudged := guards[fields.Get(i).Name()]; !isJudged {
			t.Errorf("give the field %s a guard, or say in guards why it needs none", fields.Get(i).Name())
		}
	}
	if len(guards) > fields.Len() {
		t.Errorf("there are %d guards for %d fields", len(guards), fields.Len())
	}
}
