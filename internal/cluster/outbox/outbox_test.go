package outbox

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/internal/content/crate"
	"lodestar/internal/content/digest"
	"lodestar/internal/lab/simdepot"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

func TestAFileThatLayOnAnAbsentMachineIsNotTheNewest(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, 2)
	s.kill(lan.Machine(0))
	s.put(0, "monday")
	s.put(1, "friday")
	s.start(lan.Machine(0))
	if len(s.machines[0].files) > 0 {
		t.Fatal("the late file was not taken")
	}
	s.restores("friday")
	s.put(0, "saturday")
	s.restores("saturday")
}

func TestNoClockPutsAMachinesCratesOutOfOrder(t *testing.T) {
	t.Parallel()
	const now = 1_000_000
	for name, c := range map[string]struct {
		granted, after, order, span int64
		ages                        []time.Duration
	}{
		"files that have waited":           {now, 0, now - 1000, 4000, []time.Duration{5 * time.Second, time.Second}},
		"a machine's clock that has leapt": {now, now - 10, now - 9, 0, []time.Duration{time.Hour}},
		"one that has gone back":           {now, 0, now, 0, []time.Duration{-time.Hour}},
		"a cluster's that has gone back":   {5 * now, 0, 5 * now, 0, []time.Duration{time.Second}},
	} {
		packing := Packing{Label: message.Crate{Taken: now / 1000, Order: c.granted}, After: c.after}
		var orders []int64
		for _, age := range c.ages {
			orders = append(orders, packing.OrderOf(age))
		}
		label := packing.LabelOf(orders, false)
		if label.Order != c.order || label.Span != c.span {
			t.Errorf("%s: the label is %+v", name, label)
		}
	}
}

func TestARestoreWaitsForAControllerOnlyIfThatMayHaveTheOnlyCopy(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, 1)
	s.kill(lan.Replica(1))
	s.restores("nothing")
	s.put(0, "monday")
	s.kill(lan.Replica(2))
	s.start(lan.Replica(1))
	s.restores("monday")

	s.start(lan.Replica(2))
	s.kill(lan.Replica(1))
	s.put(0, "tuesday")
	s.kill(lan.Replica(2))
	s.wipe(lan.Replica(0))
	s.start(lan.Replica(1))
	s.restores("waits")
	s.start(lan.Replica(2))
	s.restores("tuesday")
	s.kill(lan.Replica(2))
	s.restores("tuesday")
	s.epoch++ // as after a disk has gone back
	s.restores("waits")
}

func TestALoneControllerWithANewDiskWaitsForTheSecondComputer(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.own = 0
	s.put(0, "monday")
	s.kill(lan.Machine(1))
	s.restores("monday")
	s.wipe(lan.Replica(0))
	s.stores[lan.Replica(0)].Pack(message.Crate{Box: message.Box{App: "other", Name: "notes"}}, []crate.File{simdepot.SizedFile("note", 0, 1)}, func(digest.Sum, error) {})
	s.docks[0].stock.open()
	s.Run(time.Minute)
	s.restores("waits")
	s.start(lan.Machine(1))
	s.restores("monday")
}

func TestAControllerThatHasTakenOverWaitsForItsOwnMachinesCopies(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	s.put(0, "monday")
	s.own = 0
	s.kill(lan.Machine(0))
	s.wipe(lan.Replica(0))
	s.restores("waits")
	s.start(lan.Machine(0))
	s.restores("monday")
}

func TestCratesThatAreHomeDoNotPileUpWhileTheSecondComputerIsOff(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.own = 0
	s.put(0, "first")
	s.kill(lan.Machine(1))
	for n := range 10 {
		s.put(0, fmt.Sprint("scan", n))
		s.bringHome()
	}
	if kept := len(s.docks[0].stock.crates); kept > 2 {
		t.Errorf("the controller keeps %d crates", kept)
	}
	s.restores("scan9")
}

