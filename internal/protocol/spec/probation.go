package spec

import (
	"fmt"
	"time"

	"lodestar/internal/platform/yamlfile"
	"lodestar/internal/protocol/rule"
)

const mostRules = 8

func (a App) checkProbation() error {
	const path = "spec.rollout.probation"
	switch r := a.Rollout; {
	case r.Probation == 0 && len(r.FailIf) > 0:
		return yamlfile.Field("spec.rollout.failIf", "rules are applied during probation; set rollout.probation too")
	case r.Probation == 0:
		return nil
	case a.Job:
		return yamlfile.Field(path, "a job is judged by its runs, and has none")
	case a.Runtime == Kubernetes:
		return yamlfile.Field(path, "a kubernetes app has none, since Lodestar sees neither its pods' exits nor their metrics; lengthen rollout.minHealthy")
	case a.Runtime == Self:
		return yamlfile.Field(path, "an upgrade of Lodestar has its own trial; lengthen rollout.minHealthy")
	case len(r.FailIf) > mostRules:
		return yamlfile.Field("spec.rollout.failIf", "there are %d rules, and the limit is %d", len(r.FailIf), mostRules)
	}
	if err := checkDuration(path, a.Rollout.Probation, Duration(time.Second)); err != nil {
		return err
	}
	for i, text := range a.Rollout.FailIf {
		if err := a.checkRule(text); err != nil {
			return yamlfile.Field(fmt.Sprintf("spec.rollout.failIf[%d]", i), "%v", err)
		}
	}
	return nil
}

func (a App) checkRule(text string) error {
	parsed, err := rule.Parse(text)
	if err != nil {
		return err
	}
	if window := Duration(parsed.Window()); window > a.Rollout.Probation {
		return fmt.Errorf("it looks back %v, which is longer than the probation", window)
	}
	for _, term := range parsed.Terms {
		if !a.Metrics.Keeps(term.Metric) {
			return fmt.Errorf("%s is not sampled; list it under metrics.keep, with the path under metrics.http", term.Metric)
		}
	}
	return nil
}
