package listen

import (
	"testing"
)

func TestAddressesEndWithEqualSharesAndKeepThem(t *testing.T) {
	const capacity = 12
	limit := Limit(capacity)
	var all []*connection
	arrive := func(address string) (admitted bool) {
		c := &connection{source: Source{Address: address}}
		all = append(all, c)
		return limit.add(c) != c
	}
	for i, address := range []string{"a", "b", "c"} {
		admitted := 0
		for arrive(address) {
			admitted++
		}
		if want := capacity / (i + 1); admitted != want {
			t.Errorf("address %s got %d connections, want %d", address, admitted, want)
		}
	}
	if arrive("a") || arrive("b") || limit.Used() != 1 {
		t.Errorf("an address with its share got more, or %v is used", limit.Used())
	}
	for _, c := range all {
		limit.remove(c)
	}
	if limit.Used() != 0 || len(limit.addresses) != 0 || len(limit.bySize) != 0 {
		t.Errorf("with every connection closed, the limit holds %+v", limit)
	}
}

func TestAmongEqualAddressesAnIdleOneGivesWay(t *testing.T) {
	limit := Limit(3)
	connections := map[string]*connection{}
	for _, address := range []string{"a", "b", "c"} {
		connections[address] = &connection{source: Source{Address: address}}
		limit.add(connections[address])
	}
	limit.setIdle(connections["b"], true)
	if evicted := limit.add(&connection{source: Source{Address: "d"}}); evicted != connections["b"] {
		t.Errorf("%+v gave way", evicted)
	}
}
