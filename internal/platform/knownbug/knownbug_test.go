package knownbug

import (
	"errors"
	"testing"
)

type verdict struct {
	testing.TB
	failed bool
}

func (v *verdict) Error(...any) { v.failed = true }

func TestATestFailsOnlyOnceItsBugIsGone(t *testing.T) {
	for _, found := range []error{errors.New("wrong answer"), nil} {
		v := &verdict{TB: t}
		Shows(v, func() error { return found })
		if v.failed != (found == nil) {
			t.Errorf("a check that found %v: failed is %v", found, v.failed)
		}
	}
}
