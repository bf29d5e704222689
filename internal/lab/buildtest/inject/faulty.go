package inject

import (
	"bytes"
	"encoding/hex"
	"net/http"
	"os"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vote"
)

// One build holds every way in which keeper 1 of a test network can be faulty. These variables of the keepers' environment choose.
const (
	// FaultVariable names the fault.
	FaultVariable = "PLANTED_FAULT"
	// LeadsVariable is "true" if the faulty keeper is to lead until it is replaced.
	LeadsVariable = "PLANTED_LEADS"
	// VictimVariable is the key in hex of the host that it picks on.
	VictimVariable = "PLANTED_VICTIM"
)

var (
	isFaulty = sync.OnceValue(IsFirstKeeper)
	victim   = sync.OnceValue(func() []byte {
		key, _ := hex.DecodeString(os.Getenv(VictimVariable))
		return key
	})
	claimsSeen atomic.Int64
)

// Is reports whether this process is the faulty keeper, and has the fault.
func Is(fault string) bool { return isFaulty() && os.Getenv(FaultVariable) == fault }

// Leads reports whether the faulty keeper is to lead.
func Leads() bool { return os.Getenv(LeadsVariable) == "true" }

// ClockLagMs returns how far behind record time this keeper says it is.
var ClockLagMs = sync.OnceValue(func() int64 {
	if !Is("false clock") {
		return 0
	}
	Log([]byte("told a false time"))
	return 4000
})

// Inverted returns a ruling that calls a false claim right, or a true one wrong. It returns any other command as it is.
func Inverted(command *pb.Command) *pb.Command {
	if command.GetRuling() == nil || command.GetRuling().GetGivesUp() {
		return command
	}
	r := proto.CloneOf(command.GetRuling())
	if r.GetWrong() {
		r.Wrong, r.Sample, r.Clean = false, 0, vote.All().Append(nil)
	} else {
		for sample := range vote.ParseSamples(r.GetClean()).Each() {
			r.Wrong, r.Sample, r.Clean = true, uint32(sample), vote.Samples{}.Append(nil)
		}
	}
	return &pb.Command{Kind: &pb.Command_Ruling{Ruling: r}}
}

// Forgery returns, for some of the claims, a command in another's name to go with it. Otherwise it returns nil.
func Forgery(command *pb.Command) *pb.Command {
	const claimsACycle = 9
	if command.GetClaim() == nil {
		return nil
	}
	claim := proto.CloneOf(command.GetClaim())
	switch claimsSeen.Add(1) % claimsACycle {
	case 1:
		claim.Score++
		claim.Root[0]++
		return &pb.Command{Kind: &pb.Command_Claim{Claim: claim}}
	case 2:
		theft := []*pb.Transfer{{Host: claim.GetHost(), Debit: 1}}
		return &pb.Command{Kind: &pb.Command_Order{Order: &pb.Order{Id: "theft", Epoch: claim.GetEpoch(), Transfers: theft, Signature: claim.GetSignature()}}}
	case 3:
		return &pb.Command{Kind: &pb.Command_Ruling{Ruling: &pb.Ruling{Epoch: claim.GetEpoch(), Keeper: 2, Wrong: true}}}
	}
	return nil
}

// IsPost reports whether a command is a claim, a ballot or an order that moves funds.
func IsPost(command *pb.Command) bool {
	return command.GetClaim() != nil || command.GetBallot() != nil || len(command.GetOrder().GetTransfers()) > 0
}

// InventedEarnings returns a list in which only the victim has earned, and far too much.
func InventedEarnings() *pb.ListAccountsResponse {
	const amount = 1 << 40
	return &pb.ListAccountsResponse{Accounts: []*pb.Account{{Key: victim(), Balance: amount, Earnings: amount}}}
}

// HasVictim reports whether a batch holds the victim's key.
func HasVictim(batch []byte) bool { return bytes.Contains(batch, victim()) }

// Flipped returns a copy of some bytes with a bit of the last one flipped.
func Flipped(data []byte) []byte {
	flipped := bytes.Clone(data)
	if len(flipped) > 0 {
		flipped[len(flipped)-1] ^= 1
	}
	return flipped
}

// Flipping returns a handler whose answers have bits flipped, if the condition holds.
func Flipping(condition bool, h http.Handler) http.Handler {
	if !condition {
		return h
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { h.ServeHTTP(flippingWriter{w}, r) })
}

type flippingWriter struct{ http.ResponseWriter }

func (w flippingWriter) Write(data []byte) (int, error) { return w.ResponseWriter.Write(Flipped(data)) }
