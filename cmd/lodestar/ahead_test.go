package main

import (
	"testing"

	"lodestar/api"
)

func TestStatusAndTheConsoleShowWhatIsSentAheadAndItThenRuns(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.startCluster("moon")
	s.startCluster("mars")
	s.run("deploy --cluster moon,mars -f "+writeApp(t, 1), 0)
	s.run("wait hello", 0)
	next := writeApp(t, 2)
	s.run("deploy --cluster mars -f "+next, 0)
	eventually(t, "the patch is on moon", func() bool {
		ahead, _ := s.client().Ahead(t.Context(), api.Query{App: "hello"})
		return len(ahead) == 1 && ahead[0].Cluster == "moon" && ahead[0].Arrived == ahead[0].Bytes
	})
	s.run("status hello", 0, "Sent ahead")
	s.run("status hello --cluster moon -o json", 0, `"ahead"`)
	b := s.console()
	b.visit("app?name=hello")
	b.sees("Sent ahead")
	s.run("deploy --cluster moon -f "+next, 0)
	s.run("wait hello", 0)
}
