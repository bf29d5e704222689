package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/backups"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/backup"
	"kestrelgrid.example/assay/internal/operator/signing"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/protocol/address"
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
	// receipts has paths to debits' receipts, and confirmed the IDs of other orders that succeeded.
	receipts, confirmed []string
	// networkID is in hex, and empty unless it was given.
	networkID string
	// onTrust is set if the operator has waived all evidence.
	onTrust bool
}

func (r *remains) addSurvivorFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringArrayVar(&r.survivors, "survivor", nil, "with --from-backup, first add to the backup what this data `folder` of an old keeper has; may be repeated")
	flags.StringVar(&r.bucket, "bucket", "", "with --survivor, the `URL` of the bucket that has the old keepers' old epochs")
	flags.Uint64Var(&r.lastEntry, "last-entry", 0, "with --survivor, replay the entries that init calls doubtful up to this `index`")
}

func (r *remains) addEvidenceFlags(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&r.receipts, "receipts", nil, "refuse a backup that lacks a debit whose receipt is at this `path`, which may be a folder; may be repeated")
	cmd.Flags().StringArrayVar(&r.confirmed, "confirmed", nil, "refuse a backup that lacks the order with this `ID`, such as the last deposit; may be repeated")
	cmd.Flags().Func("old-network-id", "refuse a backup unless its network has this ID, in `hex`, by which hosts joined", r.setNetworkID)
}

// setNetworkID refuses the empty text of an unset variable too, which would skip the check.
func (r *remains) setNetworkID(text string) error {
	if _, isID := protocol.ParseKey(text); !isID {
		return errors.New("a network's ID has 64 hex digits")
	}
	r.networkID = text
	return nil
}

func backupReachCommand() *cobra.Command {
	var r remains
	cmd := &cobra.Command{
		Use:   "reach PLACE",
		Short: "Say how far a copy of a backup reaches, and check it against receipts",
		Long: `Say how far a copy of a backup reaches, and check it against receipts. It is replayed as for
"assay init --from-backup", but nothing is founded, and no keeper is asked.` + placeHelp,
		Args: cobra.ExactArgs(1),
	}
	r.addEvidenceFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		r.backup = args[0]
		books, err := r.replay(cmd.Context())
		if err != nil {
			return badIfDamaged(err)
		}
		_, err = fmt.Fprint(cmd.OutOrStdout(), describeReach(books.Checkpoint), "\n", books.checked)
		return err
	}
	return cmd
}

// checkedBooks are those of a backup that has all the orders which the operator has evidence of.
type checkedBooks struct {
	backup.Books
	// name is the old network's, and checked is a sentence on the evidence.
	name, checked string
	// networkID is the old network's, and granting has its orders on grants.
	networkID []byte
	granting  []*pb.Order
	// isRecognised is set if more than its own files show which network this is.
	isRecognised bool
}

func (r remains) replay(ctx context.Context) (checkedBooks, error) {
	b, err := backup.Open(r.backup)
	if err != nil {
		return checkedBooks{}, err
	}
	defer b.Close()
	id := protocol.NetworkID(b.Network)
	if err := r.checkNetwork(id); err != nil {
		return checkedBooks{}, err
	}
	if err := r.salvage(ctx, b); err != nil {
		return checkedBooks{}, err
	}
	books, err := b.Books(ctx)
	if err := cmp.Or(err, checkCertain(books.Doubtful)); err != nil {
		return checkedBooks{}, err
	}
	if err := r.checkSigned(ctx, b, books); err != nil {
		return checkedBooks{}, err
	}
	checked, err := r.checkEvidence(books.Checkpoint, operator.IndexOrders(books.Checkpoint, b.RowsOf(ctx)))
	if err != nil {
		return checkedBooks{}, err
	}
	isRecognised, err := r.recognises(id)
	if err != nil {
		return checkedBooks{}, err
	}
	if !isRecognised {
		checked += fmt.Sprintf("It is of the network %x. See that hosts joined by that ID, or give --old-network-id.\n", id)
	}
	granting, err := b.Granting(ctx, books, r.onTrust)
	if err != nil {
		return checkedBooks{}, fmt.Errorf("%w\nThe roles of revoked keys are read from there. Try again, or use the other backup. `assay init --waive evidence` goes on without them", err)
	}
	return checkedBooks{Books: books, name: b.Network.GetName(), checked: checked, networkID: id, granting: granting, isRecognised: isRecognised}, nil
}

// salvage adds to a backup what the survivors have.
func (r remains) salvage(ctx context.Context, b *backup.Backup) (err error) {
	if b.KeepersBucket, err = openBucket(ctx, "bucket", r.bucket); err != nil {
		return err
	}
	for _, data := range r.survivors {
		if err := b.Salvage(ctx, data, keeper.DefaultKeepOpenings); err != nil {
			return fmt.Errorf("--survivor %s: %w", data, err)
		}
	}
	if r.lastEntry > 0 {
		b.EndTailAt(r.lastEntry)
	}
	return nil
}

// takeOver returns the first state of a network that is founded from the books that replay has given.
// The report says in sentences how far that state reaches.
func (r remains) takeOver(books checkedBooks) (start *operator.Start, report string, _ error) {
	if err := r.checkReach(books.Books); err != nil {
		return nil, "", err
	}
	report = fmt.Sprintf("This is a new network, which takes over from %q. %s\nThat epoch's claims are refunded.\n%s", books.name, describeReach(books.Checkpoint), books.checked)

	if ended := endTokens(books.Checkpoint); ended > 0 {
		report += fmt.Sprintf("Owners' tokens do not pass on, so owners must make new ones. The old network had %d.\n", ended)
	}
	books.AddressKeys = address.WithSpareEnded(books.GetAddressKeys())
	operator.AddNotes(books.Checkpoint, books.networkID, books.granting)
	start = operator.Succeeding(books.Checkpoint)
	switch {
	case books.Awaited:
		report += "Payments waited for this backup until then. It has every order that was confirmed by that time, and no later one. " +
			"If it is a copy, look in your own logs for later ones.\n"
	case books.Streamed:
		report += "Payments may not all have waited for this backup, since nothing shows that it was listed. Any later order is lost.\n"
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

// checkReach refuses an older copy of a backup, or one whose end is gone. Its files are those of a network that ended earlier, so only the time can tell.
// A copy that shows no streaming is expected to be old, unless the operator has said when the network ended.
func (r remains) checkReach(books backup.Books) error {
	ended := cmp.Or(r.ended, time.Now())
	gap := ended.Sub(time.UnixMilli(books.GetStamp()))
	if !books.Streamed && r.ended.IsZero() || gap <= backups.LongestLag {
		return nil
	}
	if books.GetStamp() == 0 {
		return fmt.Errorf("the backup has no log, so it may be an older copy or have lost its entries/; use a whole one or add a --survivor, "+
			"or take just its genesis with --ended %s", time.Unix(0, 0).UTC().Format(time.RFC3339))
	}
	return fmt.Errorf("%s\nThat is %v before %s, so it may be an older copy that lacks confirmed orders. Use the backup itself, or add a --survivor. "+
		"If your own logs show that no later order succeeded, give --ended the time at which the old network or its backup failed",
		describeReach(books.Checkpoint), gap.Round(time.Second), utcText(ended.UnixMilli()))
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
