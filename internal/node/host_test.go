package node

import "testing"

func TestOnlyTheComputersOwnNameIsListenedOnEverywhere(t *testing.T) {
	for names, want := range map[[2]string]bool{
		{"ctl-0", "ctl-0"}: true, {"CTL-0.ship.example", "ctl-0"}: true, {"ctl-1", "ctl-0"}: false, {"localhost", "localhost"}: false,
	} {
		if sameComputer(names[0], names[1]) != want {
			t.Errorf("%v: want %v", names, want)
		}
	}
	for _, address := range []string{"127.0.1.1:7400", "localhost:7400", "[::1]:7400"} {
		if got := reachable(address); got != address {
			t.Errorf("%s became %s", address, got)
		}
	}
}
