package node

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
)

func TestTheComputersFaultsAreNotHeldAgainstAProgram(t *testing.T) {
	for _, cause := range []error{syscall.EIO, syscall.ENOSPC, syscall.EROFS, syscall.EMFILE, syscall.EWOULDBLOCK, syscall.EADDRINUSE, errCopy} {
		if !stopsAnyProgram(fmt.Errorf("starting: %w", cause)) {
			t.Errorf("%v is", cause)
		}
	}
	if stopsAnyProgram(errors.New("cannot read my own state")) {
		t.Error("a program's own fault is not")
	}
}
