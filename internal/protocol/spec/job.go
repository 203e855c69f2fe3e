package spec

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/robfig/cron/v3"

	"lodestar/internal/platform/yamlfile"
)

const (
	jobKind = "Job"
	// defaultJobTimeout is short, since later generations wait for a run to end.
	defaultJobTimeout = Duration(time.Hour)
)

// OnSilence says what becomes of a scheduled run whose machine goes silent.
type OnSilence string

// GiveUp takes it for ended once its timeout has passed. Wait starts nothing more until the machine is back, or retired.
const (
	GiveUp OnSilence = "giveUp"
	Wait   OnSilence = "wait"
)

// Schedule is cron's five fields, in UTC.
type Schedule string

var (
	cronParser = cron.NewParser(cron.Minute | cron.Hour | cron.Dom | cron.Month | cron.Dow | cron.Descriptor)
	// Cron takes both 0 and 7 for Sunday, and the library only 0.
	untilSunday, sunday = regexp.MustCompile(`-7(,|$)`), regexp.MustCompile(`(^|,)7(,|$)`)
)

func (s Schedule) parse(bothDays bool) (cron.Schedule, error) {
	fields := strings.Fields(string(s))
	if len(fields) == 5 {
		fields[4] = sunday.ReplaceAllString(untilSunday.ReplaceAllString(fields[4], "-6,0$1"), "${1}0$2")
	} else if len(fields) != 1 || !strings.HasPrefix(fields[0], "@") {
		return nil, fmt.Errorf("expected five fields in UTC (minute, hour, day, month, weekday), such as \"30 2 * * *\", not %q", s)
	}
	if strings.Contains(string(s), "=") {
		return nil, errors.New("a schedule is in UTC, and takes no time zone")
	}
	parsed, err := cronParser.Parse(strings.Join(fields, " "))
	if days, ok := parsed.(*cron.SpecSchedule); ok && bothDays {
		const star = 1 << 63 // the library's mark of a field that is *, which it leaves off */2
		days.Dom |= star
	}
	return parsed, err
}

// stepsOverDays reports whether both the day and the weekday are limited, and one of them as in */2.
// Cron then needs both to match, where otherwise either will do.
func (s Schedule) stepsOverDays() bool {
	fields := strings.Fields(string(s))
	if len(fields) != 5 {
		return false
	}
	day, weekday := fields[2], fields[4]
	stepped := strings.HasPrefix(day, "*/") || strings.HasPrefix(weekday, "*/")
	return stepped && day != "*" && weekday != "*"
}

// NextRun is the first time after another at which the job is due. It is zero if none comes within years.
func (a App) NextRun(after time.Time) time.Time {
	parsed, err := a.Schedule.parse(a.Derived.BothDays)
	if err != nil {
		return time.Time{}
	}
	return parsed.Next(after.UTC())
}

// AsRun is a job in the form that one run of it takes. That is a hook's, which
// starts at most once, on one machine, and is seen to its end.
func (a App) AsRun() App {
	a.Hooks = Hooks{BeforeRollout: a.Command, OnUnknown: Fail, Timeout: cmp.Or(a.Timeout, defaultJobTimeout)}
	return a
}

func (a App) checkJob() error {
	refuse := func(field string) error {
		return yamlfile.Field("spec."+field, "a job runs to its end on one machine, and has none")
	}
	switch {
	case !a.Job && a.Schedule != "":
		return yamlfile.Field("spec.schedule", "only a job has one; set kind: Job")
	case !a.Job && a.Timeout != 0:
		return yamlfile.Field("spec.timeout", "only a job has one; set kind: Job")
	case a.Schedule == "" && a.OnSilence != "":
		return yamlfile.Field("spec.onSilence", "only a job with a schedule has it; any other hook or job always waits")
	case !a.Job:
		return nil
	case a.Runtime != Process && a.Runtime != Container:
		return yamlfile.Field("spec.runtime", "a job is a process or a container; for Kubernetes, put a Job or CronJob among an app's manifests")
	case len(a.Command) == 0:
		return yamlfile.Field("spec.command", "a job needs a command")
	case a.Replicas != 1 || slices.ContainsFunc(a.Overrides, func(o Override) bool { return o.Replicas != 0 }):
		return refuse("replicas")
	case a.Health.checks() > 0:
		return refuse("health")
	case len(a.Hooks.BeforeRollout) > 0 || a.Hooks.OnUnknown == Continue:
		return refuse("hooks")
	case a.Port != 0:
		return refuse("port")
	case a.Timeout < 0 || a.Timeout > maxDuration:
		return yamlfile.Field("spec.timeout", "it must be above 0 and at most %v", maxDuration)
	case a.Schedule == "":
		return nil
	}
	a.Derived = a.Derive()
	if _, err := a.Schedule.parse(a.Derived.BothDays); err != nil {
		return yamlfile.Field("spec.schedule", "%v", err)
	}
	// The library looks five years ahead, which from here reach a leap day.
	if a.NextRun(time.Unix(0, 0)).IsZero() {
		return yamlfile.Field("spec.schedule", "no date matches %q", a.Schedule)
	}
	return oneOf("spec.onSilence", cmp.Or(a.OnSilence, Wait), GiveUp, Wait)
}
