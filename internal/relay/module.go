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

// keptModules lets hosts of every class ask for the open epoch's module and the next one's.
const keptModules = 2 * (1 + protocol.MaxClasses)

// modules keeps those that were fetched last.
type modules struct {
	fetching singleflight.Group
	kept     [keptModules]atomic.Pointer[namedModule]
	fetched  atomic.Uint64
}

type namedModule struct {
	kind   string
	module []byte
}

// GetModule answers from the relay's copy, so that keepers send a module once to each relay, and not to each host.
func (p plainService) GetModule(ctx context.Context, request *pb.GetModuleRequest) (*pb.GetModuleResponse, error) {
	m, kind := &p.relay.modules, request.GetPuzzle()
	module, err, _ := m.fetching.Do(kind, func() (any, error) {
		for i := range m.kept {
			if kept := m.kept[i].Load(); kept != nil && kept.kind == kind {
				return kept.module, nil
			}
		}
		// Other hosts may wait for this fetch, so it goes on if the first one leaves.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), moduleTimeout)
		defer cancel()
		module, err := p.relay.exporter.Module(ctx, kind)
		if err != nil {
			if reason := pb.ReasonOf(err); reason != pb.Reason_REASON_NOT_FOUND && reason != pb.Reason_REASON_MALFORMED {
				p.relay.log.Warn("cannot fetch a module from the keepers", "reason", err)
			}
			return nil, err
		}
		m.kept[m.fetched.Add(1)%keptModules].Store(&namedModule{kind, module})
		return module, nil
	})
	if err != nil {
		return nil, err
	}
	return protocol.ModulePart(module.([]byte), request), nil
}
