package scenario

import (
	"reflect"
	"testing"

	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
)

func TestSchedulesWithABucketAreValidAndCoverItsFaults(t *testing.T) {
	covered := map[Action]bool{}
	for seed := range int64(10) {
		s := Generate(seed)
		s.AddBucket()
		text, err := s.Format()
		if err != nil || !reflect.DeepEqual(mustParse(t, string(text)), s) {
			t.Fatalf("seed %d does not give the schedule that it prints: %v\n%s", seed, err, text)
		}
		for _, f := range s.Faults {
			if f.Target.Kind == Bucket {
				covered[f.Action] = true
			}
		}
	}
	if len(covered) != len(buckettest.Faults) {
		t.Errorf("covered only %v", covered)
	}
}
