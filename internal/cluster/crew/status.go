package crew

import (
	"cmp"
	"strings"
	"time"

	"lodestar/internal/cluster"
)

// Status is a cluster as it is now.
type Status struct {
	Time time.Time `json:"time"`
	// Leading is false if the controllers have no leader. The generations may
	// then be out of date.
	Leading bool   `json:"leading"`
	Hold    string `json:"hold,omitempty"`
	// Freezes has the start and the end of each that is not over.
	Freezes         [][2]time.Time `json:"freezes,omitempty"`
	Machines        int            `json:"machines"`
	Down            []int          `json:"down,omitempty"`
	Drained         []int          `json:"drained,omitempty"`
	Retired         []int          `json:"retired,omitempty"`
	ControllersDown []int          `json:"controllersDown,omitempty"`
	// Keepers names the nodes that hold what the cluster has done.
	Keepers   Keepers            `json:"keepers"`
	Problems  []string           `json:"problems,omitempty"`
	Apps      []App              `json:"apps"`
	Instances []cluster.Instance `json:"instances"`
}

// Keepers are by number.
type Keepers struct {
	Controllers []int `json:"controllers,omitempty"`
	Machines    []int `json:"machines,omitempty"`
}

// App is one app's newest generation that has begun.
type App struct {
	Name       string    `json:"name"`
	Generation uint64    `json:"generation"`
	State      string    `json:"state"`
	Release    string    `json:"release,omitempty"`
	Healthy    int       `json:"healthy"`
	Replicas   int       `json:"replicas"`
	Note       string    `json:"note,omitempty"`
	Hold       string    `json:"hold,omitempty"`
	Waiting    []Waiting `json:"waiting,omitempty"`
}

// Waiting is a generation that has arrived and not begun.
type Waiting struct {
	Generation uint64 `json:"generation"`
	Reason     string `json:"reason"`
}

func statusOf(controller *cluster.Controller) (Status, error) {
	report, instances, leading, err := controller.Status()
	status := Status{
		Time: time.Unix(report.Time, 0).UTC(), Leading: leading, Hold: report.Hold, Machines: report.Machines,
		Down: report.Down.Members(), Drained: report.Drained.Members(), Retired: report.Retired.Members(), ControllersDown: report.ControllersDown.Members(),
		Keepers: Keepers{Controllers: report.Keepers.Controllers.Members(), Machines: report.Keepers.Machines.Members()}, Problems: report.Problems,
		Apps: []App{}, Instances: append([]cluster.Instance{}, instances...),
	}
	for _, freeze := range report.Calendar.Freezes {
		status.Freezes = append(status.Freezes, [2]time.Time{time.Unix(freeze.From, 0).UTC(), time.Unix(freeze.Until, 0).UTC()})
	}
	for _, doubt := range report.Doubts {
		status.Problems = append(status.Problems, doubt.App+": "+doubt.String()+" (data-in-doubt)")
	}
	for _, loss := range report.Losses {
		status.Problems = append(status.Problems, strings.TrimPrefix(loss.App+": "+loss.Text, ": "))
	}
	for _, reported := range report.Apps {
		app := App{
			Name: reported.App, Generation: reported.Generation, State: reported.State.String(),
			Healthy: reported.Healthy, Replicas: reported.Replicas, Note: cmp.Or(reported.Note, reported.Probation.String()), Hold: reported.Hold,
		}
		if reported.Generation == 0 {
			app.State = "waiting"
		}
		if reported.Release != 0 {
			app.Release = reported.Release.String()
		}
		for _, waiting := range reported.Waiting {
			app.Waiting = append(app.Waiting, Waiting{Generation: waiting.Generation, Reason: waiting.Reason.String()})
		}
		status.Apps = append(status.Apps, app)
	}
	return status, err
}
