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

	"lodestar/internal/api"
	"lodestar/internal/exit"
)

func init() { register(newRequests) }

func newRequests(term *terminal) *cobra.Command {
	var options waitOptions
	var app string
	command := &cobra.Command{Use: "requests [ID]", Short: "List the latest one-off requests, or show one's answers", GroupID: groupApps, Args: cobra.MaximumNArgs(1)}
	options.bind(command)
	command.Flags().StringVar(&app, "app", "", "list only this app's")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		if len(args) == 1 {
			id, err := strconv.ParseUint(args[0], 10, 64)
			if err != nil || id == 0 {
				return exit.BadInput.Errorf("a request's ID is a number from 1 up, not %q", args[0])
			}
			return options.show(cmd.Context(), term, client, id)
		}
		requests, err := client.Requests(cmd.Context(), app, api.Page{Limit: 50})
		if err != nil {
			return err
		}
		return term.print(requests, func(w io.Writer) {
			out := newTable(w, "ID", "SAVED", "BY", "REQUEST", "ANSWERED")
			for _, request := range requests {
				silent := len(slices.DeleteFunc(slices.Clone(request.Clusters), func(a api.Answer) bool { return a.Time != nil }))
				out.row(request.ID, stamp(request.Time), request.By, requestText(request), fmt.Sprintf("%d/%d", len(request.Clusters)-silent, len(request.Clusters)))
			}
			out.end()
		})
	})
}

// waitOptions are the flags of every command that shows a request.
type waitOptions struct {
	wait    bool
	timeout time.Duration
}

func (o *waitOptions) bind(command *cobra.Command) {
	command.Flags().BoolVar(&o.wait, "wait", false, "wait for every cluster's answer, which takes a round trip")
	durationFlag(command, &o.timeout, "timeout", "wait, but give up after this long by the wall clock")
}

func (o *waitOptions) show(ctx context.Context, term *terminal, client *api.Client, id uint64) error {
	ctx, cancel := limited(ctx, o.timeout)
	defer cancel()
	request, err := client.Request(ctx, id, o.wait || o.timeout > 0)
	if errors.Is(err, context.DeadlineExceeded) {
		err = exit.TimedOut.Errorf("request %d has not been answered everywhere after %s", id, o.timeout)
	}
	if request.ID == 0 {
		return err
	}
	if err == nil && slices.ContainsFunc(request.Clusters, func(a api.Answer) bool { return a.Problem != "" }) {
		err = exit.Failed.Errorf("request %d was not carried out in full", id)
	}
	return errors.Join(err, term.print(request, func(w io.Writer) { printRequest(w, request) }))
}

// oneOffCommand saves the request that finish completes from the arguments.
func oneOffCommand(term *terminal, command *cobra.Command, oneOff *api.OneOff, finish func(args []string) error) *cobra.Command {
	var options waitOptions
	options.bind(command)
	command.Flags().StringVar(&oneOff.RequestID, "request-id", "", "repeating the command with this id makes no second request")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		if err := finish(args); err != nil {
			return err
		}
		request, err := client.Ask(cmd.Context(), *oneOff)
		if err != nil {
			return err
		}
		if options.wait || options.timeout > 0 {
			fmt.Fprintf(term.err, "Saved request %d; waiting for its answers.\n", request.ID)
		}
		return options.show(cmd.Context(), term, client, request.ID)
	})
}

func requestText(request api.Request) string {
	text := request.Action
	if request.App != "" {
		text += " " + request.App
	}
	if request.Machine != nil {
		text += fmt.Sprintf(" (machine %d)", *request.Machine)
	}
	return text
}

func printRequest(w io.Writer, request api.Request) {
	fmt.Fprintf(w, "Request %d: %s, saved by %s at %s\n", request.ID, requestText(request), plain(request.By), stamp(request.Time))
	for _, answer := range request.Clusters {
		switch {
		case answer.Time != nil:
			fmt.Fprintf(w, "%s, at %s: %s\n", answer.Name, stamp(*answer.Time), cmp.Or(plain(answer.Problem), "done"))
			printLogs(w, answer.Logs)
		case answer.Due != nil:
			fmt.Fprintf(w, "%s: the answer is due at %s\n", answer.Name, stamp(*answer.Due))
		default:
			fmt.Fprintf(w, "%s: no contact is planned\n", answer.Name)
		}
	}
	if !request.Answered() {
		fmt.Fprintf(w, "`lodestar requests %d --wait` shows the answers once they are here.\n", request.ID)
	}
}
