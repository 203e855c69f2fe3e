package main

import (
	"strings"
	"testing"
)

func TestErrorLinesComeUnaskedAndLogsAreSearched(t *testing.T) {
	t.Parallel()
	s := newStation(t).with("PASSWORD=open-sesame-42")
	s.startMoon()
	const prints = `printf "error $PASSWORD %s refused\n" 1 2 3; seq 9000; exec sleep 600`
	const secret = "  secrets: {PASSWORD: {env: PASSWORD}}\n"
	s.run("deploy --cluster moon -f "+script(t, prints, secret+"  logs: {keep: '(error'}\n"), 2, "spec.logs.keep", "regular expression")
	s.run("deploy --cluster moon -f "+script(t, prints, secret+"  logs: {keep: '^error'}\n"), 0)
	s.shows("events hello --since 30d", "hello on machine/0: printed: error *** 3 refused, 3 times")

	s.run("logs hello --cluster moon --wait --match refused --since 30d", 0, "error *** 1 refused", "error *** 3 refused")
	for _, flags := range []string{"--match sesame", "--match refused --until 30d"} {
		if shown := s.run("logs hello --cluster moon --wait "+flags, 0, "Log from machine 0"); strings.Contains(shown, "refused") {
			t.Errorf("%s finds\n%s", flags, shown)
		}
	}
	s.run("logs hello --cluster moon --match (", 2, "regular expression")
	s.run("logs hello --cluster moon --match [a-z]{999}[0-9]{999}", 2, "repeats too much")
	s.run("logs hello --cluster moon --since 1h --until 2h", 2, "must begin")
}
