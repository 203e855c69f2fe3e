package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/content/media"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func init() { register(newExport) }

type exportOptions struct {
	node    string
	journey time.Duration
}

func newExport(term *terminal) *cobra.Command {
	options := exportOptions{journey: 24 * time.Hour}
	command := &cobra.Command{
		Use:     "export CLUSTER FILE",
		Short:   "Write what a cluster lacks to a file, to be carried there",
		GroupID: groupFleet,
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			contents, err := options.export(cmd, args[0], args[1])
			if err != nil && !errors.Is(err, errLeftOut) {
				return err
			}
			return errors.Join(printContents(term, "Exported", contents), err)
		},
	}
	bindConnection(command)
	command.Flags().StringVar(&options.node, "config", "", "at a cluster: a controller's node.yaml")
	durationFlag(command, &options.journey, "journey", "how long until the file is imported; 0 has the links send it all, earlier exports too (default 24h)")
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
	client, err := dial(cmd)
	if err != nil {
		return media.Contents{}, err
	}
	defer client.Close()
	return saveExport(ctx, client, site, path, o.journey)
}

func saveExport(ctx context.Context, client *api.Client, site, path string, journey time.Duration) (contents media.Contents, _ error) {
	begun := false
	err := client.Export(ctx, site, journey, func(file io.Reader) (err error) {
		begun = true
		contents, err = media.Copy(ctx, path, file, media.Any)
		_, local := errors.AsType[*fs.PathError](err)
		if _, renaming := errors.AsType[*os.LinkError](err); err != nil && !local && !renaming && ctx.Err() == nil {
			return api.Errorf(api.Unavailable, "the download failed: %v", err)
		}
		return err
	})
	if err != nil && begun && journey > 0 && abandonExport(ctx, client, site) != nil {
		return contents, fmt.Errorf("%w; export again, since the links now leave these releases out", err)
	}
	return contents, err
}

// abandonExport has the links take up what a file that was not written would have carried.
func abandonExport(ctx context.Context, client *api.Client, site string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 10*time.Second)
	defer cancel()
	return client.Export(ctx, site, 0, func(io.Reader) error { return nil })
}

func exportReports(ctx context.Context, nodePath, site, path string) (media.Contents, error) {
	if site != spec.GroundName {
		return media.Contents{}, exit.BadInput.Errorf("with --config, a cluster exports its reports: lodestar export %s FILE --config NODE", spec.GroundName)
	}
	node, _, err := readController(nodePath)
	if err != nil {
		return media.Contents{}, err
	}
	secure, err := node.LAN()
	if err != nil {
		return media.Contents{}, err
	}
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: secure, DisableKeepAlives: true, TLSHandshakeTimeout: 10 * time.Second, DialContext: (&net.Dialer{Timeout: 10 * time.Second}).DialContext}}
	file, leftOut, err := media.GatherCrates(ctx, client, node.ReplicaURLs())
	if err == nil && file == nil {
		file, err = gatherReports(ctx, client, node.ReplicaURLs())
	}
	if err != nil {
		return media.Contents{}, err
	}
	defer file.Close()
	contents, err := media.Copy(ctx, path, file, media.Any)
	if err == nil && leftOut != "" {
		err = fmt.Errorf("%w %s", errLeftOut, leftOut)
	}
	return contents, err
}

var errLeftOut = errors.New("the file was written, but of the outboxes it leaves out")

// gatherReports makes the file of a cluster that has no crates to send.
func gatherReports(ctx context.Context, client *http.Client, urls []string) (io.ReadCloser, error) {
	label, err := media.Gather(ctx, client, urls, spec.GroundName)
	if err != nil {
		return nil, err
	}
	label.Keep(func(kind message.Kind) bool { return !kind.FromGround() })
	if len(label.Notices) == 0 {
		return nil, errors.New("the cluster has no report yet; its controllers may still be starting")
	}
	var file bytes.Buffer
	return io.NopCloser(&file), media.Write(ctx, &file, label, nil)
}

func readController(path string) (config.Node, config.Credentials, error) {
	node, err := config.Read(path)
	if err != nil {
		return node, config.Credentials{}, err
	}
	if node.Role != config.Controller {
		return node, config.Credentials{}, exit.BadInput.Errorf("%s has the role %s, and media go through a controller", path, node.Role)
	}
	credentials, err := node.Credentials()
	return node, credentials, err
}

func printContents(term *terminal, verb string, contents media.Contents) error {
	return term.print(contents, func(w io.Writer) {
		fmt.Fprintf(w, "%s %s for %s (releases: %d, notices: %d).\n", verb, units.Size(contents.Bytes), contents.Site, contents.Releases, contents.Notices)
	})
}
