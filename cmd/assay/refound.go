package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/backups"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/operator/signing"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// remains is what is left of a network, as its operator gives it.
type remains struct {
	backup    string
	survivors []string
	// bucket has the survivors' old epochs.
	bucket string
	// ended is a time after which the network confirmed no order.
	ended time.Time
	// lastEntry, if it is not 0, is the last of the survivors' doubtful entries that counts.
	lastEntry uint64
}

// succeed returns the first state of a network that is founded from a backup and from what is left of keepers' data folders.
// The report says in sentences how far that state reaches.
func (r remains) succeed(ctx context.Context) (start *operator.Start, report string, _ error) {
	b, err := backup.Open(r.backup)
	if err != nil {
		return nil, "", err
	}
	defer b.Close()
	if b.KeepersBucket, err = openBucket(ctx, "bucket", r.bucket); err != nil {
		return nil, "", err
	}
	for _, data := range r.survivors {
		if err := b.Salvage(ctx, data, keeper.DefaultKeepOpenings); err != nil {
			return nil, "", fmt.Errorf("--survivor %s: %w", data, err)
		}
	}
	if r.lastEntry > 0 {
		b.EndTailAt(r.lastEntry)
	}
	books, err := b.Books(ctx)
	if err != nil {
		return nil, "", err
	}
	if err := cmp.Or(checkCertain(books.Doubtful), r.checkReach(books)); err != nil {
		return nil, "", err
	}
	report = fmt.Sprintf("This is a new network. It takes over from %q at entry %d, in epoch %d", b.Network.GetName(), books.GetIndex(), books.GetEpoch())
	if books.GetStamp() > 0 {
		report += ", of " + utcText(books.GetStamp())
	}
	report += ". That epoch's claims are refunded.\n"

	if ended := endTokens(books.Checkpoint); ended > 0 {
		report += fmt.Sprintf("Owners' tokens do not pass on, so owners must make new ones. The old network had %d.\n", ended)
	}
	start = operator.Succeeding(books.Checkpoint)
	switch {
	case books.Awaited:
		report += "Payments waited for this backup until then. It has every order that was confirmed by that time, and no later one. " +
			"If it is a copy, look in your own logs for later ones.\n"
	case books.Streamed:
		report += "Nothing shows that payments waited for this backup. Any later order is lost.\n"
	default:
		report += "Payments did NOT wait for this backup, so any later order is lost.\n"
	}
	if key := books.GetPaymentsKey(); len(key) > 0 {
		// It does not pass on by itself, since an old copy of the backup may lack its revocation.
		report += fmt.Sprintf("No payments key is in force. If the last is still good, run: assay keys payments %x\n", key)
	}
	for _, g := range books.GetGrants() {
		report += fmt.Sprintf("This grant does not pass on, so give it again if it is still good: key %x %s.\n", g.GetKey(), signing.DescribeGrant(g))
	}
	report += "The operator has a new single key, and no recovery key until you run `assay keys recovery`.\n"
	if books.Unrecalled != nil {
		report += fmt.Sprintf("It also LACKS the earnings and orders' IDs that rules 1 to 3 forgot. To have them, found it from a sound backup: %v\n", books.Unrecalled)
	}
	return start, report, nil
}

// checkCertain refuses to guess what became of orders.
func checkCertain(doubts []backup.DoubtfulEntry) error {
	if len(doubts) == 0 {
		return nil
	}
	var list strings.Builder
	for _, d := range doubts {
		fmt.Fprintf(&list, "\n  entry %d: %q", d.Index, d.Orders)
	}
	return fmt.Errorf("the survivors do not know whether the old network confirmed these orders, or refused them:%s\n"+
		"add a --survivor, or give --last-entry the entry before the first order that did not succeed, or else the last of these; "+
		"if that leaves out an order that succeeded, repeat it in the new network", &list)
}

// checkReach refuses an older copy of a backup that keepers streamed to, or one whose end is gone. Its files are those of a network that ended earlier, so only the time can tell.
func (r remains) checkReach(books backup.Books) error {
	ended := cmp.Or(r.ended, time.Now())
	gap := ended.Sub(time.UnixMilli(books.GetStamp()))
	if !books.Streamed || gap <= backups.LongestLag {
		return nil
	}
	if books.GetStamp() == 0 {
		return fmt.Errorf("the backup has no log, so it may be an older copy or have lost its entries/; use a whole one or add a --survivor, "+
			"or take just its genesis with --ended %s", time.Unix(0, 0).UTC().Format(time.RFC3339))
	}
	return fmt.Errorf("the backup's log ends at %s, which is %v before %s, so it may be an older copy that lacks confirmed orders; "+
		"use the backup itself or add a --survivor, and give --ended the time at which the old network or its backup failed",
		utcText(books.GetStamp()), gap.Round(time.Second), utcText(ended.UnixMilli()))
}

// endTokens drops all owners' tokens, and counts them. Look-ups show a token as revoked before the backup has that.
func endTokens(books *pb.Checkpoint) (ended int) {
	for _, a := range books.GetAccounts() {
		if count := len(a.GetTokens()); count > 0 {
			ended += count
			a.Tokens = nil
		}
	}
	return ended
}
