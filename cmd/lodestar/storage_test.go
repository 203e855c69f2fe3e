package main

import "testing"

func TestStorageShowsWhatIsKeptAndWhatARetentionWouldLetGo(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.startMoon()
	s.run("storage", 0, "keeps no release")
	s.run("deploy --cluster moon -f "+script(t, "exec sleep 600", ""), 0)
	s.run("wait hello", 0)
	s.run("storage", 0, "hello", "{releases: 10, unused: 30d}")
	s.run("remove hello --cluster moon", 0)
	s.run("wait hello", 0)
	s.run("storage --releases 3 --unused 7d", 0, "Nothing was changed", "{releases: 3, unused: 7d}")
	s.shows("storage -o json", `"until": "`)
	s.run("storage --releases -1", 2)
	b := s.console()
	b.goTo("f", "Fleet")
	b.press("Show storage")
	b.sees("hello", "1 release, freeing")
}
