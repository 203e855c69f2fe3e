package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"lodestar/internal/exit"
	"lodestar/internal/media"
	"lodestar/internal/message"
	"lodestar/internal/spec"
)

func init() { register(newExport) }

type exportOptions struct {
	node    string
	journey time.Duration
}

func newExport(term *terminal) *cobra.Command {
	var options exportOptions
	command := &cobra.Command{
		Use:   "export CLUSTER FILE",
		Short: "Write what a cluster lacks to a file, to be carried there",
		Long: `Write what a cluster lacks to a file, to be carried there and imported.
The links leave out what the file holds until the journey is over.

At the cluster, "export ground FILE --config NODE" writes its reports for the way back.`,
		GroupID: groupFleet,
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			contents, err := options.export(cmd, args[0], args[1])
			if err != nil {
				return err
			}
			return printContents(term, "Exported", contents)
		},
	}
	bindConnection(command)
	command.Flags().StringVar(&options.node, "config", "", "at a cluster: a controller's node.yaml")
	command.Flags().DurationVar(&options.journey, "journey", 24*time.Hour, "how long until the file is imported; 0 leaves the links sending too")
	return command
}

func (o exportOptions) export(cmd *cobra.Command, site, path string) (media.Contents, error) {
	ctx := cmd.Context()
	// The ground counts on a file once it is asked for, so find out first that it can be written.
	if err := media.Writable(path); err != nil {
		return media.Contents{}, exit.BadInput.Wrap(err)
	}
	if o.node != "" {
		return exportReports(ctx, o.node, site, path)
	}
	if o.journey < 0 {
		return media.Contents{}, exit.BadInput.Errorf("--journey cannot be negative")
	}
	client, err := dial(cmd)
	if err != nil {
		return media.Contents{}, err
	}
	defer client.Close()
	download, err := client.Export(ctx, site, o.journey)
	if err != nil {
		return media.Contents{}, err
	}
	defer download.Close()
	contents, err := media.Copy(ctx, path, download, func(media.Label) error { return nil })
	if err != nil {
		return contents, fmt.Errorf("%w; export again, since the links now leave these releases out", err)
	}
	return contents, nil
}

func exportReports(ctx context.Context, nodePath, site, path string) (media.Contents, error) {
	if site != spec.GroundName {
		return media.Contents{}, exit.BadInput.Errorf("with --config, a cluster exports its reports: lodestar export %s FILE --config NODE", spec.GroundName)
	}
	node, secrets, err := readController(nodePath)
	if err != nil {
		return media.Contents{}, err
	}
	secure, err := secrets.Identity.MutualTLS()
	if err != nil {
		return media.Contents{}, err
	}
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: secure, DisableKeepAlives: true}}
	label, err := media.Gather(ctx, client, node.ReplicaURLs(), site)
	if err != nil {
		return media.Contents{}, err
	}
	if label.Keep(func(kind message.Kind) bool { return !kind.FromGround() }); len(label.Notices) == 0 {
		return media.Contents{}, errors.New("the cluster has no report yet; its controllers may still be starting")
	}
	var file bytes.Buffer
	if err := media.Write(ctx, &file, label, nil); err != nil {
		return media.Contents{}, err
	}
	return media.Copy(ctx, path, &file, func(media.Label) error { return nil })
}
