package keeper

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"time"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/consensus/peer"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	handoverPath = "/handover/1"
	// askInterval paces, and bounds, the questions of a keeper that has missed a change of roster.
	askInterval = time.Second
)

// heldShare is a seed share in memory, with the generation of its roster.
type heldShare struct {
	beacon.Share
	generation uint64
}

// share returns this keeper's seed share for a roster that has come into force.
func (k *Keeper) share(roster *pb.Roster) (beacon.Share, error) {
	if held := k.held.Load(); held != nil && held.generation == roster.GetGeneration() {
		return held.Share, nil
	}
	k.sharing.Lock()
	defer k.sharing.Unlock()
	share, err := k.loadShare(roster)
	if err == nil {
		k.held.Store(&heldShare{share, roster.GetGeneration()})
	}
	return share, err
}

// loadShare reads the key folder. The first call after a change of roster opens the handover for it.
func (k *Keeper) loadShare(roster *pb.Roster) (beacon.Share, error) {
	share, missing := k.config.Keys.Share(roster)
	if !errors.Is(missing, fs.ErrNotExist) {
		return share, missing
	}
	handover, err := k.config.Keys.Handover(roster)
	if errors.Is(err, fs.ErrNotExist) {
		return share, missing
	} else if err != nil {
		return share, err
	}
	if share, err = k.identity.Open(handover); err != nil {
		return share, err
	}
	return share, k.config.Keys.SaveShare(roster.GetGeneration(), share)
}

// signShare returns a partial signature that it has checked, since a bad one holds up the epoch.
func (k *Keeper) signShare(roster *pb.Roster, message []byte) ([]byte, error) {
	share, err := k.share(roster)
	if err != nil {
		return nil, err
	}
	partial := share.Sign(message)
	if err := (beacon.Group{Commits: roster.GetCommits()}).CheckPartial(k.ID(), message, partial); err != nil {
		k.held.Store(nil)
		k.metrics.damagedShares.Inc()
		return nil, fmt.Errorf("the seed share in memory is damaged, and will be read again: %w", err)
	}
	return partial, nil
}

// holdsShare reports whether the keeper is in a roster, has its share, and has destroyed older ones.
func (k *Keeper) holdsShare(roster *pb.Roster) bool {
	return k.adopted.Load() == roster.GetGeneration() && protocol.FindKeeper(roster.GetKeepers(), k.ID()) != nil
}

// tendShares keeps the key folder in step with the roster.
func (k *Keeper) tendShares(ctx context.Context) error {
	for wait := time.Duration(0); pause(ctx, wait, nil); {
		wait = rosterInterval
		roster := k.announced.Load().roster
		if roster.GetGeneration() == k.adopted.Load() {
			continue
		}
		// Until it is ready, a keeper may be replaying rosters that are long gone.
		if !k.upToDate(k.moment()) && protocol.FindKeeper(roster.GetKeepers(), k.ID()) != nil {
			continue
		}
		if err := k.adopt(ctx, roster); err != nil {
			k.log.Warn("cannot take up the roster", "generation", roster.GetGeneration(), "reason", err)
			wait = askInterval
		} else {
			k.adopted.Store(roster.GetGeneration())
		}
	}
	return nil
}

// adopt gets this keeper's share of a roster, and only then destroys the old one.
func (k *Keeper) adopt(ctx context.Context, roster *pb.Roster) error {
	member := protocol.FindKeeper(roster.GetKeepers(), k.ID()) != nil
	if member {
		_, err := k.share(roster)
		if errors.Is(err, fs.ErrNotExist) {
			err = k.fetchShare(ctx, roster)
		}
		if err != nil {
			return err
		}
	}
	if roster.GetGeneration() == k.config.Genesis.GetRoster().GetGeneration() {
		return nil
	}
	if err := k.retire(roster); err != nil {
		return err
	}
	k.log.Info("took up a roster", "generation", roster.GetGeneration(), "member", member)
	if member && k.config.OnRoster != nil {
		return k.config.OnRoster(roster)
	}
	return nil
}

// retire destroys the shares of rosters before the given one.
func (k *Keeper) retire(roster *pb.Roster) error {
	k.sharing.Lock()
	defer k.sharing.Unlock()
	if held := k.held.Load(); held != nil && held.generation < roster.GetGeneration() {
		k.held.Store(nil)
	}
	return k.config.Keys.Retire(roster)
}

// fetchShare gets the handover from another keeper, for one that is new or was down.
func (k *Keeper) fetchShare(ctx context.Context, roster *pb.Roster) error {
	handovers, failures := askPeers[pb.Handover](ctx, k, roster.GetKeepers(), handoverPath)
	for _, handover := range handovers {
		if !bytes.Equal(protocol.RosterHash(handover.GetRoster()), protocol.RosterHash(roster)) {
			continue
		}
		if _, err := k.identity.Open(handover); err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		if err := k.config.Keys.SaveHandover(handover); err != nil {
			return err
		}
		_, err := k.share(roster)
		return err
	}
	missing := errors.New("this keeper has no seed share, and no other keeper gave it the deals for one")
	return errors.Join(missing, failures)
}

func (k *Keeper) serveHandover(w http.ResponseWriter, _ *http.Request) {
	handover, err := k.config.Keys.Handover(k.announced.Load().roster)
	peer.Answer(w, handover, err)
}
