package operator

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"kestrelgrid.example/assay/internal/operator/csvfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// How a host stands in a comparison.
const (
	// Joined hosts are in the market's file, and have had a claim accepted lately.
	Joined = "joined"
	// Absent ones are in the file and have an account, but no such claim.
	Absent = "absent"
	// Unknown ones are in the file, and have no account.
	Unknown = "unknown"
	// Unlisted ones have had a claim accepted lately, and are not in the file.
	Unlisted = "unlisted"
)

// Compared is one host, as the market and Assay see it.
type Compared struct {
	Name  string `json:"name"`
	Key   string `json:"key"`
	State string `json:"state"`
	Class string `json:"class"`
	// Old is its figure in the file, and Score its newest accepted one, under the next epoch's settings.
	Old   float64 `json:"old"`
	Score uint64  `json:"score"`
	// The shares are percentages of what all hosts with a score have. Change is by how many percent the new one exceeds the old.
	OldShare float64 `json:"old_share"`
	NewShare float64 `json:"new_share"`
	Change   float64 `json:"change"`
}

// Rounded returns the host with its percentages to six places.
func (c Compared) Rounded() Compared {
	const parts = 1e6
	for _, figure := range []*float64{&c.OldShare, &c.NewShare, &c.Change} {
		*figure = math.Floor(*figure*parts+0.5) / parts
	}
	return c
}

// survey is the network as a comparison or a switch needs it.
type survey struct {
	now           *pb.GetSettingsResponse
	accounts      []*pb.Account
	byKey, byName map[string]*pb.Account
	// classes has the next epoch's, but for trials.
	classes map[string]classSurvey
}

// classSurvey has the hosts that hold weight in a class, and what they would score and earn in the next epoch.
type classSurvey struct {
	forecast
	params *pb.Params
	hosts  []*pb.Account
}

func (o Operator) readSurvey(ctx context.Context, now *pb.GetSettingsResponse) (*survey, error) {
	accounts, err := o.Client.Accounts(ctx, &pb.ListAccountsRequest{All: true})
	if err != nil {
		return nil, err
	}
	m := &survey{now: now, accounts: accounts, byKey: map[string]*pb.Account{}, byName: map[string]*pb.Account{}, classes: map[string]classSurvey{}}
	for _, a := range accounts {
		m.byKey[string(a.GetKey())], m.byName[a.GetName()] = a, a
	}
	delete(m.byName, "")
	main := &pb.Class{Params: now.GetNextParams(), TableOrigin: now.GetTableOrigin()}
	for _, class := range append([]*pb.Class{main}, now.GetNextClasses()...) {
		o.Class = class.GetName()
		open := protocol.ClassParams(now.GetEpoch(), o.Class)
		if open == nil || class.GetParams().GetTrial() {
			continue
		}
		hosts := slices.DeleteFunc(slices.Clone(accounts), func(a *pb.Account) bool { return a.GetClass() != o.Class || a.GetWeight() == 0 })
		speeds, err := o.measure(ctx, now.GetEpoch(), hosts)
		if err != nil {
			return nil, err
		}
		hosts = slices.DeleteFunc(hosts, func(a *pb.Account) bool { return speeds.byKey[string(a.GetKey())].score == 0 })
		slices.SortStableFunc(hosts, func(a, b *pb.Account) int { return cmp.Compare(b.GetWeight(), a.GetWeight()) })
		f := forecast{measured: speeds, weightUnits: cmp.Or(class.GetTableOrigin().GetParams(), open)}
		m.classes[o.Class] = classSurvey{f.pooled(hosts, class.GetParams(), class.GetTableOrigin()), class.GetParams(), hosts}
	}
	return m, nil
}

