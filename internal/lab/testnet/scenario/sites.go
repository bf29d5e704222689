package scenario

import "fmt"

// SiteNames returns the site of each keeper and then of each relay, or nil if the scenario states none.
func (s *Scenario) SiteNames() (names []string) {
	if s.Sites == 0 {
		return nil
	}
	for _, servers := range []int{s.Keepers, s.Relays} {
		for i := range servers {
			names = append(names, fmt.Sprint("site-", i%s.Sites+1))
		}
	}
	return names
}
