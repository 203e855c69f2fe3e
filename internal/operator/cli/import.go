package cli

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"lodestar/internal/content/media"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/exit"
)

func init() { register(newImport) }

func newImport(term *terminal) *cobra.Command {
	var nodePath string
	command := &cobra.Command{
		Use:     "import FILE [--config NODE]",
		Short:   "Take in a file that was carried here",
		GroupID: groupFleet,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			file, err := os.Open(args[0])
			if err != nil {
				return exit.BadInput.Wrap(err)
			}
			defer file.Close()
			contents, err := importMedia(cmd, file, nodePath)
			if errors.Is(err, media.ErrDamaged) || errors.Is(err, media.ErrWrongSite) {
				return exit.BadInput.Errorf("%s: %w", args[0], err)
			} else if err != nil {
				return err
			}
			return printContents(term, "Imported", contents)
		},
	}
	bindConnection(command)
	command.Flags().StringVar(&nodePath, "config", "", "at a cluster: a controller's node.yaml")
	return command
}

func importMedia(cmd *cobra.Command, file *os.File, nodePath string) (media.Contents, error) {
	ctx := cmd.Context()
	if nodePath != "" {
		node, secrets, err := readController(nodePath)
		if err != nil {
			return media.Contents{}, err
		}
		installed, err := config.ReadCharter(node.Dir)
		if err != nil {
			return media.Contents{}, err
		}
		return media.Deliver(ctx, file, node.Data, media.For(secrets.Site, secrets.OwnFile.Own, installed.Charter))
	}
	label, contents, err := media.Check(ctx, file, func(label *media.Reader) error {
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
	if label.Hidden > 0 {
		if err := client.ImportCrates(ctx, io.NewSectionReader(file, 0, contents.Bytes)); err != nil {
			return contents, err
		}
	}
	return contents, client.Import(ctx, label.Notices)
}
