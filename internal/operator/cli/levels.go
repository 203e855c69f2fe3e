package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"lodestar/api"
)

func init() { register(newLevels) }

func newLevels(term *terminal) *cobra.Command {
	command := &cobra.Command{
		Use: "levels", Short: "List the sites' levels, or raise them after an upgrade", GroupID: groupFleet, Args: cobra.NoArgs,
	}
	command.AddCommand(newRaise(term))
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		levels, err := client.Levels(cmd.Context())
		if err != nil {
			return err
		}
		return term.print(levels, func(w io.Writer) {
			if term.isLong(len(levels)) {
				printLevelTotals(w, levels)
			}
			shown, rest := cut(term, levels, "sites", func(a, b api.SiteLevel) int { return cmp.Or(a.Level-b.Level, a.Programs-b.Programs) })
			defer rest()
			out := newTable(w, "SITE", "ROLE", "LEVEL", "PROGRAMS", "NOTE")
			for _, row := range shown {
				programs := "no report"
				if row.Programs > 0 {
					programs = strconv.Itoa(row.Programs)
				}
				out.row(row.Site, row.Role, row.Level, programs, cmp.Or(row.Note, row.Obstacle))
			}
			out.end()
		})
	})
}

func printLevelTotals(w io.Writer, levels []api.SiteLevel) {
	sites, ready := map[int]int{}, map[int]int{}
	for _, row := range levels {
		sites[row.Level]++
		if row.Programs > row.Level && row.Obstacle == "" {
			ready[row.Level]++
		}
	}
	for _, level := range slices.Sorted(maps.Keys(sites)) {
		fmt.Fprintf(w, "Level %d: %d sites, of which %d are ready to be raised.\n", level, sites[level], ready[level])
	}
}

func newRaise(term *terminal) *cobra.Command {
	var change api.Raise
	command := &cobra.Command{
		Use: "raise SITE... | --all", Short: "Raise sites to the highest level, for good",
		Example: `  lodestar levels raise ground mars
  lodestar levels raise --all --dry-run`,
	}
	// Saves naming each site. Off because a raised site cannot go back to an older program; use it once the
	// upgrade has proved itself everywhere. Its gain was not measured; see journal/levels.md.
	command.Flags().BoolVar(&change.All, "all", false, "raise every site that is ready")
	// Shows a raise before it is made for good. Off because the command is there to save; use it before --all. Its
	// gain was not measured; see journal/levels.md.
	command.Flags().BoolVar(&change.DryRun, "dry-run", false, "show what would change and save nothing")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, sites []string) error {
		change.Sites = sites
		amendment, err := client.RaiseLevels(cmd.Context(), change)
		if err != nil {
			return err
		}
		return printAmendment(term, amendment)
	})
}
