package ordered

import (
	"errors"
	"runtime"
	"slices"
	"testing"
)

func TestAMistakeInAJobIsAnErrorAfterTheResultsBeforeIt(t *testing.T) {
	var taken []int
	queue := New(2, func(value int) error {
		taken = append(taken, value)
		return nil
	})
	values := []int{7, 8}
	for i := range 4 {
		_ = queue.Go(func() (int, error) { return values[i], nil })
	}
	if _, mistake := errors.AsType[runtime.Error](queue.Wait()); !mistake || !slices.Equal(taken, values) {
		t.Errorf("took %v, and then: %v", taken, queue.Wait())
	}
}
