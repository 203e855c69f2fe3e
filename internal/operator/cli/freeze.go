package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/platform/exit"
)

func init() { register(newFreeze) }

func breakFreezeFlag(command *cobra.Command, value *bool) {
	// Lets a fix through a freeze. Off because someone asked for the freeze; use it when waiting would do
	// more harm. Its gain is the rest of the freeze; see journal/calendar.md.
	command.Flags().BoolVar(value, "break-freeze", false, "begin even in a freeze, or outside the app's window; this is audited")
}

func newFreeze(term *terminal) *cobra.Command {
	var freezing api.Freezing
	var from, until string
	command := &cobra.Command{Use: "freeze (--cluster a,b | -l key=value) --until TIME", Short: "Keep clusters from changing for some time", GroupID: groupFleet, Args: cobra.NoArgs}
	bindFreezing(command, &freezing)
	command.Flags().StringVar(&from, "from", "", "when the freeze begins, in RFC 3339 (default now)")
	command.Flags().StringVar(&until, "until", "", "when it ends")
	requireFlags(command, "until")
	command.AddCommand(newFreezeList(term), newFreezeLift(term))
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) (err error) {
		if freezing.From, err = parseTime("--from", from); err != nil {
			return err
		}
		if freezing.Until, err = parseTime("--until", until); err != nil {
			return err
		}
		return sendFreezing(cmd, term, client, freezing, "Saved")
	})
}

func newFreezeLift(term *terminal) *cobra.Command {
	var freezing api.Freezing
	command := &cobra.Command{Use: "lift ID", Short: "End a freeze early, on all its clusters or on some", Args: cobra.ExactArgs(1)}
	bindFreezing(command, &freezing)
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) (err error) {
		if freezing.Lift, err = strconv.ParseUint(args[0], 10, 64); err != nil || freezing.Lift == 0 {
			return exit.BadInput.Errorf("a freeze's ID is a number from 1 up, not %q", args[0])
		}
		return sendFreezing(cmd, term, client, freezing, "Lifted")
	})
}

func bindFreezing(command *cobra.Command, freezing *api.Freezing) {
	bindTargets(command, &freezing.Targets)
	command.Flags().StringVarP(&freezing.Message, "message", "m", "", "why")
	command.Flags().StringVar(&freezing.RequestID, "request-id", "", "repeating the command with this id returns the first answer")
}

func sendFreezing(cmd *cobra.Command, term *terminal, client *api.Client, freezing api.Freezing, verb string) error {
	freezes, err := client.Freeze(cmd.Context(), freezing)
	if err != nil {
		return err
	}
	return term.print(freezes, func(w io.Writer) {
		shown, rest := cut(term, freezes, "clusters", trueFirst(comesLate))
		defer rest()
		for i, freeze := range shown {
			if i == 0 {
				fmt.Fprintf(w, "%s freeze %d, from %s until %s.\n", verb, freeze.ID, stamp(freeze.From), stamp(freeze.Until))
			}
			fmt.Fprintf(w, "%s: %s.\n", freeze.Cluster, freezeState(freeze))
		}
	})
}

func newFreezeList(term *terminal) *cobra.Command {
	var targets api.Targets
	command := &cobra.Command{Use: "list", Short: "List the freezes that have not ended, and whether each cluster has them", Args: cobra.NoArgs}
	bindTargets(command, &targets)
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		freezes, err := client.Freezes(cmd.Context(), targets)
		if err != nil {
			return err
		}
		return term.print(freezes, func(w io.Writer) {
			shown, rest := cut(term, freezes, "rows", trueFirst(func(f api.Freeze) bool { return !f.Confirmed }))
			defer rest()
			out := newTable(w, "ID", "CLUSTER", "FROM", "UNTIL", "BY", "MESSAGE", "STATE")
			for _, f := range shown {
				out.row(f.ID, f.Cluster, stamp(f.From), stamp(f.Until), f.By, f.Message, freezeState(f))
			}
			out.end()
		})
	})
}

func comesLate(f api.Freeze) bool {
	return !f.Confirmed && (f.Reaches == nil || f.Reaches.After(f.From))
}

func freezeState(f api.Freeze) string {
	switch {
	case f.Confirmed:
		return "confirmed"
	case f.Reaches == nil && f.Lifted:
		return "lifted, but no contact is planned"
	case f.Reaches == nil:
		return "no contact is planned"
	case f.Lifted:
		return "the lift is due there at " + stamp(*f.Reaches)
	}
	text := fmt.Sprintf("due there at %s, %s", stamp(*f.Reaches), timeliness(f, *f.Reaches))
	if f.Cautious != nil {
		text += "; if a window fails, " + timeliness(f, *f.Cautious)
	}
	return text
}

func timeliness(f api.Freeze, arrives time.Time) string {
	switch ahead := int64(f.From.Sub(arrives).Seconds()); {
	case !arrives.Before(f.Until):
		return "after its end"
	case ahead < 0:
		return span(-ahead) + " late"
	default:
		return span(ahead) + " ahead"
	}
}

// nameStillFrozen says what --break-freeze leaves waiting, since an earlier apply saved it.
func (a *applier) nameStillFrozen(ctx context.Context, changes []*change) error {
	if !a.breakFreeze {
		return nil
	}
	for _, c := range changes {
		if len(c.Differing) == len(c.Targeted) {
			continue
		}
		rows, err := a.client.Status(ctx, api.Query{App: c.App, NoForecast: true})
		if err != nil {
			return err
		}
		var frozen []string
		for _, row := range rows {
			if row.Frozen && slices.Contains(c.Targeted, row.Cluster) && !slices.Contains(c.Differing, row.Cluster) {
				frozen = append(frozen, row.Cluster)
			}
		}
		if len(frozen) > 0 {
			fmt.Fprintf(a.term.err, "%s was saved before, and still waits on %s; to let it begin, run `lodestar rollout break-freeze %[1]s`.\n", c.App, a.term.names(frozen))
		}
	}
	return nil
}
