package main

import "testing"

func TestTheCrewHoldsAndRevertsOnTheSpot(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.startMoon()
	asController := " --config " + s.config("cluster/moon/controller/1")
	asMachine := " --config " + s.config("cluster/moon/machine/0")
	s.run("deploy --cluster moon -f "+script(t, "exec sleep 600", ""), 0)
	s.run("wait hello", 0, "running")
	s.shows("site status hello"+asMachine, "1 of 1 machines up", "healthy")
	s.run("site revert hello"+asController, 3, "no earlier release")
	s.run("site hold"+asMachine, 3, "a controller's configuration")
	s.run("site drain one"+asController, 2, "by its number")

	s.run("site hold hello -m docking\x1b[2J"+asController, 0, `on hold: docking\x1b[2J`)
	s.run("deploy --cluster moon -f "+script(t, "exec sleep 601", ""), 0)
	s.shows("site status"+asMachine, "the crew has put it on hold")
	s.shows("status hello", "docking")
	s.run("site release hello"+asController, 0)
	s.run("wait hello", 0, "running")

	s.run("site revert hello -m slow"+asController, 0, "reverted by the crew: slow")
	s.shows("history hello", "failed on moon")
	s.run("wait hello", 4)
	s.run("explain hello --cluster moon", 0, "reverted by the crew: slow")
}
