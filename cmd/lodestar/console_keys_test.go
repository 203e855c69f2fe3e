package main

import (
	"path/filepath"
	"testing"
)

func TestConsoleShowsASitesKeys(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.startMoon()
	s.run("ticket moon --name in-the-safe --out "+t.TempDir()+" --key "+filepath.Join(s.dir, "authority.key"), 0)
	b := s.console()
	b.visit("cluster?name=moon")
	b.sees("in-the-safe", "controller/0", "signs with")
}