// accountsOf returns each row's account, or nil for one that has none. It refuses a row whose name and key do not go together.
func (m *survey) accountsOf(rows []csvfile.MarketRow) ([]*pb.Account, error) {
	accounts, lines := make([]*pb.Account, len(rows)), map[*pb.Account]int{}
	for i, row := range rows {
		keyed, named := m.byKey[string(row.Key)], m.byName[row.Name]
		accounts[i] = cmp.Or(keyed, named)
		switch first, seen := lines[accounts[i]]; {
		case row.Key != nil && named != nil && !bytes.Equal(row.Key, named.GetKey()):
			return nil, fmt.Errorf("line %d: the name %q belongs to key %x, not %x", row.Line, row.Name, named.GetKey(), row.Key)
		case row.Name != "" && keyed.GetName() != "" && keyed.GetName() != row.Name:
			return nil, fmt.Errorf("line %d: key %x is named %q, not %q", row.Line, row.Key, keyed.GetName(), row.Name)
		case seen && accounts[i] != nil:
			return nil, fmt.Errorf("line %d: %q is already on line %d", row.Line, row.Label(), first)
		}
		lines[accounts[i]] = row.Line
	}
	return accounts, nil
}

// scoreOf returns what a host would score, and what that is worth beside other classes' scores. Both are 0 without a recent claim.
func (m *survey) scoreOf(a *pb.Account) (score uint64, worth float64) {
	class := m.classes[a.GetClass()]
	if _, scored := class.byKey[string(a.GetKey())]; !scored {
		return 0, 0
	}
	score = class.score(a, class.params)
	if len(m.classes) == 1 {
		return score, float64(score)
	}
	return score, float64(score) * protocol.RateOf(class.params, class.peakPace).Effective()
}

// Compare sets the network's scores beside a market's own. It returns the file's hosts in its order, and then the unlisted ones. It needs no key.
func (o Operator) Compare(ctx context.Context, rows []csvfile.MarketRow) ([]Compared, error) {
	now, err := o.settings(ctx)
	if err != nil {
		return nil, err
	}
	m, err := o.readSurvey(ctx, now)
	if err != nil {
		return nil, err
	}
	accounts, err := m.accountsOf(rows)
	if err != nil {
		return nil, err
	}
	return m.compare(rows, accounts), nil
}

// compare takes each row's account, or nil.
func (m *survey) compare(rows []csvfile.MarketRow, accounts []*pb.Account) (all []Compared) {
	var oldTotal, newTotal float64
	listed := map[*pb.Account]bool{}
	add := func(a *pb.Account, row csvfile.MarketRow, state string) {
		c := Compared{Name: cmp.Or(a.GetName(), row.Name), Key: fmt.Sprintf("%x", row.Key), State: state, Old: row.Weight}
		if a != nil {
			c.Key, c.Class = fmt.Sprintf("%x", a.GetKey()), protocol.ClassName(a.GetClass())
		}
		c.Score, c.NewShare = m.scoreOf(a)
		if c.Score > 0 {
			c.OldShare = c.Old
		}
		oldTotal, newTotal = oldTotal+c.OldShare, newTotal+c.NewShare
		all, listed[a] = append(all, c), true
	}
	for i, a := range accounts {
		switch score, _ := m.scoreOf(a); {
		case a == nil:
			add(a, rows[i], Unknown)
		case score == 0:
			add(a, rows[i], Absent)
		default:
			add(a, rows[i], Joined)
		}
	}
	for _, a := range m.accounts {
		if score, _ := m.scoreOf(a); score > 0 && !listed[a] {
			add(a, csvfile.MarketRow{}, Unlisted)
		}
	}
	for i := range all {
		c := &all[i]
		c.OldShare, c.NewShare = percent(c.OldShare, oldTotal), percent(c.NewShare, newTotal)
		c.Change = percent(c.NewShare-c.OldShare, c.OldShare)
	}
	return all
}

// percent is 0 of a whole that is 0.
func percent(part, whole float64) float64 {
	if whole == 0 {
		return 0
	}
	return 100 * part / whole
}

// Turnout returns how many of a comparison's hosts have a state, and their percentage of the file's weight.
func Turnout(all []Compared, state string) (hosts int, share float64) {
	var part, whole float64
	for _, c := range all {
		whole += c.Old
		if c.State == state {
			hosts, part = hosts+1, part+c.Old
		}
	}
	return hosts, percent(part, whole)
}
