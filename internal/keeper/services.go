package keeper

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"net/http"
	"runtime"

	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/keeper/admin"
	"kestrelgrid.example/assay/internal/keeper/checkers"
	"kestrelgrid.example/assay/internal/keeper/health"
	"kestrelgrid.example/assay/internal/keeper/members"
	"kestrelgrid.example/assay/internal/keeper/mend"
	"kestrelgrid.example/assay/internal/keeper/metrics"
	"kestrelgrid.example/assay/internal/keeper/polls"
	"kestrelgrid.example/assay/internal/keeper/posts"
	"kestrelgrid.example/assay/internal/keeper/prover"
	"kestrelgrid.example/assay/internal/keeper/reads"
	"kestrelgrid.example/assay/internal/keeper/uplink"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/serve/admit"
	"kestrelgrid.example/assay/internal/support/version"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A message from another keeper may hold one part in messageMemoryParts of the memory limit. A larger snapshot would not fit once decoded.
const messageMemoryParts = 8

// nodeService serves hosts.
type nodeService struct {
	*posts.Intake
	*polls.Service
	*serve.NoteDoor
}

// recordService serves anyone who reads the record.
type recordService struct {
	*reads.Service
	keeper *Keeper
}

// operatorService serves the operator.
type operatorService struct {
	*admin.Service
	reads *reads.Service
}

// openServices makes the parts that answer other keepers, clients and relays.
func (k *Keeper) openServices(relays *pb.RelayList) error {
	const leastReaders, bucketReaders = 2, 8
	reader := &reads.Service{
		Core: k.core, Latest: k.latest, Health: k.health, Statements: k.statements,
		Readers: admit.NewGate(max(runtime.GOMAXPROCS(0)/2, leastReaders)), BucketReaders: admit.NewGate(bucketReaders),
	}
	peerMux := http.NewServeMux()
	if err := k.openPeers(reader, peerMux); err != nil {
		return err
	}
	k.intake = posts.New(posts.Config{
		ID: k.ID(), Network: k.config.Network, Signer: k.signer, Memory: k.memory(),
		Core: k.core, Latest: k.latest, Health: k.health, Now: k.replica.Now, Submitted: k.toPropose.Send,
		Backups: k.feeder, BucketReaders: reader.BucketReaders, Prove: k.bulletins.Prove,
	})
	poller := &polls.Service{Core: k.core, Latest: k.latest, Health: k.health, Now: k.replica.Now, Followed: k.followedRoster}
	record, proofs := recordService{reader, k}, reads.Proofs{Prover: k.prover, Service: reader}
	operator := operatorService{reads: reader, Service: &admin.Service{
		Renewer: serve.Renewer{
			Network: k.config.Network, Identity: k.identity.Identity, Save: k.config.Keys.SaveCertificate, Logger: k.log,
			Successions: func() []*pb.Succession { return k.latest.State().Roster.GetSuccessions() }, AskOthers: k.members.AskForSuccessions,
			Recovery: func() *pb.Recovery { return k.core.View().Recovery() },
		},
		Identity: k.identity, Keys: k.config.Keys, Shares: k.shares,
		Health: k.health, StartID: k.startID, VouchForDisk: k.replica.Vouch, PostOrder: k.intake.PostOrder,
		AwaitCertified: k.members.AwaitCertified,
	}}
	k.uplink = uplink.New(uplink.Config{
		ID: k.ID(), Network: k.config.Network, Signer: k.signer, Relays: relays, Data: k.config.Data,
		Latest: k.latest, Health: k.health, Peers: k.peers.Client(), Now: k.replica.Now, Logger: k.log,
		Posts: k.intake, View: k.core.View, HoldNotes: k.core.HoldNotes, Polls: poller, Record: record, Proofs: proofs, Operator: operator, NextFacts: reader.NextFacts,
	})
	poller.Witness = k.uplink.Witness
	poller.RelaysAfter, k.health.CheckRelays = k.uplink.RelaysAfter, k.uplink.CheckCurrent
	peerMux.HandleFunc("GET "+uplink.PeerPath, k.uplink.ServePeer)
	peerMux.HandleFunc("POST "+uplink.CarriedPath, k.uplink.ServeCarried)
	peerMux.HandleFunc("POST "+uplink.WitnessPath, k.uplink.ServeWitness)
	peerMux.HandleFunc("POST "+uplink.NotesPath, k.uplink.ServeNotes)
	notes := &serve.NoteDoor{Network: k.signer.Network, Pass: k.uplink.SpreadNotes}

	k.metrics.Observe(&metrics.Sources{
		Core: k.core, Latest: k.latest, Health: k.health, Posts: k.intake, Members: k.members, Proofs: k.proofs, Identity: k.identity, Logger: k.log,
		Clock: k.config.Clock, Mover: k.mover, BackupTrouble: k.feeder.Trouble, Checking: k.checking, CheckerSamples: k.checkers.Samples,
	})
	k.server = serve.New(serve.Config{
		Network: k.networkID(), TLS: k.identity.APIConfig(), Memory: k.config.Memory,
		Node: nodeService{k.intake, poller, notes}, Record: record, Proof: proofs, Admin: operator, Operator: operator,
		OpenEpoch: k.latest.OpenEpoch, Health: k.health.Check, Guard: k.health.Guard, NeverWaits: polls.NeverWaits,
		Metrics: k.metrics.Prefixed, Gatherer: k.metrics.Registry, Logger: k.log,
	})
	k.uplink.Register(k.server)
	k.serveBulletins(peerMux)
	return nil
}

