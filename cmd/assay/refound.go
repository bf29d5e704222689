package main

import (
	"context"
	"fmt"
	"time"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/operator/signing"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// succeed returns the first state of a network that is founded from a backup and from what is left of keepers' data folders.
// The report says in sentences how far that state reaches.
func succeed(ctx context.Context, folder string, survivors []string, theirBucket string) (start *operator.Start, report string, _ error) {
	b, err := backup.Open(folder)
	if err != nil {
		return nil, "", err
	}
	defer b.Close()
	if b.KeepersBucket, err = openBucket(ctx, "bucket", theirBucket); err != nil {
		return nil, "", err
	}
	for _, data := range survivors {
		if err := b.Salvage(ctx, data, keeper.DefaultKeepOpenings); err != nil {
			return nil, "", fmt.Errorf("--survivor %s: %w", data, err)
		}
	}
	books, err := b.Books(ctx)
	if err != nil {
		return nil, "", err
	}
	report = fmt.Sprintf("This is a new network. It takes over from %q at entry %d, in epoch %d", b.Network.GetName(), books.GetIndex(), books.GetEpoch())
	if books.GetStamp() > 0 {
		report += ", of " + time.UnixMilli(books.GetStamp()).UTC().Format(time.RFC3339)
	}
	report += ". That epoch's claims are refunded.\n"

	if ended := endTokens(books.Checkpoint); ended > 0 {
		report += fmt.Sprintf("Owners' tokens do not pass on, so owners must make new ones. The old network had %d.\n", ended)
	}
	if len(books.Doubtful) > 0 {
		report += fmt.Sprintf("CHECK the orders %q. They were replayed from a survivor's last entries, and the old network may have refused them.\n", books.Doubtful)
	}
	start = operator.Succeeding(books.Checkpoint)
	if books.Awaited {
		report += "Payments waited for this backup until then. It CANNOT show whether the old network went on: " +
			"if this is an older copy of the backup, every later order is lost.\n"
	} else {
		report += "Payments did NOT wait for this backup, so any later order is lost.\n"
	}
	if key := books.GetPaymentsKey(); len(key) > 0 {
		// It does not pass on by itself, since an old copy of the backup may lack its revocation.
		report += fmt.Sprintf("No payments key is in force. If the last is still good, run: assay keys payments %x\n", key)
	}
	for _, g := range books.GetGrants() {
		report += fmt.Sprintf("This grant does not pass on, so give it again if it is still good: key %x %s.\n", g.GetKey(), signing.DescribeGrant(g))
	}
	if books.GetRecovery() != nil {
		report += "The operator has a new single key, and no recovery key until you run `assay keys recovery`.\n"
	}
	if books.Unrecalled != nil {
		report += fmt.Sprintf("It also LACKS the earnings and orders' IDs that rules 1 to 3 forgot. To have them, found it from a sound backup: %v\n", books.Unrecalled)
	}
	return start, report, nil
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
