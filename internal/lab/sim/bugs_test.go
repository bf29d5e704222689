package sim

import (
	"testing"

	bt "kestrelgrid.example/assay/internal/lab/buildtest"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// bugs are planted in the real code, one at a time. The simulation must catch each.
var bugs = map[string][]bt.Mutation{
	"take one keeper's word on a backup":     {bt.Rewrite("two-feeders", "$words >= $needed", "$words > 0")},
	"trust a restarted disk":                 {bt.Rewrite("distrust-restarted-disk", "$standing = $restarted", "$0 + 1")},
	"count an empty disk in a cold quorum":   {bt.Rewrite("empty-disk", `""`, `"never"`), bt.Rewrite("whole-disk", "$a", `$a, ""`)},
	"cold quorum of a bare majority":         {bt.Rewrite("cold-quorum", "$a + 1", "$a")},
	"count untrusted acknowledgements":       {bt.Drop("cap-untrusted-ack")},
	"count untrusted keepers in reads":       {bt.Drop("skip-untrusted-read")},
	"keep a restarted follower's progress":   {bt.Drop("forget-restarted-follower")},
	"take messages for an earlier run":       {bt.Never("other-run")},
	"vote again for the same candidate":      {bt.Never("vote-once")},
	"rejoin on any keeper's entry":           {bt.Rewrite("own-rejoin", "$run == $ours", "$run != 0")},
	"acknowledge without fsync":              {bt.Drop("sync-log")},
	"commit on the leader's word":            {bt.Rewrite("count-ack", "$count($from, $index)", "$0; for _, all := range $recv.${links} { $count(all, $index) }")},
	"end a read before it is applied":        {bt.Rewrite("read-applied", "$any && $applied", "$any")},
	"stamp by the leader's clock":            {bt.Rewrite("agreed-time", "$a + $b", "${own-clock} + 0*($0)")},
	"take stale clock readings":              {bt.Rewrite("reading-age", "max($a, 0)", "0 * $0")},
	"wait for clocks that were put back":     {bt.Rewrite("run-on", "$a > $b", "false")},
	"let stamps go back":                     {bt.Rewrite("stamps-rise", "max($now, $last)", "$now")},
	"never resend a snapshot":                {bt.Drop("retry-snapshots")},
	"replay entries kept before a snapshot":  {bt.Rewrite("skip-applied", "$a.$index", "0")},
	"take an unsigned batch":                 {bt.Rewrite("signed-batch", "$err != nil", "false && $0")},
	"take a word in another's name":          {bt.Rewrite("own-name", "$names && $other", "false && $0")},
	"take an opening with no witness":        {bt.Rewrite("witnessed-opening", "return $a", "return nil")},
	"count a note on one keeper's word":      {bt.Always("second-holder")},
	"freeze ahead of the notes":              {bt.Rewrite("await-notes", "$again || !$waits", "$0 || true")},
	"hold a note that is late":               {bt.Rewrite("note-in-time", "$now > $sealAt", "false && $0")},
	"take a forged post":                     {bt.Drop("verify-logged")},
	"count a late vote":                      {bt.Never("late-vote")},
	"count a slot's vote twice":              {bt.Never("second-vote")},
	"count a vote on another's slot":         {bt.Never("outsider-vote")},
	"take any tag as valid":                  {bt.Always("right-tag")},
	"give out the seed before the seal":      {bt.Rewrite("seed-after-seal", "$purpose, $a = $seed, $b", "$0; case pb.Phase_PHASE_WORK: $purpose = $seed")},
	"give out a draw ahead of time":          {bt.Rewrite("draw-is-due", "$drawing && $due", "$drawing")},
	"ignore outages":                         {bt.Drop("make-up-outage")},
	"vouch for time without service":         {bt.Rewrite("note-service", "$note($now, $serves, $view)", "$note($now, $serves || true, $view)")},
	"give grace without end":                 {bt.Rewrite("bounded-grace", "min($wanted, $left)", "$wanted")},
	"add most of a phase for every stall":    {bt.Rewrite("bounded-grace", "min($wanted, $left)", "$wanted + 3000")},
	"settle with claims open":                {bt.Rewrite("all-closed", "$phase == $last && $closed && $due", "$phase >= $last - 1")},
	"settle when only votes are in":          {bt.Rewrite("all-closed", "$phase && $closed && $due", "$phase && $due")},
	"save a proof on one keeper":             {bt.Rewrite("proof-copies", "return $a", "return min(1, $a)")},
	"acknowledge a proof without fsync":      {bt.Drop("sync-proofs")},
	"leave a file of proofs unnamed":         {bt.Rewrite("sync-proof-folder", "return $a, $sync", "return $a, nil")},
	"never refill a lost disk's proofs":      {bt.Never("start-refill")},
	"end a refill before the log is applied": {bt.Never("refill-after-log")},
	"count on a keeper that never started":   {bt.Never("await-newcomer")},
	"drop keepers with no handover":          {bt.Always("handover-done")},
	"apply Raft's entries past its end":      {bt.Never("nothing-follows-the-end")},
	"count a rejoin past Raft's end":         {bt.Always("void-counts-for-nothing")},
	"leave Raft with no second seal":         {bt.Never("origin-is-seconded"), bt.Always("origin-has-two-seals")},
	"be sure on leaving Raft":                {bt.Always("inherit-rejoin")},
	"take Raft's disk for an empty one":      {bt.Never("inherit-disk")},
	"forget the time on leaving Raft":        {bt.Drop("inherit-time")},
	"change the rules with no order":         inNextRelease(bt.Rewrite("activate", "$ordered && $ready", "$ready")),
	"run rules that the release lacks":       inNextRelease(bt.Never("halt-if-outdated")),
	"write a release's own version at once":  inNextRelease(bt.Rewrite("batch-version", "$outbox.rules", "protocol.Version")),
	"never say that a keeper is ready":       inNextRelease(bt.Always("say-readiness")),
}

func inNextRelease(bug bt.Mutation) []bt.Mutation {
	return append([]bt.Mutation{bug}, bt.NextRelease...)
}

func TestEveryBugFitsTheCode(t *testing.T) {
	testmode.Full(t)
	for name, bug := range bugs {
		if _, err := bt.Overlay(t.TempDir(), bug...); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
