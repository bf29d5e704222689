package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/signing"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// grantFlags are the terms of a grant, as they were typed.
type grantFlags struct {
	rights             []string
	limit, until, role string
	quota              uint64
}

func grantCommand(f *operating) *cobra.Command {
	cmd := &cobra.Command{
		Use: "grant KEY... --may RIGHTS", Short: "Let keys give some orders, up to a limit a day", Args: cobra.MinimumNArgs(1),
		Long: `KEY is a public key or a joint key's file. Commands take its file as --operator-key, also through relays.
A grant replaces the one that the key has. What the key has moved still counts against the new limit.

"deposit" credits funds that are no earnings. "reward" credits earnings, which payouts pay.
"name" names accounts. No grant covers keys, keepers, relays or settings.

An order's ID belongs to the role of its key. Give a key that replaces another the same role,
and each service one of its own. The same order again is a repeat, whichever key signs it.`,
		Example: `  assay keys grant "$(assay keys new deposit.key)" --may deposit,name --limit 50000000 --until 2030-06-01`,
	}
	var terms grantFlags
	cmd.Flags().StringSliceVar(&terms.rights, "may", nil, "the `rights`, of "+rightNames())
	cmd.Flags().StringVar(&terms.limit, "limit", "", "the `amount` that each key can credit and debit in any 24 hours, or none")
	cmd.Flags().StringVar(&terms.until, "until", "", "end the grant at this `time`: a date in UTC, a time as in RFC 3339, or a duration from now")
	cmd.Flags().Uint64Var(&terms.quota, "quota", 0, "the `rows` that each key can order in a day; each order and new account adds 32 (default: a million, or less for a small limit)")
	cmd.Flags().StringVar(&terms.role, "role", "", "the `name` of the role whose order IDs the keys share (default: the one that a key has had, or that of the keys with its first right of debit, reward, deposit, lease)")
	cobra.CheckErr(cmd.MarkFlagRequired("may"))
	cmd.RunE = f.run(f.thenRekey(func(cmd *cobra.Command, o operator.Operator, args []string) error {
		grant, badTerms := terms.parse(time.Now())
		keys, badKeys := readKeys(args)
		if err := errors.Join(badTerms, badKeys); err != nil {
			return err
		}
		return grantTo(cmd, o, grant, keys)
	}))
	return cmd
}

func revokeCommand(f *operating) *cobra.Command {
	return &cobra.Command{
		Use: "revoke KEY...", Short: "Take all rights from keys that have a grant", Args: cobra.MinimumNArgs(1),
		RunE: f.run(f.thenRekey(func(cmd *cobra.Command, o operator.Operator, args []string) error {
			var keys []signing.Key
			for _, text := range args {
				// A joint key in hex need not be a usable Ed25519 key.
				key, err := signing.ReadKey(text)
				if key.Public == nil {
					return fmt.Errorf("nothing was revoked: %w", err)
				}
				keys = append(keys, key)
			}
			return grantTo(cmd, o, new(pb.Grant), keys)
		})),
	}
}

func grantTo(cmd *cobra.Command, o operator.Operator, terms *pb.Grant, keys []signing.Key) error {
	if err := o.Grant(cmd.Context(), terms, keys...); err != nil {
		return err
	}
	for _, key := range keys {
		printGrant(cmd, key.Public, terms)
	}
	return nil
}

func printGrant(cmd *cobra.Command, key []byte, terms *pb.Grant) {
	fmt.Fprintf(cmd.OutOrStdout(), "Key %x %s.\n", key, signing.DescribeGrant(terms))
}

func readKeys(texts []string) (keys []signing.Key, _ error) {
	for _, text := range texts {
		key, err := signing.ReadKey(text)
		if err != nil {
			return nil, fmt.Errorf("%.80q is neither a public key nor a key's file: %w", text, err)
		}
		keys = append(keys, key)
	}
	return keys, nil
}

func rightsByName() map[string]pb.Right {
	rights := map[string]pb.Right{}
	for number := range pb.Right_name {
		if right := pb.Right(number); right != protocol.OperatorsRight {
			rights[protocol.RightName(right)] = right
		}
	}
	return rights
}

func rightNames() string { return strings.Join(slices.Sorted(maps.Keys(rightsByName())), ", ") }

func (f grantFlags) parse(now time.Time) (*pb.Grant, error) {
	grant := &pb.Grant{Quota: f.quota, Role: f.role}
	for _, name := range f.rights {
		grant.Rights = append(grant.Rights, rightsByName()[name])
	}
	slices.Sort(grant.Rights)
	grant.Rights = slices.Compact(grant.Rights)
	if len(grant.Rights) == 0 || grant.Rights[0] == protocol.OperatorsRight {
		return nil, fmt.Errorf("--may takes some of %s; not %q", rightNames(), strings.Join(f.rights, ","))
	}
	var badLimit, badEnd, badRole error
	if f.role != "" {
		badRole = protocol.CheckRole(f.role)
	}
	grant.Limit, badLimit = parseLimit(f.limit, grant.Rights)
	grant.Until, badEnd = parseEnd(f.until, now)
	return grant, errors.Join(badLimit, badEnd, badRole)
}

func parseLimit(text string, rights []pb.Right) (uint64, error) {
	movesFunds := slices.ContainsFunc(rights, func(r pb.Right) bool {
		return r == pb.Right_RIGHT_DEPOSIT || r == pb.Right_RIGHT_REWARD || r == pb.Right_RIGHT_DEBIT
	})
	switch {
	case !movesFunds && text != "":
		return 0, errors.New("--limit goes only with the rights deposit, reward and debit")
	case !movesFunds:
		return 0, nil
	case text == "none":
		return protocol.NoLimit, nil
	}
	limit, err := strconv.ParseUint(strings.TrimSuffix(text, "/day"), 10, 64)
	if err != nil || limit == 0 {
		return 0, fmt.Errorf("a key that moves funds needs --limit with a whole amount above 0, or with none; not %q", text)
	}
	return limit, nil
}

func parseEnd(text string, now time.Time) (int64, error) {
	if text == "" {
		return 0, nil
	}
	end, err := time.Parse(time.RFC3339, text)
	if err != nil {
		end, err = time.Parse(time.DateOnly, text)
	}
	if span, notSpan := time.ParseDuration(text); notSpan == nil {
		end, err = now.Add(span), nil
	}
	if err != nil || !end.After(now) {
		return 0, fmt.Errorf("--until takes a time to come, such as %s or 720h; not %q", now.AddDate(1, 0, 0).Format(time.DateOnly), text)
	}
	return end.UnixMilli(), nil
}
