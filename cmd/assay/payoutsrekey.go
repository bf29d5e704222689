package main

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol/address"
)

// rekeying holds the flags of a command that may make an address key.
type rekeying struct {
	*operating
	spare string
}

func newRekeying(cmd *cobra.Command) *rekeying {
	f := &rekeying{operating: operatorFlags(cmd)}
	cmd.Flags().StringVar(&f.spare, "spare", "",
		"the `file` or public half of the key that reads addresses if the payer's is lost (default: spare.key beside the network file, which a first key makes)")
	return f
}

func rekeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "rekey", Short: "Let the keys that may debit now, and a spare key, read hosts' addresses", Args: cobra.NoArgs,
		Long: `Make a new address key. Its readers can read all earlier addresses too, so hosts need do nothing.
A key that is no longer a reader cannot read the addresses that are given from now on.
While a reader has lost its right, no address is taken. "assay keys" does this after a change in
who may debit, if spare.key is beside the network file.

The spare ends with the operator's key that it was kept with. A new one is then made, unless you give --spare.

It needs the secret of one present reader: the spare key, the operator's, or that of --with.`,
	}
	f := newRekeying(cmd)
	with := cmd.Flags().StringArray("with", nil, "the `file` of a key that can read addresses now")
	lost := cmd.Flags().Bool("lost", false, "go on though every reader's key is lost; hosts and owners must then give their addresses again")
	cmd.RunE = f.run(func(cmd *cobra.Command, o operator.Operator, _ []string) error {
		r, err := o.Readership(cmd.Context())
		if err != nil {
			return err
		}
		readers, err := f.keysAtHand(r, o, *with)
		if err != nil {
			return err
		}
		ring := address.OpenRing(r.Keys, readers...)
		if !ring.HasLast() && !*lost {
			return fmt.Errorf("the keys at hand %w: give the spare key or the last payer's with --with; if all are lost, give --lost", operator.ErrNotReader)
		}
		if err := f.checkSpare(r); err != nil && !*lost {
			return err
		}
		return f.rekey(cmd, o, r, ring)
	})
	return cmd
}

const rekeyAdvice = "Now run `assay payouts rekey`, so that just the keys that may debit can read hosts' addresses."

// thenRekey follows a change of rights with an address key for those who may debit now, if the spare key is at hand.
// It only saves a step: no address is taken while a reader has lost its right.
func (f *operating) thenRekey(act operation) operation {
	return func(cmd *cobra.Command, o operator.Operator, args []string) error {
		if err := act(cmd, o, args); err != nil {
			return err
		}
		return f.followPayers(cmd, o)
	}
}

// followPayers is the second half of thenRekey.
func (f *operating) followPayers(cmd *cobra.Command, o operator.Operator) (err error) {
	defer func() { err = carriedOutBut("the readers of addresses may be the old ones", err) }()
	r, err := o.Readership(cmd.Context())
	if err != nil || !r.IsOutdated() {
		return err
	}
	spare, _ := signing.ReadKey(f.network.beside().SpareKey())
	if spare.Private != nil && o.Key().Private != nil && r.MayBeSpare(spare.Public) {
		if ring := address.OpenRing(r.Keys, spare.Private); ring.HasLast() {
			return (&rekeying{operating: f}).rekey(cmd, o, r, ring)
		}
	}
	cmd.PrintErrln(rekeyAdvice)
	if r.NeedsNewSpare() {
		cmd.PrintErrln("It will make a new spare key, since the present one was kept with the operator's last key.")
	}
	return nil
}

// rekey orders the address key that follows a ring's. Once the spare has ended, spare.key is replaced if it has been a reader.
func (f *rekeying) rekey(cmd *cobra.Command, o operator.Operator, r operator.Readership, ring *address.Ring) error {
	spare, _ := signing.ReadKey(f.sparePath())
	if r.NeedsNewSpare() && f.spare == "" && r.HasRead(spare.Public) {
		if err := os.Rename(f.sparePath(), f.endedSparePath(r)); err != nil {
			return err
		}
	}
	key, err := f.nextKey(cmd, o, ring)
	if err != nil {
		return err
	}
	return setAddressKey(cmd, o, key)
}

