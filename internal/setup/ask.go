package setup

import (
	"errors"
	"fmt"
	"sync"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// AskEach asks keepers at once. It returns the good answers, in order, and the failures.
func AskEach[T any](keepers []*pb.Keeper, ask func(*pb.Keeper) (T, error)) ([]T, error) {
	return askEach("keeper", keepers, ask)
}

// AskEachRelay is AskEach for relays.
func AskEachRelay[T any](relays []*pb.Relay, ask func(*pb.Relay) (T, error)) ([]T, error) {
	return askEach("relay", relays, ask)
}

func askEach[S interface{ GetId() uint64 }, T any](kind string, servers []S, ask func(S) (T, error)) (good []T, _ error) {
	answers, failures := make([]T, len(servers)), make([]error, len(servers))
	var asking sync.WaitGroup
	for i, server := range servers {
		asking.Go(func() { answers[i], failures[i] = ask(server) })
	}
	asking.Wait()
	for i, server := range servers {
		if failures[i] == nil {
			good = append(good, answers[i])
		} else {
			failures[i] = fmt.Errorf("%s %d: %w", kind, server.GetId(), failures[i])
		}
	}
	return good, errors.Join(failures...)
}
