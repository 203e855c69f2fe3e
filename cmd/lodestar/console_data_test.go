package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestConsoleAdoptsAndDiscardsDataThatIsInDoubt(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.startMoon()
	s.run("deploy --cluster moon -f "+script(t, `cd "$LODESTAR_DATA"; echo "found [$(ls)]"; touch rows; exec sleep 600`, "  stateful: true\n"), 0)
	s.run("wait hello", 0)
	data := filepath.Join(filepath.Dir(s.config("cluster/moon/machine/0")), "data/apps/data/hello")
	b := s.console()
	b.visit("cluster?name=moon")
	lose := func() {
		s.run("restart hello --cluster moon --wait", 0) // by its end, the agent has seen the directory
		if err := os.RemoveAll(data); err != nil {
			t.Fatal(err)
		}
		s.run("restart hello --cluster moon", 0)
		b.sees("Replica 0 of hello waits, since machine 0 has lost its data")
	}
	decide := func(action, found string) {
		b.press(action)
		b.confirm(action + " the data")
		s.shows("logs hello --cluster moon --wait", found)
		b.visit("cluster?name=moon")
		b.until(`!document.body.innerText.includes('Replica 0 of hello waits')`)
	}
	lose()
	write(t, filepath.Join(data, "backup"), "")
	decide("Adopt", "found [backup]")
	lose()
	write(t, filepath.Join(data, "stray"), "")
	decide("Discard", "found []")
	if aside := must(filepath.Glob(filepath.Join(data, "../../aside/hello/*/data/stray"))); len(aside) != 1 {
		t.Errorf("what was discarded is not set aside: %v", aside)
	}
}
