package process

import (
	"strings"
	"testing"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/logbook/printed"
)

func TestInstancesThatRunTogetherKeepTheirLogsApart(t *testing.T) {
	r := newRig(t)
	start := func(name string) {
		r.Start(script(name, "trap 'echo "+name+" ends; exit 1' TERM; echo "+name+"; while :; do sleep .05; done"))
		r.loop.Await(func() bool { return strings.HasPrefix(r.output(), name+"\n") })
	}
	expectAll := func(want string) {
		t.Helper()
		var got *string
		r.Output("web", false, nil, 0, func(output printed.Output) {
			got = new("")
			for _, log := range output.Logs {
				*got += string(log.Text)
			}
		})
		if r.loop.Await(func() bool { return got != nil }); *got != want {
			t.Errorf("all the output is %q, not %q", *got, want)
		}
	}
	start("old")
	start("broken")
	r.Prefer(ownID("old"))
	r.Stop("broken")
	r.awaitExit("broken")
	if got := r.output(); got != "old\n" {
		t.Errorf("after the revert the log is %q", got)
	}
	start("new")
	expectAll("old\nnew\n")

	var lastWords *string
	events := r.events
	r.events = func(event agent.Event) {
		if events(event); event.Exited {
			r.Tail("web", false, 1000, func(tail []byte, _ int64) { lastWords = new(string(tail)) })
		}
	}
	r.Stop("old")
	if r.loop.Await(func() bool { return lastWords != nil }); !strings.HasSuffix(*lastWords, "old ends\n") || r.output() != "new\n" {
		t.Errorf("the last words are %q, and the log is %q", *lastWords, r.output())
	}
	r.Stop("new")
	r.awaitExit("new")
}
