package spec

import (
	"strings"
	"testing"
	"time"
)

func TestSchedulesAreReadAsCronReadsThem(t *testing.T) {
	wednesday := time.Date(2030, 1, 2, 12, 0, 0, 0, time.FixedZone("", -3600))
	for schedule, want := range map[Schedule]string{
		"30 2 * * *": "01-03 02:30", " */15\t* * * * ": "01-02 13:15", "0 0 * * 7": "01-06 00:00", "0 0 * * 6-7": "01-05 00:00", "0 0 * * 1,7": "01-06 00:00",
		"0 9 * * MON-fri": "01-03 09:00", "0 0 20 * 5": "01-04 00:00", "@daily": "01-03 00:00", "0 0 29 2 *": "02-29 00:00",
		"0 0 */2 * 1": "01-07 00:00", "0 0 */2 * 5": "01-11 00:00", "0 0 4 * */2": "04-04 00:00", "0 0 1-31/2 * 1": "01-03 00:00", "0 0 */2 * *": "01-03 00:00",
	} {
		app := App{Schedule: schedule}
		app.Derived = app.Derive()
		if got := app.NextRun(wednesday).Format("01-02 15:04"); got != want {
			t.Errorf("%q is next due at %s, not %s", schedule, got, want)
		}
	}
}

func TestAJobsFileIsCheckedAndWrittenBack(t *testing.T) {
	parse := func(kind, fields string) (AppFile, error) {
		return ParseApp("job.yaml", []byte("kind: "+kind+"\nmetadata: {name: a}\nspec: {command: [x], "+fields+"}"))
	}
	file, err := parse("Job", "schedule: '0 2 * * *', timeout: 5m")
	if again, againErr := ParseApp("", []byte(file.Text())); err != nil || againErr != nil || !again.Spec.Job || again.Spec.Schedule != "0 2 * * *" {
		t.Fatalf("%v, %v:\n%s", err, againErr, file.Text())
	}
	for fields, want := range map[string]string{
		"schedule: '* * * * * *'": "five fields", "schedule: '@every 1s'": "five fields", "schedule: '61 * * * *'": "above maximum", "schedule: '0 0 30 2 *'": "no date",
		"schedule: 'TZ=UTC * * * *'": "time zone", "replicas: 2": "spec.replicas", "health: {tcp: true}": "spec.health", "runtime: kubernetes": "CronJob",
	} {
		if _, err := parse("Job", fields); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v", fields, err)
		}
	}
	if _, err := parse("App", "schedule: '@daily'"); err == nil || !strings.Contains(err.Error(), "kind: Job") {
		t.Errorf("an app with a schedule gave %v", err)
	}
}
