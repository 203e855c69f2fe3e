package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/platform/exit"
)

// submitOptions are the flags of every command that makes a generation.
type submitOptions struct {
	submission   api.Submission
	ifGeneration uint64
	at           string
	waves        []string
	manual       bool
	tolerate     int
	dryRun       bool
	hotfix       hotfixFlags
}

func (o *submitOptions) bind(command *cobra.Command, action api.Action) {
	o.submission.Action = action
	bindTargets(command, &o.submission.Targets)
	flags := command.Flags()
	o.submission.Priority = new(o.submission.EffectivePriority())
	priorityFlag(command, o.submission.Priority)
	flags.Uint64Var(&o.ifGeneration, "if-generation", 0, "refuse unless this is the app's newest generation (0: it has none)")
	flags.StringVar(&o.submission.RequestID, "request-id", "", "repeating the command with this id returns the first answer")
	flags.StringVarP(&o.submission.Message, "message", "m", "", "a note for the history")
	// Lets a fix pass a required generation that is stuck. Off because later releases may need what that one does;
	// use it when this one does not. Its gain was not measured; see journal/intents.md.
	flags.BoolVar(&o.submission.Abandon, "abandon", false, "waive required generations that have not begun and what an earlier change still needs, and give up a hook or a removal that is stuck in Kubernetes")
	// Shows the bytes and arrival times before any window is spent. Off because the command is there to save; use
	// it before a large release. Its gain was not measured; see journal/forecasts.md.
	flags.BoolVar(&o.dryRun, "dry-run", false, "show the forecast and save nothing")
	breakFreezeFlag(command, &o.submission.BreakFreeze)
	if action == api.Cancel {
		return
	}
	flags.StringVar(&o.at, "at", "", "send now, but begin at this RFC 3339 time")
	flags.StringArrayVar(&o.waves, "wave", nil, "targets that go first, as a,b or key=value; repeat for more waves")
	// Lets a person judge each wave. Off because each then waits for a round trip, which took 12 hours where a
	// wave that opened by itself took 10 minutes; use it where health checks cannot tell a bad release. Its gain
	// was not measured; see journal/waves.md.
	flags.BoolVar(&o.manual, "manual", false, "open each later wave only by 'lodestar rollout promote'")
	flags.IntVar(&o.tolerate, "tolerate", 0, "clusters of earlier waves that may still be silent when the next opens")
}

// finish returns the submission that the flags describe.
func (o *submitOptions) finish(command *cobra.Command, app string) (api.Submission, error) {
	submission := o.submission
	submission.App = app
	if command.Flags().Changed("if-generation") {
		submission.IfGeneration = &o.ifGeneration
	}
	var err error
	if submission.NotBefore, err = parseTime("--at", o.at); err != nil {
		return submission, err
	}
	if submission.Hotfix, err = o.hotfix.hotfix(submission.Action == api.Deploy); err != nil {
		return submission, err
	}
	if len(o.waves) == 0 {
		if o.manual || o.tolerate != 0 {
			return submission, exit.BadInput.Errorf("--manual and --tolerate need a --wave")
		}
		return submission, nil
	}
	if submission.Waves, err = parseWaves(o.waves); err != nil {
		return submission, err
	}
	submission.Waves.Manual, submission.Waves.Tolerate = o.manual, o.tolerate
	return submission, nil
}

// parseWaves reads the values of --wave. It gives nil for none.
func parseWaves(values []string) (waves *api.Waves, _ error) {
	for _, value := range values {
		targets, err := parseWave(value)
		if err != nil {
			return nil, exit.BadInput.Errorf("--wave %q: %v", value, err)
		}
		waves = cmp.Or(waves, &api.Waves{})
		waves.First = append(waves.First, targets)
	}
	return waves, nil
}

// run submits what needs no upload.
func (o *submitOptions) run(cmd *cobra.Command, term *terminal, client *api.Client, app string) error {
	submission, err := o.finish(cmd, app)
	if err == nil {
		err = submission.Validate()
	}
	if err != nil {
		return err
	}
	return o.report(cmd, term, client, submission, func(submission api.Submission) (api.Saved, error) {
		return sendPlain(cmd.Context(), client, submission, o.dryRun)
	})
}

// sendPlain saves or tries a submission that needs no upload.
func sendPlain(ctx context.Context, client *api.Client, submission api.Submission, dryRun bool) (api.Saved, error) {
	if dryRun {
		return client.Try(ctx, api.Trial{Submission: submission, Stored: submission.Reuses() || !submission.Release.IsZero()})
	}
	return client.Submit(ctx, submission)
}

// unsure says, of an error that may have come after the save, how to ask again without saving twice.
func (o *submitOptions) unsure(cmd *cobra.Command, err error, requestID string) error {
	if !o.dryRun && (api.KindOf(err) == api.Unavailable || errors.Is(err, cmd.Context().Err())) {
		return fmt.Errorf("%w; it may or may not be saved: repeat the command with --request-id %s", err, plain(requestID))
	}
	return err
}

// report sends a submission and prints the answer.
func (o *submitOptions) report(cmd *cobra.Command, term *terminal, client *api.Client, submission api.Submission, send func(api.Submission) (api.Saved, error)) error {
	submission.RequestID = cmp.Or(submission.RequestID, rand.Text())
	submission.Brief = !o.dryRun
	saved, err := send(submission)
	if err != nil {
		return o.unsure(cmd, err, submission.RequestID)
	}
	if saved.Brief {
		fmt.Fprintf(term.err, "Generation %d is saved and on its way. Forecasting for %d clusters...\n", saved.Generation, len(saved.Clusters))
		if saved, err = client.Forecast(cmd.Context(), saved); err != nil {
			fmt.Fprintf(term.err, "There is no forecast: %v\n", err)
		}
	}
	return term.print(saved, func(w io.Writer) {
		heading := "Saved generation %d of %s.\n"
		if o.dryRun {
			heading = "Nothing was saved. This would be generation %d of %s.\n"
		}
		fmt.Fprintf(w, heading, saved.Generation, saved.App)
		if saved.Brief {
			return
		}
		printSaved(term, w, saved)
		offerHotfix(term, w, retyped(cmd), saved.Clusters)
		if !o.dryRun {
			offerContacts(cmd.Context(), w, client, applied{App: saved.App, Clusters: saved.Clusters})
		}
		printRemovals(w, saved.Clusters, submission)
	})
}
