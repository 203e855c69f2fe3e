package node

import (
	"os/exec"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/tooltest"
	"lodestar/internal/runtime/shim"
)

func TestAMachinesAddressesAreGivenAgainAfterAChange(t *testing.T) {
	ip, given := tooltest.Path(t, "ip"), make(chan []string, 100)
	var forbidden error
	err := shim.OnDoomedThread(func() error {
		forbidden = unix.Unshare(unix.CLONE_NEWNET)
		if forbidden != nil {
			return nil
		}
		if err := followAddresses(t.Context(), func(addresses []string) { given <- addresses }); err != nil {
			return err
		}
		if first := <-given; len(first) != 0 {
			t.Errorf("a new namespace has %v", first)
		}
		if err := exec.Command(ip, "address", "add", "192.0.2.7/32", "dev", "lo").Run(); err != nil {
			return err
		}
		<-given // by another thread, which is in the machine's own namespace
		if now := ownAddresses(); !slices.Equal(now, []string{"192.0.2.7"}) {
			t.Errorf("it has %v", now)
		}
		return nil
	})
	if forbidden != nil {
		tooltest.Lacks(t, "network namespaces: "+forbidden.Error())
	}
	if err != nil {
		t.Fatal(err)
	}
}
