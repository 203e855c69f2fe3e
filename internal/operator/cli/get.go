package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/platform/yamlfile"
)

func init() { register(newGet) }

func newGet(term *terminal) *cobra.Command {
	var targets api.Targets
	var generation uint64
	command := appCommand("get APP [--cluster a,b | -l key=value]", "Print the app file that is wanted, in the form that apply reads")
	bindTargets(command, &targets)
	command.Flags().Uint64Var(&generation, "generation", 0, "the file of this generation (default the newest)")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		files, err := client.Wanted(cmd.Context(), api.Query{App: args[0], Targets: targets}, generation)
		if err != nil {
			return err
		}
		for _, other := range files[1:] {
			fmt.Fprintf(term.err, "Generation %d differs, and is wanted on %s; --cluster gives its file.\n", other.Generation, term.names(other.Clusters))
		}
		var value any
		if err := yamlfile.DecodeAsJSON([]byte(files[0].File), &value); err != nil {
			return err
		}
		// YAML escapes every control character but the line's end and the tab.
		return term.print(value, func(w io.Writer) { fmt.Fprint(w, files[0].File) })
	})
}