// openPeers makes the parts that talk to other keepers.
func (k *Keeper) openPeers(reader *reads.Service, mux *http.ServeMux) error {
	dir, err := k.config.Data.Sub("proofs")
	if err != nil {
		return err
	}
	feed, err := reader.NewFeed(protocol.NetworkID(k.config.Network), k.config.Data)
	if err != nil {
		return err
	}
	k.mender.Register(mux)
	k.peers = peer.New(peer.Config{
		Identity: k.identity.Identity, Deliver: k.replica.Deliver, Arriving: k.replica.Arriving,
		DeliverProofs: k.proofs.Deliver, ProofsArriving: k.proofs.Arriving, Handler: mux, Dial: k.config.Connect, Logger: k.log,
		MaxReceived: int(k.memory() / messageMemoryParts),
		KeyOf:       func(id uint64) ed25519.PublicKey { return k.members.KeyOf(id) },
		Guests:      map[string]func(context.Context, *tls.Conn){checkers.Protocol: k.checkers.Serve},
		Introduced:  func(i peer.Introduction) { k.members.Introduced(i) },
	})
	k.members = members.New(members.Config{
		ID: k.ID(), Network: k.config.Network, FirstRoster: k.config.Genesis.GetRoster(), Dial: k.config.Dial, OnRoster: k.config.OnRoster,
		Data: k.config.Data, TrustsLoneDisk: len(members.Named(k.ID(), k.config.Network, k.config.Keys)) == 1,
		Export: k.core.Export, Replica: k.replica, Peers: k.peers, Proofs: k.proofs, Shares: k.shares, Latest: k.latest, Health: k.health, Logger: k.log,
		Submit: func(word *pb.Command) { k.core.SubmitOwn(word, func(bool) {}) },
	}, mux)
	k.prover, err = prover.New(prover.Config{
		Network: k.config.Network, ID: k.ID(), Key: k.identity.Signing, SignShare: k.shares.Sign,
		Record: reads.Facts{Service: reader}, Lines: reader.Lines, Feed: feed.Read, Weights: reads.Weights{Service: reader},
		Dir: dir, Peers: k.peers.Client(), Source: serve.SourceOf, Logger: k.log,
	})
	mux.HandleFunc("GET "+prover.PeerPath, k.prover.PeerHandler)
	mux.HandleFunc("GET "+prover.LinesPeerPath, k.prover.LinesPeerHandler)
	mux.HandleFunc("GET "+prover.FeedPeerPath, k.prover.FeedPeerHandler)
	mux.HandleFunc("GET "+prover.FeedNoticesPeerPath, k.prover.FeedPeerHandler)
	mux.HandleFunc("GET "+prover.WeightsPeerPath, k.prover.WeightsPeerHandler)
	return err
}

// storageTrouble names a lost file last, since that may stay for good.
func (k *Keeper) storageTrouble() error {
	damage, ofBucket := k.mender.Trouble(), k.mover.Status().Trouble
	if errors.Is(damage, mend.ErrLost) {
		return cmp.Or(ofBucket, damage)
	}
	return cmp.Or(damage, ofBucket)
}

// GetStatus reports on the whole keeper, so it is answered here.
func (s recordService) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	k := s.keeper
	trouble, waiting := k.health.Check(), ""
	worst := cmp.Or(trouble, k.storageTrouble())
	if worst != nil {
		waiting = worst.Error()
	}
	moment, last, view := k.health.Moment(), k.latest.State(), k.core.View()
	return &pb.GetStatusResponse{
		Keeper: k.ID(), Leader: moment.Leader, Term: moment.Term, Applied: moment.Applied, Commit: moment.Commit,
		Live: moment.Live, Members: moment.Members, Recovering: moment.Recovering, Waiting: waiting,
		Ready: trouble == nil, FetchingProofs: errors.Is(trouble, health.ErrFetchingProofs), OnlyLostFiles: errors.Is(worst, mend.ErrLost),
		EpochsToCopy: uint64(k.mender.Owes()), Removed: last.Removed, HoldsShare: k.members.HoldsShare(last.Roster),
		Epoch: last.Epoch, Roster: k.members.Followed(), Ordered: k.members.Ordered(), Leaving: k.members.Leaving(), AppliedAt: last.Stamp, Now: moment.Record,
		DiskIndex: moment.Disk.Index, DiskTerm: moment.Disk.Term, DiskStamp: moment.Disk.Stamp,
		Backups: view.Backups(), BookedIndex: view.BookedIndex(), BackupTrouble: k.feeder.Trouble(), FedBackup: k.feeder.Fed(),
		SignedTwoHistories: moment.Faulty, SignedUnsoundBatch: k.forgers(moment.Members), Deposed: moment.Deposed,
		Checking: k.checking(), StartId: k.startID, NetworkId: k.networkID(), Version: version.String(), NewestRules: protocol.Version,
	}, nil
}
