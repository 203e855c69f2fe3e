package cli

import (
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"lodestar/api"
)

func newCarriers(term *terminal) *cobra.Command {
	command := &cobra.Command{Use: "carriers", Short: "List the carriers that sites share, and what they have used", Args: cobra.NoArgs}
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		carriers, err := client.Carriers(cmd.Context())
		if err != nil {
			return err
		}
		return term.print(carriers, func(w io.Writer) { printCarriers(w, carriers) })
	})
}

func printCarriers(w io.Writer, carriers []api.Carrier) {
	if len(carriers) == 0 {
		fmt.Fprintln(w, "No site takes a carrier. List them under `carriers` in the fleet file.")
		return
	}
	out := newTable(w, "CARRIER", "HUB", "SITES", "RATE", "USED")
	for _, c := range carriers {
		var rate, used string
		if c.Rate > 0 {
			rate = size(c.Rate) + "/s"
		}
		if c.Budget > 0 {
			used = usedText(api.Link{Bearer: c.Name, Used: c.Used, Budget: c.Budget, Period: c.Period})
		}
		out.row(c.Name, c.Hub, strconv.Itoa(c.Sites), rate, used)
	}
	out.end()
}
