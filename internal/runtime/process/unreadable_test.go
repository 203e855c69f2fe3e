package process

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

func TestARecordThatCannotBeReadIsNotDamaged(t *testing.T) {
	needRoot(t) // any other agent bars its own user from its memory
	// Nothing is mapped at address 0, so a read of this file fails as a bad disk's does.
	if _, err := readRecord("/proc/self/mem", "a"); !errors.Is(err, unix.EIO) || errors.Is(err, errDamaged) {
		t.Errorf("it gave %v", err)
	}
}
