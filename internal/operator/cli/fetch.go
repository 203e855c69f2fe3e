package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/protocol/message"
)

func init() { register(newFetch) }

func newFetch(term *terminal) *cobra.Command {
	oneOff := api.OneOff{Action: message.Fetch.String()}
	var machine int
	command := appCommand("fetch APP (--cluster a,b | -l key=value) PATH --out DIR", "Bring a file of an app's data directory, or of a container's volume, to the ground")
	command.Args = cobra.ExactArgs(2)
	bindTargets(command, &oneOff.Targets)
	command.Flags().IntVar(&machine, "machine", 0, "this machine's copy (default the one changed last)")
	var options waitOptions
	options.bindOut(command)
	return options.ask(term, command, &oneOff, func(args []string) error {
		if command.Flags().Changed("machine") {
			oneOff.Machine = &machine
		}
		oneOff.App, oneOff.Path = args[0], args[1]
		return nil
	})
}

func (o *waitOptions) bindOut(command *cobra.Command) {
	command.Flags().StringVar(&o.out, "out", "", "write a fetched file in this directory, or in its CLUSTER/ if several were asked")
}

// saveFiles writes the files that have come in answer to a request.
func (o *waitOptions) saveFiles(ctx context.Context, term *terminal, client *api.Client, request api.Request) (err error) {
	for _, answer := range request.Clusters {
		if answer.File == nil || o.out == "" {
			continue
		}
		target := filepath.Join(o.out, path.Base(request.Path))
		if len(request.Clusters) > 1 {
			target = filepath.Join(o.out, answer.Name, path.Base(request.Path))
		}
		download := func(w io.Writer) error { return client.Download(ctx, request.ID, answer.Name, *answer.File, w) }
		if failure := writeWhole(target, download); failure != nil {
			err = errors.Join(err, fmt.Errorf("saving the file from %s: %w", answer.Name, failure))
		} else {
			fmt.Fprintf(term.err, "Wrote %s\n", plain(target))
		}
	}
	return err
}

func writeWhole(target string, write func(io.Writer) error) error {
	return writeNamed(target, write, func(draft files.Draft) error { return draft.Commit(filepath.Base(target)) })
}

func writeNamed(target string, write func(io.Writer) error, name func(files.Draft) error) error {
	if !filepath.IsLocal(filepath.Base(target)) { // as NUL and a:b are not on Windows
		return fmt.Errorf("%s cannot be a file's name on this system", filepath.Base(target))
	}
	if err := os.MkdirAll(filepath.Dir(target), 0o750); err != nil {
		return err
	}
	draft, err := files.NewDraft(filepath.Dir(target))
	if err != nil {
		return err
	}
	defer draft.Discard()
	if err := write(draft); err != nil {
		return err
	}
	return name(draft)
}

func discardFetch(ctx context.Context, term *terminal, client *api.Client, id uint64) error {
	if err := client.Discard(ctx, id); err != nil {
		return err
	}
	return term.print(api.Discard{Request: id}, func(w io.Writer) { fmt.Fprintf(w, "Discarded the file of request %d.\n", id) })
}
