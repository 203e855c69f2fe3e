package cli

import (
	"fmt"
	"io"

	"lodestar/internal/config"
	"lodestar/internal/exit"
	"lodestar/internal/media"
	"lodestar/internal/units"
)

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

func printContents(term *terminal, verb string, contents media.Contents) error {
	return term.print(contents, func(w io.Writer) {
		fmt.Fprintf(w, "%s %s for %s (releases: %d, notices: %d).\n", verb, units.Size(contents.Bytes), contents.Site, contents.Releases, contents.Notices)
	})
}
