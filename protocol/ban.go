package protocol

import (
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Limits on bans.
const (
	// MaxBans is the most keys that one order bans and unbans.
	MaxBans          = 1000
	MaxBanReasonSize = 200
)

// CheckBanReason refuses a text that cannot be the reason for a ban.
func CheckBanReason(text string) error {
	if text == "" || len(text) > MaxBanReasonSize || !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
		return malformed("a ban's reason is 1 to %d bytes of text with no control characters; %.40q will not do", MaxBanReasonSize, text)
	}
	return nil
}

// BanOf returns the ban that began first among those of a host and its owner, with the key that it is on. Either account may be nil, and so may the ban.
func BanOf(host, owner *pb.Account) *pb.Ban {
	on := host
	if owner.GetBan() != nil && !BannedIn(host.GetBan(), owner.GetBan().GetFromEpoch()) {
		on = owner
	}
	if on.GetBan() == nil {
		return nil
	}
	ban := proto.CloneOf(on.GetBan())
	ban.Key = on.GetKey()
	return ban
}

// BannedIn reports whether an account's ban, which may be nil, has begun by an epoch.
func BannedIn(ban *pb.Ban, epoch uint64) bool { return ban != nil && ban.GetFromEpoch() <= epoch }

// BanTerms says how long a ban lasts and why, such as `from epoch 12 until it is lifted: "fraud"`.
func BanTerms(ban *pb.Ban) string {
	start, end := "from the next epoch", "it is lifted"
	if ban.GetFromEpoch() != 0 {
		start = fmt.Sprint("from epoch ", ban.GetFromEpoch())
	}
	if ban.GetUntil() != 0 {
		end = time.UnixMilli(ban.GetUntil()).UTC().Format(time.RFC3339)
	}
	return fmt.Sprintf("%s until %s: %q", start, end, ban.GetReason())
}

// DescribeBan tells a host of the ban that BanOf has returned.
func DescribeBan(host []byte, ban *pb.Ban) string {
	whom := "this account"
	if string(ban.GetKey()) != string(host) {
		whom = "this machine's owner"
	}
	return fmt.Sprintf("the operator has banned %s %s", whom, BanTerms(ban))
}