func TestTheSoundFilesOfADamagedCrateStillWaitAndTheOtherIsNamed(t *testing.T) {
	t.Parallel()
	for controllers, lost := range map[int]int{1: 1, 3: 0} {
		s := newSite(t, controllers, 1)
		s.own = 0
		s.put(0, "a", "b", "c")
		s.stores[lan.Replica(0)].Corrupt()
		s.Run(7 * time.Hour)
		waiting := s.docks[0].waiting(dumps)
		if len(waiting) != 1 || !slices.Equal(s.namesIn(waiting[0].Release), []string{"c", "b", "a"}[:3-lost]) || len(s.losses) != lost {
			t.Fatalf("with %d controllers, %d crates wait, and the losses are %v", controllers, len(waiting), s.losses)
		}
		if lost > 0 && !strings.Contains(s.losses[0].Text, `db/dumps at `) {
			t.Errorf("the loss is %+v", s.losses[0])
		}
	}
}

func TestAFileThatCannotLeaveItsFolderIsAProblemUntilItHas(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, 1)
	m := s.machines[0]
	is := func(want string) {
		t.Helper()
		if got := s.problem(); !strings.Contains(got, want) || want == "" && got != "" {
			t.Fatalf("the problem is %q, and not %q", got, want)
		}
	}
	m.open = OpenFiles{1: "readings"}
	s.put(0, "other")
	is("")
	s.Run(time.Hour)
	s.put(0, "another")
	is(`"readings" has been open for writing`)
	m.open = nil
	s.Run(time.Minute)
	is("")

	m.stuck = errors.New("read-only file system")
	s.put(0, "scan")
	is("read-only file system")
	m.stuck = nil
	s.Run(time.Minute)
	is("")
}

func TestFilesStillGoAfterTheirMachineHasLostItsState(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, 1)
	s.kill(lan.Machine(0))
	s.put(0, "scan")
	s.wipe(lan.Machine(0))
	s.restores("scan")
}

func TestASecondComputerThatRestartsCopiesWhatItMissed(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.own = 0
	s.put(0, "monday")
	s.kill(lan.Machine(1))
	s.put(0, "tuesday")
	s.start(lan.Machine(1))
	if left := s.machines[0].files; len(left) > 0 {
		t.Errorf("the folder still has %v", left)
	}
}

func TestASecondComputerOwesNoCopyOfACrateThatHasGone(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		s := newSite(t, 1, 2)
		s.own = 0
		s.hosts[lan.Machine(1)].Disk().SetFull(true)
		for _, name := range []string{"monday", "tuesday", "friday"} {
			s.put(0, name)
			if s.bringHome(); restarts {
				s.hosts[lan.Replica(0)].Kill()
				s.start(lan.Replica(0))
			}
		}
		s.hosts[lan.Machine(1)].Disk().SetFull(false)
		if s.Run(time.Hour); s.machines[1].Backlog() != "" {
			t.Errorf("with restarts %v: %s", restarts, s.machines[1].Backlog())
		}
	}
}

func TestAnExportSaysWhatItLeavesOut(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, 1)
	leavesOut := func(want string) {
		t.Helper()
		s.docks[0].LeftOut()
		s.Run(time.Second)
		if got := s.docks[0].LeftOut(); !strings.Contains(got, want) || want == "" && got != "" {
			t.Fatalf("it leaves out %q, and not %q", got, want)
		}
	}
	s.put(0, "monday")
	s.kill(lan.Replica(1))
	s.put(0, "tuesday")
	leavesOut("")
	s.kill(lan.Replica(2))
	s.wipe(lan.Replica(0))
	s.start(lan.Replica(1))
	leavesOut("out of reach")
	s.start(lan.Replica(2))
	leavesOut("")
	s.docks[0].note(lan.Replica(1), news{Has: []message.Crate{{Release: digest.Of([]byte("cannot be copied")), Box: dumps, Files: 7}}})
	s.Run(time.Minute)
	leavesOut("7 files")
	var many news
	for order := range int64(message.MostBilled) {
		many.Has = append(many.Has, message.Crate{Release: digest.Of(fmt.Append(nil, order)), Box: dumps, Order: order})
	}
	if s.docks[0].note(lan.Replica(0), many); !strings.HasPrefix(s.docks[0].LeftOut(), "2 crates") {
		t.Errorf("it leaves out %q", s.docks[0].LeftOut())
	}
}
