package setup

import (
	"errors"
	"fmt"
	"sync"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// AskEach asks keepers at once. It returns the good answers, in order, and the failures.
func AskEach[T any](keepers []*pb.Keeper, ask func(*pb.Keeper) (T, error)) (good []T, _ error) {
	answers, failures := make([]T, len(keepers)), make([]error, len(keepers))
	var asking sync.WaitGroup
	for i, k := range keepers {
		asking.Go(func() { answers[i], failures[i] = ask(k) })
	}
	asking.Wait()
	for i, k := range keepers {
		if failures[i] == nil {
			good = append(good, answers[i])
		} else {
			failures[i] = fmt.Errorf("keeper %d: %w", k.GetId(), failures[i])
		}
	}
	return good, errors.Join(failures...)
}
