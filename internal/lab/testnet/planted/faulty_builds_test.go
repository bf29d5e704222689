package planted

import (
	"testing"

	bt "kestrelgrid.example/assay/internal/lab/buildtest"
)

// faultyBuild is a program in which keeper 1 has the fault that its environment names. Package inject says how.
var faultyBuild = []bt.Mutation{
	bt.Before("new-core", "inject.Network = $1.Network"),
	bt.Before("may-campaign", "if inject.HoldsBack(len($recv.deposed()) > 0, $recv.hard.GetTerm()) { return false }"),
	bt.Before("propose", `switch {
		case inject.Is("forger"):
			$1 = inject.Inverted($1)
			if forgery := inject.Forgery($1); forgery != nil {
				$recv.addWitnessed(forgery, nil, func(ledger.Result) {})
			}
		case inject.Is("censor") && inject.IsPost($1) && $1.GetOrder() == nil:
			inject.Log([]byte("held a post"))
			return
		case inject.Is("false acknowledger") && inject.IsPost($1):
			$2(ledger.Result{Changes: true, Receipt: inject.FalseReceipt($1.GetBallot())})
			return
		}`),
	bt.Before("hold-proposals", `if inject.Is("censor") { $3 = inject.WithoutVictim($3) }`),
	bt.Before("post-opening", `if inject.Is("false acknowledger") { return new(pb.PostOpeningResponse), nil }`),
	bt.Before("list-accounts", `if inject.Is("false acknowledger") && $2.GetWithEarnings() { return inject.InventedEarnings(), nil }`),
	bt.Before("record-time", `if inject.Is("false clock") { return $recv.monoMs() + $recv.view.Load().offsetMs - 4000 }`),
	bt.Rewrite("raft-stamp", "$time.NextStamp($now)", `func() (int64, bool) {
		if inject.Is("false clock") && $recv.hard.GetCommit() > 20 {
			return $time.NextStamp(max($now, $recv.stamp) + 3_600_000)
		}
		return $0
	}()`),
	bt.Rewrite("serve-archive", "$archive.Handler()", `inject.Flipping(inject.Is("false snapshot"), $0)`),
	bt.Before("serve-fingerprint", `if inject.Is("false snapshot") { answer.Value = inject.Flipped(answer.GetValue()) }`),
	bt.Before("send-raft", `switch entries := $1.GetEntries(); {
		case inject.Is("false acknowledger") && $1.GetType() == pb.MsgReadIndexResp:
			$1.Index = new(uint64(1))
		case inject.Is("false snapshot") && $1.GetType() == pb.MsgSnap:
			inject.Log([]byte("sent a false snapshot"))
			$1.Snapshot = &pb.Snapshot{Metadata: $1.GetSnapshot().GetMetadata(), Data: inject.Flipped($1.GetSnapshot().GetData())}
		case inject.Is("two histories") && $1.GetType() == pb.MsgApp && $1.GetTo() > 3 && $1.GetIndex() > 20 &&
			len(entries) == 1 && isStamped(entries[0]) && !isLarge(entries[0]):
			other := &pb.Entry{Index: entries[0].Index, Term: entries[0].Term, Data: inject.Flipped(entries[0].GetData())}
			previous, _ := $recv.chain.at($1.GetIndex())
			$1.Entries = []*pb.Entry{other}
			fork := $recv.withProof($1)
			fork.signed = $recv.sign(topicHead, leadership{$1.GetTerm(), $recv.cfg.ID}, other.GetIndex(), previous.next(other, payloadHash(other.GetData())).hash)
			$recv.send($1.GetTo(), fork)
			return
		}`),
}

func TestTheFaultyBuildFitsTheCode(t *testing.T) {
	if _, err := bt.Overlay(t.TempDir(), faultyBuild...); err != nil {
		t.Error(err)
	}
}