func setAddressKey(cmd *cobra.Command, o operator.Operator, key *pb.AddressKey) error {
	if err := o.SetAddressKey(cmd.Context(), key); err != nil {
		return err
	}
	_, err := fmt.Fprint(cmd.OutOrStdout(), describeReaders(key))
	return err
}

func (f *rekeying) sparePath() string { return cmp.Or(f.spare, f.network.beside().SpareKey()) }

// endedSparePath is where a spare goes that is replaced. It may be the only reader until the next address key is on the record.
func (f *rekeying) endedSparePath(r operator.Readership) string {
	return fmt.Sprintf("%s.%d", f.network.beside().SpareKey(), len(r.Keys))
}

// keysAtHand returns the secrets that may open the address key in force.
func (f *rekeying) keysAtHand(r operator.Readership, o operator.Operator, paths []string) (found []ed25519.PrivateKey, _ error) {
	if o.Key().Private != nil {
		found = append(found, o.Key().Private)
	}
	for _, path := range []string{f.sparePath(), f.network.beside().SpareKey(), f.endedSparePath(r)} {
		if spare, _ := signing.ReadKey(path); spare.Private != nil { // nextKey reports one that cannot be read
			found = append(found, spare.Private)
		}
	}
	for _, path := range paths {
		key, err := keys.Load(path)
		if err != nil {
			return nil, err
		}
		found = append(found, key)
	}
	return found, nil
}

// checkSpare refuses to replace the spare key unasked, since the one in force may be kept offline.
func (f *rekeying) checkSpare(r operator.Readership) error {
	spare, _ := signing.ReadKey(f.sparePath())
	if f.spare != "" || len(r.Spares()) == 0 || r.MayBeSpare(spare.Public) || r.NeedsNewSpare() {
		return nil
	}
	return fmt.Errorf("%s is not the spare key in force: give --spare with that key's file or public half, or with a new key's. It is among %x",
		f.sparePath(), r.Spares())
}

// firstKey returns a network's first address key, or nil if it has one or takes none.
func (f *rekeying) firstKey(cmd *cobra.Command, o operator.Operator) (*pb.AddressKey, error) {
	r, err := o.Readership(cmd.Context())
	if err != nil || !r.Private || len(r.Keys) > 0 {
		return nil, err
	}
	return f.nextKey(cmd, o, address.OpenRing(nil))
}

func (f *rekeying) nextKey(cmd *cobra.Command, o operator.Operator, ring *address.Ring) (*pb.AddressKey, error) {
	spare, err := signing.ReadKey(f.sparePath())
	if errors.Is(err, fs.ErrNotExist) && f.spare == "" {
		spare, err = makeSpare(cmd, f.sparePath())
	}
	if err != nil {
		return nil, fmt.Errorf("--spare: %w", err)
	}
	if spare.Joint != nil {
		return nil, errors.New("--spare: a joint key has no secret, and so can read nothing")
	}
	return o.NextAddressKey(cmd.Context(), ring, spare.Public)
}

func makeSpare(cmd *cobra.Command, path string) (signing.Key, error) {
	key, err := keys.LoadOrGenerate(path)
	if err != nil {
		return signing.Key{}, err
	}
	cmd.PrintErrf("Made %s, which reads hosts' addresses if the payer's key is lost. Keep it as you keep the operator's key.\n", path)
	return signing.AtHand(key), nil
}

// describeReaders says nothing if there is no key.
func describeReaders(key *pb.AddressKey) string {
	if key == nil {
		return ""
	}
	var text strings.Builder
	fmt.Fprintf(&text, "New addresses are encrypted to address key %d, which only these keys can open:\n", key.GetNumber())
	for _, c := range key.GetCopies() {
		fmt.Fprintf(&text, "  %x\n", c.GetReader())
	}
	return text.String()
}
