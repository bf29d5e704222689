package serve

import (
	"cmp"
	"context"
	"errors"
	"log/slog"

	"kestrelgrid.example/assay/internal/consensus/pki"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Renewer answers the operator's calls about the certificate of a keeper or relay.
type Renewer struct {
	Network  *pb.Network
	Identity *pki.Identity
	// Save stores a certificate durably.
	Save func(certificate []byte) error
	// Successions returns the replacements of the operator's key that the server has learnt of since its start.
	Successions func() []*pb.Succession
	// AskOthers, if set, returns the longest chain of replacements that other servers know.
	AskOthers func(context.Context) []*pb.Succession
	// Recovery, if set, returns the operator's as the server knows it.
	Recovery func() *pb.Recovery
	Logger   *slog.Logger
}

// CheckOperator refuses a signature that is not by the operator's latest key. It needs no quorum: a server
// that was down while the key was replaced learns of that from the caller's chain, or from the other servers.
func (s Renewer) CheckOperator(ctx context.Context, offered []*pb.Succession, hash, signature []byte) error {
	known := protocol.Longest(s.Successions(), s.Network.GetSuccessions())
	// Only a recovery ends the freeze. The frozen key can sign any other succession itself.
	recovered := protocol.Extends(offered, known) && protocol.Recoveries(offered) > protocol.Recoveries(s.Successions())
	if s.Recovery != nil && !recovered {
		if r := s.Recovery(); r.GetTakeoverAt() != 0 {
			return checkRecoverer(r.GetKey().GetKey(), hash, signature)
		}
	}
	// The first check keeps strangers from making it ask.
	if err := s.checkAfter(known, offered, hash, signature); err != nil || s.AskOthers == nil {
		return err
	}
	known = protocol.Longest(known, s.AskOthers(ctx))
	// A caller that hangs up cuts the asking short.
	return cmp.Or(ctx.Err(), s.checkAfter(known, offered, hash, signature))
}

// checkRecoverer lets the key that takes over stand in for the frozen one. Its delay needs a running record, and that may need a vouch or a renewal.
func checkRecoverer(key, hash, signature []byte) error {
	if protocol.CheckAnySignature(key, hash, signature) != nil {
		return pb.Refuse(pb.Reason_REASON_WRONG_KEY, "the operator's key is frozen, so give recovery key %x as --operator-key", key)
	}
	return nil
}

func (s Renewer) checkAfter(chain, offered []*pb.Succession, hash, signature []byte) error {
	if protocol.Extends(offered, chain) {
		chain = offered
	}
	return protocol.CheckOperator(s.Network, chain, hash, signature)
}

// GetCertificate returns the certificate in use.
func (s Renewer) GetCertificate(context.Context, *pb.GetCertificateRequest) (*pb.GetCertificateResponse, error) {
	return &pb.GetCertificateResponse{CertificatePem: string(s.Identity.CertPEM())}, nil
}

// CheckRenewal is CheckOperator for a renewal.
func (s Renewer) CheckRenewal(ctx context.Context, r *pb.RenewRequest) error {
	hash := protocol.RenewalHash(protocol.NetworkID(s.Network), r.GetCertificatePem())
	return s.CheckOperator(ctx, r.GetSuccessions(), hash, r.GetSignature())
}

// Renew stores a certificate that the operator has signed for, and uses it for new connections.
func (s Renewer) Renew(ctx context.Context, r *pb.RenewRequest) (*pb.RenewResponse, error) {
	if err := s.CheckRenewal(ctx, r); err != nil {
		return nil, err
	}
	err := s.Identity.Renew([]byte(r.GetCertificatePem()), s.Save)
	if errors.Is(err, pki.ErrNotRenewal) {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "%v", err)
	}
	if err != nil {
		return nil, CannotStore(err)
	}
	s.Logger.Info("renewed the certificate", "expires", s.Identity.Expires())
	return new(pb.RenewResponse), nil
}

// CannotStore is the refusal for a failed write to the key folder.
func CannotStore(err error) error {
	return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this server cannot write to its key folder: %v", err)
}
