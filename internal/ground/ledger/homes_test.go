package ledger_test

import (
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// offeredFloor is the app's, in the answer to a new epoch request.
func offeredFloor(d *lt.Fixture, nonce uint64) message.Floor {
	d.Do(epochRequest(d, nonce, 1))
	site := d.Site("a")
	return d.Epoch(site, site.Offers[len(site.Offers)-1]).Floors[0]
}

func TestAnEpochNamesARetiredMachineUntilAReportHasToldOfIt(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	id := d.Do(ledger.Command{Caller: &lt.Admin, Ask: &api.OneOff{Action: "retire", Targets: lt.On("a"), Machine: new(0)}}).Number
	equal(t, "vacated, with no report of any home", offeredFloor(d, 100).Vacated.Members(), []int{0})
	d.Do(ledger.Command{Answer: &ledger.Heard[message.Answer]{Cluster: "a", Body: message.Answer{ID: id}}})
	d.Hear("a", message.Report{})
	equal(t, "vacated, after the answer and an earlier report", offeredFloor(d, 101).Vacated.Members(), []int{0})
	d.Hear("a", message.Report{Answers: []uint64{id}})
	equal(t, "vacated, after a later report", offeredFloor(d, 102).Vacated.Has(0), false)
}

// floorAfterAVouch follows a report of two homes, and of one that was vacated.
func floorAfterAVouch(at level.Level) message.Floor {
	d := lt.NewAt(at)
	d.Submit(lt.Deploy(1, "a"))
	var homes, vacated message.Bitmap
	homes.Add(1)
	homes.Add(2)
	vacated.Add(0)
	d.Hear("a", message.Report{Homes: map[string]message.Bitmap{lt.App: homes}, Vacated: map[string]message.Bitmap{lt.App: vacated}})
	d.NewEpoch(d.State, 5, wire.Encode(ledger.Vouching{By: "ada"}))
	request := epochRequest(d, 100, 1)
	request.EpochRequest.Body.Report.Machines = 3
	d.Do(request)
	return offeredFloor(d, 100)
}

func TestAnEpochRepeatsTheHomesFromBeforeAVouch(t *testing.T) {
	t.Parallel()
	floor := floorAfterAVouch(level.Top)
	equal(t, "vacated", floor.Vacated.Members(), []int{0})
	equal(t, "homes", floor.Homes, 2)
}

func TestAnEpochSaysOnHowManyDisksOfItsOwnAnAppsDataWas(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	d.Hear("a", message.Report{OwnDisks: map[string]int{lt.App: 2}})
	equal(t, "the disks", offeredFloor(d, 100).Disks, 2)
}

func TestAnOverrideIsAuditedOnce(t *testing.T) {
	d := lt.New()
	first, second, third := message.Override{Time: 1}, message.Override{Time: 2}, message.Override{Time: 3}
	d.Hear("a", message.Report{Override: first})
	d.Hear("a", message.Report{Override: third, Crew: []message.CrewAction{first.Action(), second.Action()}})
	audited := 0
	for entry := range d.Audit("", 1<<60) {
		if entry.Action == "override" {
			audited++
		}
	}
	if audited != 3 {
		t.Errorf("%d overrides are audited", audited)
	}
}

func TestAnEpochSaysWhenAJobLastRanOrItsScheduleLastChanged(t *testing.T) {
	t.Parallel()
	for settled, want := range map[int64]int64{50: 77, 90: 90} {
		d := lt.New()
		d.Submit(lt.Deploy(1, "a"))
		outcomes := []message.Outcome{{Generation: 1, State: message.Running, Time: settled}}
		d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: message.Running, Outcomes: outcomes, Runs: message.Runs{Count: 3, Last: 77}}}})
		equal(t, "the time up to which it was attended", offeredFloor(d, 100).Attended, want)
	}
}

func TestAnEpochNamesARetiredMachineHoweverManyRetirementsFollow(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	for i := range 101 {
		id := d.Do(ledger.Command{Caller: &lt.Admin, Ask: &api.OneOff{Action: "retire", Targets: lt.On("a"), Machine: new(min(i, 1))}}).Number
		d.Do(ledger.Command{Answer: &ledger.Heard[message.Answer]{Cluster: "a", Body: message.Answer{ID: id}}})
	}
	equal(t, "vacated", offeredFloor(d, 100).Vacated.Members(), []int{0, 1})
}
