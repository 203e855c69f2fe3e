// Package knownbug marks a test as expected to fail, for a bug in the README's known issues
// or a limit in docs/promises.md.
package knownbug

import (
	"errors"
	"testing"
)

// Shows runs a check that returns what is wrong. The test passes while there is
// something, and fails once the bug is gone. A check that cannot be set up fails the test as usual.
func Shows(t testing.TB, check func() error) {
	t.Helper()
	if err := check(); err != nil {
		t.Logf("known bug: %v", err)
		return
	}
	t.Error("this known bug no longer shows: make this an ordinary test, and take it out of the README's known issues or the limits in docs/promises.md")
}

// ShowsIf is Shows for a check that has been made already.
func ShowsIf(t testing.TB, bug bool, what string) {
	t.Helper()
	Shows(t, func() error {
		if bug {
			return errors.New(what)
		}
		return nil
	})
}
