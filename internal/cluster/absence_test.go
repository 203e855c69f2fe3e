package cluster

import (
	"fmt"
	"testing"
	"time"
)

func TestAControllerIsReportedDownOnlyIfItDoesMoreThanRestart(t *testing.T) {
	t.Parallel()
	for _, number := range []int{0, 3} {
		s := newSiteWith(t, 1, 3, 1)
		s.install(intent(1, "a"))
		if number == s.leader().place {
			number++
		}
		s.controllers[number].Kill()
		s.Run(time.Second)
		s.leader().reporter.changed(true) // as when the upgrade has news
		s.Run(2 * time.Second)
		equal(t, "what is amiss during a restart", fmt.Sprint(s.report.ControllersDown.Members(), s.report.Problems), "[] []")
		s.Run(10 * time.Second)
		equal(t, "the controllers that an urgent report then has down", fmt.Sprint(s.prompt.ControllersDown.Members()), fmt.Sprint([]int{number}))
	}
}
