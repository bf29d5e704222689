package scenario

import (
	"cmp"
	"errors"

	"kestrelgrid.example/assay/internal/storage/bucket/buckettest"
)

const (
	// BucketKeepsEpochs is how many epochs stay on the keepers' disks in a scenario with a bucket.
	BucketKeepsEpochs = 2
	// bucketEpochs gives a generated schedule's faults two epochs that are in the bucket alone.
	bucketEpochs = 5
)

func (f Fault) checkOnBucket(s *Scenario) error {
	if !s.Bucket || f.For == nil || f.At.Anchor == "" {
		return errors.New(`the target "bucket" needs bucket = true, at and for`)
	}
	return cmp.Or(
		within("epoch", f.Epoch, 1, s.Epochs),
		oneOf("action", buckettest.Fault(f.Action), buckettest.Faults...),
		onlyIf(false, "by", f.By.Duration != 0, f.Action),
		onlyIf(false, "rate", f.Rate != 0, f.Action),
	)
}

// AddBucket gives a generated schedule a bucket, which fails once in each epoch. The other faults come in the last epochs.
func (s *Scenario) AddBucket() {
	later := bucketEpochs - min(s.Epochs, bucketEpochs)
	for i := range s.Faults {
		s.Faults[i].Epoch += later
	}
	s.Bucket, s.Epochs = true, s.Epochs+later
	rng := s.Random("bucket", 0)
	for epoch := uint64(1); epoch <= s.Epochs; epoch++ {
		s.Faults = append(s.Faults, Fault{
			Epoch: epoch, At: Moment{choice(rng, Work, Seal), between(rng, 0, 5000).Duration}, For: new(between(rng, 500, 12_000)),
			Action: Action(choice(rng, buckettest.Faults...)), Target: Target{Kind: Bucket},
		})
	}
}
