package cli

import (
	"strings"
	"testing"

	"lodestar/internal/cluster/crew"
)

func TestSiteStatusListsAnAppThatHasNotBegunOnce(t *testing.T) {
	var out strings.Builder
	printSite(&out, "mars", crew.Status{Leading: true, Apps: []crew.App{
		{Name: "api", State: "waiting", Waiting: []crew.Waiting{{Generation: 1, Reason: "needs"}}},
		{Name: "web", Generation: 1, State: "running", Waiting: []crew.Waiting{{Generation: 2, Reason: "needs"}}},
	}}, false)
	if text := out.String(); strings.Count(text, "api") != 1 || strings.Count(text, "web") != 2 {
		t.Errorf("the status is:\n%s", text)
	}
}
