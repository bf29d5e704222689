package client

import (
	"context"
	"errors"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

var (
	// callForModule leaves room for the encoding around the largest module.
	callForModule  = plainCaller(2 * puzzle.MaxModuleSize)
	errOtherModule = errors.New("its module does not have the hash that was asked for")
)

// Module returns the module of the open or the next epoch's puzzle, given its name in the settings.
// It is checked against the hash in that name, so a relay can serve its own copy.
func (c *Client) Module(ctx context.Context, kind string) ([]byte, error) {
	r := &pb.GetModuleRequest{Puzzle: kind}
	answer, err := call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (answer *pb.GetModuleResponse, err error) {
		if e.relay {
			// On a slow link a module takes longer than any other answer.
			answer, err = callRelay(ctx, attemptOf(ctx), attemptLimit, callForModule.GetModule, r)
		} else {
			answer, err = callForModule.GetModule(ctx, r)
		}
		if err == nil && puzzle.ModuleKind(answer.GetModule()) != kind {
			return nil, attemptOf(ctx).rejectRelay(errOtherModule)
		}
		return answer, err
	})
	return answer.GetModule(), err
}
