package posts

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestEveryKindOfOrderWaitsForTheBackupOrEndsWithItsNetwork(t *testing.T) {
	waits := map[string]string{
		"transfers": `[{}]`, "leases": `[{}]`, "params": `{}`, "module": `"AA=="`, "payments_key": `""`, "grants": `[{}]`,
		"payout_delay_ms": `1`, "freeze": `["AA=="]`, "thaw": `["AA=="]`, "retire_class": `true`, "address_key": `{}`,
		"bans": `[{}]`, "unbans": `["AA=="]`, "go_live": `{}`,
	}
	// A new network has its own keepers, operator's keys, hold, rules and list of backups.
	ends := map[string]string{
		"roster": `{}`, "hold_epoch": `1`, "recall": `{}`, "forget_backup": `1`, "upgrade": `{}`, "recovery": `{}`, "close_backups": `true`,
		"list_backups": `[{}]`, "keeps": `"recovery"`, "reset_peak": `""`,
	}
	// These do nothing by themselves.
	qualifiers := strings.Fields(`id epoch signature replaces_params at_once signer skip_short seen_index earnings
		leave_out list_hash deposit sets_params names_machines prepared dealing already_paid class`)
	fields := new(pb.Order).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		name := string(fields.Get(i).Name())
		if slices.Contains(qualifiers, name) {
			continue
		}
		order := new(pb.Order)
		if err := protojson.Unmarshal([]byte(`{"`+name+`":`+waits[name]+ends[name]+`}`), order); err != nil {
			t.Errorf("say here what a refounding does with an order's %s: %v", name, err)
		}
		p := post{command: &pb.Command{Kind: &pb.Command_Order{Order: order}}}
		if want := waits[name] != ""; p.needsBackup() != want {
			t.Errorf("an order with %s should wait for the backup: %v", name, want)
		}
	}
}
