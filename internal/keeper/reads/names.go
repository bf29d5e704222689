package reads

import (
	"context"
	"encoding/hex"
	"errors"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/keeper/statements"
	"kestrelgrid.example/assay/internal/serve"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// parseHost returns the spelling under which the record knows a host.
func (s *Service) parseHost(text string) (string, error) {
	host := protocol.CanonicalHost(text)
	if _, isKey := protocol.ParseKey(host); !isKey {
		if err := protocol.CheckName(host); err != nil {
			return "", pb.Refuse(pb.Reason_REASON_MALFORMED, "give a host's name or its key in hex or base64: %v", err)
		}
		return s.oldSpelling(text, host)
	}
	// Earlier releases let a name spell a key in base64.
	if named := s.oddlyNamed(text, host); named != nil && hex.EncodeToString(named.GetKey()) != host {
		return "", pb.Refuse(pb.Reason_REASON_MALFORMED, "%q is both the name of key %x, and key %s in base64: give the one that you mean in hex",
			text, named.GetKey(), host)
	}
	return host, nil
}

// oddlyNamed returns the account whose name is a text that is not in its canonical form, or nil.
// No account gets such a name now, so this needs no quorum.
func (s *Service) oddlyNamed(text, canonical string) *pb.Account {
	if view := s.Core.View(); text != canonical && !view.Upgrading() {
		return view.Account(text)
	}
	return nil
}

// oldSpelling returns a name with composed accents, unless an earlier release gave an account the name as it is typed.
func (s *Service) oldSpelling(text, composed string) (string, error) {
	named := s.oddlyNamed(text, composed)
	if named == nil {
		return composed, nil
	}
	if twin := s.Core.View().Account(composed); twin != nil {
		return "", pb.Refuse(pb.Reason_REASON_MALFORMED, "%q is the name of key %x, and with its accents composed that of key %x: give the key that you mean",
			text, named.GetKey(), twin.GetKey())
	}
	return text, nil
}

// keyOf returns the key that a host stands for. A name whose account is gone stands for the key that had it last.
// A name may have passed to another key, so it needs a quorum.
func (s *Service) keyOf(ctx context.Context, host string) (protocol.Key, error) {
	if key, isKey := protocol.ParseKey(host); isKey {
		return key, nil
	}
	view, err := s.Health.ConfirmedView(ctx)
	if refusal, refused := errors.AsType[*pb.Refusal](err); refused {
		return protocol.Key{}, &pb.Refusal{
			Reason: refusal.GetReason(), RetryAfterMs: refusal.GetRetryAfterMs(),
			Message: refusal.GetMessage() + "; without a quorum, ask by key and not by name",
		}
	} else if err != nil {
		return protocol.Key{}, err
	}
	if account := view.Account(host); account != nil {
		return protocol.Key(account.GetKey()), nil
	}
	found, err := readInTurn(ctx, s, func(reach reach) (statements.Found[[]byte], error) {
		return s.Statements.KeyOf(host, view.Number()-1, reach)
	})
	chargeForFiles(ctx, found.Reads)
	switch {
	case err != nil:
		return protocol.Key{}, err
	case len(found.Items) > 0:
		return protocol.Key(found.Items[0]), nil
	case found.Next > 0:
		return protocol.Key{}, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this keeper is still indexing old epochs; give the key of %q", host)
	}
	return protocol.Key{}, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "host %q has no account", host)
}

// hostIn returns the spelling under which one epoch knows a host. A name that the epoch has keeps its meaning
// there, so that no verdict changes. Any other stands for its key, which may have been named since.
func (s *Service) hostIn(ctx context.Context, number uint64, text string) (string, error) {
	host, err := s.parseHost(text)
	if _, isKey := protocol.ParseKey(host); isKey || err != nil {
		return host, err
	}
	find := func(spelling string) error {
		_, err := peek(ctx, s, number, func(e epochs.Epoch) (*pb.HostRecord, error) { return e.Host(spelling) })
		return err
	}
	if err := find(host); !isAbsence(err) {
		return host, err
	}
	key, err := s.keyOf(ctx, host)
	if isAbsence(err) {
		return host, nil
	} else if err != nil {
		return "", err
	}
	// The quorum read may have brought this keeper the epoch.
	if err := find(host); !isAbsence(err) {
		return host, err
	}
	byKey := hex.EncodeToString(key[:])
	if isAbsence(find(byKey)) {
		return host, nil
	}
	serve.KeepOutOfCaches(ctx)
	return byKey, nil
}

// isAbsence reports whether a look-up failed because the record does not have what it sought, or not yet.
func isAbsence(err error) bool {
	reason := pb.ReasonOf(err)
	return reason == pb.Reason_REASON_NOT_FOUND || reason == pb.Reason_REASON_NOT_SEALED
}
