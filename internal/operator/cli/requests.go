package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/units"
)

func init() { register(newRequests) }

func newRequests(term *terminal) *cobra.Command {
	var options waitOptions
	var app string
	var discard bool
	page := api.Page{Limit: 50}
	command := &cobra.Command{Use: "requests [ID]", Short: "List the latest one-off requests, or show one's answers", GroupID: groupApps, Args: cobra.MaximumNArgs(1)}
	options.bind(command)
	options.bindOut(command)
	command.Flags().StringVar(&app, "app", "", "list only this app's")
	command.Flags().Uint64Var(&page.From, "from", 0, "list from this ID down (default the latest)")
	// Frees the link and the ground's disk of a file. Off because it deletes the ground's copy; use it once the
	// file is downloaded or no longer wanted. Its gain was not measured; see journal/fetching-files.md.
	command.Flags().BoolVar(&discard, "discard", false, "end this fetch, and delete the ground's copy of its file")
	command.MarkFlagsMutuallyExclusive("discard", "out")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		if discard && len(args) == 0 {
			return exit.BadInput.Errorf("--discard needs the ID of a fetch")
		}
		if len(args) == 1 {
			id, err := strconv.ParseUint(args[0], 10, 64)
			if err != nil || id == 0 {
				return exit.BadInput.Errorf("a request's ID is a number from 1 up, not %q", args[0])
			}
			if discard {
				return discardFetch(cmd.Context(), term, client, id)
			}
			return options.show(cmd.Context(), term, client, id)
		}
		requests, err := client.Requests(cmd.Context(), app, page)
		if err != nil {
			return err
		}
		return term.print(requests, func(w io.Writer) {
			out := newTable(w, "ID", "SAVED", "BY", "REQUEST", "ANSWERED")
			for _, request := range requests {
				out.row(request.ID, stamp(request.Time), request.By, requestText(request), fmt.Sprintf("%d/%d", answered(request), len(request.Clusters)))
			}
			out.end()
		})
	})
}

// waitOptions are the flags of every command that shows a request.
type waitOptions struct {
	wait    bool
	timeout time.Duration
	out     string
}

func (o *waitOptions) bind(command *cobra.Command) {
	// Gives the answers in the same command. Off because a round trip can take days; use it on short links, or in
	// a script that needs them. Its gain was not measured, and no journal entry covers it.
	command.Flags().BoolVar(&o.wait, "wait", false, "wait for every cluster's answer, which takes a round trip")
	durationFlag(command, &o.timeout, "timeout", "wait, but give up after this long by the wall clock")
}

func (o *waitOptions) show(ctx context.Context, term *terminal, client *api.Client, id uint64) error {
	waiting, cancel := limited(ctx, o.timeout)
	defer cancel()
	request, err := client.Request(waiting, id, o.wait || o.timeout > 0)
	if errors.Is(err, context.DeadlineExceeded) {
		err = exit.TimedOut.Errorf("request %d has not been answered everywhere after %s", id, o.timeout)
	}
	if request.ID == 0 {
		return err
	}
	if err == nil && slices.ContainsFunc(request.Clusters, func(a api.Answer) bool { return a.Problem != "" }) {
		err = exit.Failed.Errorf("request %d was not carried out in full", id)
	}
	return errors.Join(err, o.saveFiles(ctx, term, client, request), term.print(request, func(w io.Writer) { printRequest(term, w, request, o.out) }))
}

// oneOffCommand saves the request that finish completes from the arguments.
func oneOffCommand(term *terminal, command *cobra.Command, oneOff *api.OneOff, finish func(args []string) error) *cobra.Command {
	return new(waitOptions).ask(term, command, oneOff, finish)
}

func (o *waitOptions) ask(term *terminal, command *cobra.Command, oneOff *api.OneOff, finish func(args []string) error) *cobra.Command {
	o.bind(command)
	command.Flags().StringVar(&oneOff.RequestID, "request-id", "", "repeating the command with this id makes no second request")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		if err := finish(args); err != nil {
			return err
		}
		request, err := client.Ask(cmd.Context(), *oneOff)
		if err != nil {
			return err
		}
		if o.wait || o.timeout > 0 {
			fmt.Fprintf(term.err, "Saved request %d; waiting for its answers.\n", request.ID)
		}
		return o.show(cmd.Context(), term, client, request.ID)
	})
}

func answered(request api.Request) int {
	return len(slices.DeleteFunc(slices.Clone(request.Clusters), func(a api.Answer) bool { return a.Time == nil }))
}

func requestText(request api.Request) string {
	text := request.Action
	if request.App != "" {
		text += " " + request.App
	}
	if request.Path != "" {
		text += " " + plain(request.Path)
	}
	if request.Machine != nil {
		text += fmt.Sprintf(" (machine %d)", *request.Machine)
	}
	return text
}

func printRequest(term *terminal, w io.Writer, request api.Request, out string) {
	fmt.Fprintf(w, "Request %d: %s, saved by %s at %s\n", request.ID, requestText(request), plain(request.By), stamp(request.Time))
	if term.isLong(len(request.Clusters)) {
		fmt.Fprintf(w, "%d of %d clusters have answered.\n", answered(request), len(request.Clusters))
	}
	shown, rest := cut(term, request.Clusters, "clusters", func(a, b api.Answer) int {
		return cmp.Or(trueFirst(func(a api.Answer) bool { return a.Problem != "" })(a, b), trueFirst(func(a api.Answer) bool { return a.Time == nil })(a, b))
	})
	for _, answer := range shown {
		switch {
		case answer.File != nil:
			file := answer.File
			fmt.Fprintf(w, "%s, at %s: %v from machine %d, changed at %s\n  SHA-256 %s\n", answer.Name, stamp(*answer.Time), units.Size(file.Size), file.Machine, stamp(file.Modified), file.SHA256)
			if file.Growing {
				fmt.Fprintln(w, "  It was still being written, so this is only its start.")
			}
		case answer.Percent > 0:
			fmt.Fprintf(w, "%s: %d%% of the file has come\n", answer.Name, answer.Percent)
		case answer.Time != nil:
			fmt.Fprintf(w, "%s, at %s: %s\n", answer.Name, stamp(*answer.Time), cmp.Or(plain(answer.Problem), "done"))
			printLines(w, "  ", answer.Note)
			printLogs(w, answer.Logs)
		case answer.Due != nil:
			fmt.Fprintf(w, "%s: the answer is due at %s\n", answer.Name, stamp(*answer.Due))
		default:
			fmt.Fprintf(w, "%s: no contact is planned\n", answer.Name)
		}
		if answer.Time == nil {
			printLines(w, "  ", answer.Note)
		}
	}
	rest()
	unsaved := out == "" && slices.ContainsFunc(request.Clusters, func(a api.Answer) bool { return a.File != nil })
	if request.Path != "" && (unsaved || !request.Answered()) {
		fmt.Fprintf(w, "`lodestar requests %d --wait --out %s` writes the file once it is here.\n", request.ID, cmp.Or(out, "DIR"))
	} else if !request.Answered() {
		fmt.Fprintf(w, "`lodestar requests %d --wait` shows the answers once they are here.\n", request.ID)
	}
}
