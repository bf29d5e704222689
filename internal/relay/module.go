package relay

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// moduleTimeout bounds the fetch of a module from the keepers. The next one goes on from where that stopped.
const moduleTimeout = 20 * time.Second

// modules keeps the two modules that were fetched last, since hosts ask for the open epoch's and the next one's.
type modules struct {
	fetching     singleflight.Group
	newer, older atomic.Pointer[namedModule]
}

type namedModule struct {
	kind   string
	module []byte
}

// GetModule answers from the relay's copy, so that keepers send a module once to each relay, and not to each host.
func (p plainService) GetModule(ctx context.Context, request *pb.GetModuleRequest) (*pb.GetModuleResponse, error) {
	m, kind := &p.relay.modules, request.GetPuzzle()
	module, err, _ := m.fetching.Do(kind, func() (any, error) {
		for _, kept := range []*namedModule{m.newer.Load(), m.older.Load()} {
			if kept != nil && kept.kind == kind {
				return kept.module, nil
			}
		}
		// Other hosts may wait for this fetch, so it goes on if the first one leaves.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), moduleTimeout)
		defer cancel()
		module, err := p.relay.exporter.Module(ctx, kind)
		if err != nil {
			return nil, err
		}
		m.older.Store(m.newer.Swap(&namedModule{kind, module}))
		return module, nil
	})
	if err != nil {
		return nil, err
	}
	return protocol.ModulePart(module.([]byte), request), nil
}
