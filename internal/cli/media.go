package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/spf13/cobra"

	"lodestar/internal/config"
	"lodestar/internal/exit"
	"lodestar/internal/media"
	"lodestar/internal/message"
	"lodestar/internal/spec"
	"lodestar/internal/units"
)

func init() {
	register(newExport)
	register(newImport)
}

type mediaOptions struct {
	node    string
	journey time.Duration
}

func newExport(term *terminal) *cobra.Command {
	var options mediaOptions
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

func (o mediaOptions) export(cmd *cobra.Command, site, path string) (media.Contents, error) {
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

func readController(path string) (config.Node, config.Secrets, error) {
	node, err := config.Read(path)
	if err != nil {
		return node, config.Secrets{}, err
	}
	if node.Role != config.Controller {
		return node, config.Secrets{}, exit.BadInput.Errorf("%s has the role %s, and media go through a controller", path, node.Role)
	}
	secrets, err := node.Secrets()
	return node, secrets, err
}

func newImport(term *terminal) *cobra.Command {
	var options mediaOptions
	command := &cobra.Command{
		Use:   "import FILE [--config NODE]",
		Short: "Take in a file that was carried here",
		Long: `Take in a file that was carried here.

At a cluster, name any one controller's node.yaml; it may be running or stopped.
Without --config, the file is a cluster's reports, and goes to the ground.`,
		GroupID: groupFleet,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			file, err := os.Open(args[0])
			if err != nil {
				return exit.BadInput.Wrap(err)
			}
			defer file.Close()
			contents, err := options.take(cmd, file)
			if errors.Is(err, media.ErrDamaged) || errors.Is(err, media.ErrWrongSite) {
				return exit.BadInput.Errorf("%s: %w", args[0], err)
			} else if err != nil {
				return err
			}
			return printContents(term, "Imported", contents)
		},
	}
	bindConnection(command)
	command.Flags().StringVar(&options.node, "config", "", "at a cluster: a controller's node.yaml")
	return command
}

func (o mediaOptions) take(cmd *cobra.Command, file *os.File) (media.Contents, error) {
	ctx := cmd.Context()
	if o.node != "" {
		node, secrets, err := readController(o.node)
		if err != nil {
			return media.Contents{}, err
		}
		return media.Deliver(ctx, file, node.Data, secrets.Site.Node)
	}
	label, contents, err := media.Check(ctx, file, func(label media.Label) error {
		if !label.ForGround {
			return fmt.Errorf("%w: import it at %s, with --config", media.ErrWrongSite, label.Site)
		}
		return nil
	})
	if err != nil {
		return contents, err
	}
	client, err := dial(cmd)
	if err != nil {
		return contents, err
	}
	defer client.Close()
	return contents, client.Import(ctx, label.Notices)
}

func printContents(term *terminal, verb string, contents media.Contents) error {
	return term.print(contents, func(w io.Writer) {
		fmt.Fprintf(w, "%s %s for %s (releases: %d, notices: %d).\n", verb, units.Size(contents.Bytes), contents.Site, contents.Releases, contents.Notices)
	})
}
