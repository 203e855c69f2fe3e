package status

import (
	"fmt"
	"strings"
	"time"

	"lodestar/internal/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/message"
)

func waitingReason(waiting message.Waiting) string {
	if waiting.Reason == message.ForRelease && waiting.Percent > 0 {
		return fmt.Sprintf("%d%% of its release has arrived", waiting.Percent)
	}
	return waiting.Reason.String()
}

// pending says what a step that has not begun waits for, as far as is known.
func (v View) pending(pair *ledger.Pair, step ledger.Step) (reason string, halted bool) {
	switch {
	case step.Paused:
		return "paused", true
	case step.Queued:
		generation, _ := v.Ledger.Generation(pair.App, step.Generation)
		return waveReason(generation, v.Ledger.Progress(pair.App, generation))
	case step.NotBefore > v.now.Unix():
		return "staged until " + api.Unix(step.NotBefore).Format(time.RFC3339), false
	}
	for _, waiting := range pair.Reported().Waiting {
		// What holds up a required generation holds up all that follow it.
		if waiting.Reason == message.ForDecision && step.After != 0 && waiting.Generation <= step.After {
			return waitingReason(waiting), true
		}
		if waiting.Generation == step.Generation && waiting.Revision >= step.Revision {
			return waitingReason(waiting), waiting.Reason == message.ForDecision || waiting.Reason == message.ForCrew
		}
	}
	if step.Generation <= pair.Carried {
		return "on carried media", false
	}
	switch arrives, planned := v.intentArrival(pair, step); {
	case !planned:
		return "no contact is planned", false
	case arrives.After(v.now):
		return "on its way", false
	}
	return "no report of it yet", false
}

func waveReason(generation ledger.Generation, progress ledger.Progress) (reason string, halted bool) {
	switch waves := generation.Waves; {
	case len(progress.Failed) > 0:
		return "halted: it failed on " + strings.Join(progress.Failed, ", "), true
	case len(progress.Skipped) > waves.Tolerate || !progress.Proven && len(progress.Skipped) > 0 && len(progress.Skipped) == len(progress.Silent):
		return "halted: a newer generation superseded it on " + strings.Join(progress.Skipped, ", "), true
	case waves.Manual && progress.Proven && len(progress.Silent) <= waves.Tolerate:
		return fmt.Sprintf("wave %d waits for an operator to promote it", waves.Open+1), true
	}
	return "an earlier wave has not reported success on " + strings.Join(progress.Silent, ", "), false
}
