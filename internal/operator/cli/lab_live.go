//go:build linux

package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"lodestar/internal/lab/live"
	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
	"lodestar/internal/lab/stage"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/units"
)

func init() {
	registerLab(newLabUpCommand)
	registerLab(newLabRunCommand)
	registerLab(newLabMergeCommand)
}

const secretEnv = "LODESTAR_LAB_SECRET"

// liveFlags adds the flags of every lab of real processes.
func liveFlags(cmd *cobra.Command, options *live.Options) {
	cmd.Flags().Float64Var(&options.Speed, "speed", 1, "how many times faster than the wall clock fleet time runs")
	portFlag(cmd, options)
}

func portFlag(cmd *cobra.Command, options *live.Options) {
	cmd.Flags().IntVar(&options.Hosts.Port, "port", stage.DefaultPort, "the first port to use; each node takes four, and each site one")
}

func completeLiveOptions(term *terminal, options *live.Options, name string) (err error) {
	const fastest = 10_000
	if !(options.Speed > 0 && options.Speed <= fastest) {
		return exit.BadInput.Errorf("--speed must be above 0 and at most %d", fastest)
	}
	options.Progress = term.err
	options.Scenario, err = scenario.Load(name)
	return exit.BadInput.Wrap(err)
}

func newLabUpCommand(term *terminal) *cobra.Command {
	var options live.Options
	var address string
	cmd := &cobra.Command{
		Use:   "up SCENARIO --dir DIR",
		Short: "Start a scenario's fleet, links and weather, until interrupted",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := errors.Join(completeLiveOptions(term, &options, args[0]), completeSharing(&options)); err != nil {
				return err
			}
			if address != "" {
				options.Hosts.Names = []string{address}
			}
			return live.Up(cmd.Context(), options, func(ctx context.Context, fleet live.Fleet) error { return keepUp(ctx, term, fleet) })
		},
	}
	liveFlags(cmd, &options)
	cmd.Flags().StringVar(&options.Dir, "dir", "", "where the nodes' data, their logs, env and nodes.json go")
	cmd.Flags().StringVar(&address, "address", "", "this computer's name or address, to listen on in place of a loopback one")
	cmd.Flags().StringVar(&options.Kubeconfig, "kubeconfig", "", "a Kubernetes cluster, for the first cluster's kubernetes apps")
	sharingFlags(cmd, &options)
	cmd.MarkFlagsMutuallyExclusive("address", "hosts")
	requireFlags(cmd, "dir")
	return cmd
}

// keepUp says how to reach a fleet, and waits for an interrupt.
func keepUp(ctx context.Context, term *terminal, fleet live.Fleet) error {
	env, nodes := filepath.Join(fleet.Dir, config.EnvFile), filepath.Join(fleet.Dir, live.NodesFile)
	err := term.print(map[string]string{"env": env, "nodes": nodes}, func(w io.Writer) {
		fmt.Fprintf(w, "%d nodes are up at speed %v, until you press Ctrl-C. In another terminal:\n  source %s\n  lodestar clusters\n",
			len(fleet.Processes), fleet.Clock.Speed, env)
		fmt.Fprintf(w, "The console is at %s; sign in with $LODESTAR_TOKEN.\n", fleet.Installation.URLs()[0])
	})
	<-ctx.Done()
	return err
}

func newLabRunCommand(term *terminal) *cobra.Command {
	var options live.Options
	var start string
	cmd := &cobra.Command{
		Use:   "run SCENARIO --out DIR",
		Short: "Play a scenario on real processes, and check the promises",
		Long: `Play a scenario on real processes, sockets, disks and bytes, and check the promises.

To share a run among computers, give each the same --hosts and
` + secretEnv + `, and its own --host. Then join their records with 'lab merge'.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := errors.Join(completeLiveOptions(term, &options, args[0]), completeSharing(&options), completeStart(&options, start)); err != nil {
				return err
			}
			return runLab(cmd.Context(), term, options)
		},
	}
	liveFlags(cmd, &options)
	cmd.Flags().StringVar(&options.Dir, "out", "", "where record.jsonl and the nodes' logs go")
	sharingFlags(cmd, &options)
	cmd.Flags().StringSliceVar(&options.Hosts.Cut, "cut", nil, "those of --hosts whose power you will cut")
	cmd.Flags().StringVar(&start, "start", "", "the earliest time for the scenario to begin, in RFC 3339 or Unix seconds (default: once every host is ready)")
	requireFlags(cmd, "out")
	return cmd
}

func sharingFlags(cmd *cobra.Command, options *live.Options) {
	cmd.Flags().StringSliceVar(&options.Hosts.Names, "hosts", nil, "the names or addresses of the computers that share the run")
	cmd.Flags().IntVar(&options.Hosts.Self, "host", 0, "this computer's place in --hosts, from 0")
	cmd.Flags().StringVar(&options.Hosts.Bind, "bind", "", "where to listen in a shared run, such as 0.0.0.0 (default: this computer's entry in --hosts)")
	cmd.MarkFlagsRequiredTogether("hosts", "host")
}

func completeStart(options *live.Options, start string) (err error) {
	if start == "" {
		return nil
	}
	if seconds, notNumber := strconv.ParseInt(start, 10, 64); notNumber == nil {
		options.Start = time.Unix(seconds, 0)
	} else if options.Start, err = units.ParseTime(start); err != nil {
		return exit.BadInput.Errorf("--start %q is neither RFC 3339 nor Unix seconds", start)
	}
	return nil
}

func completeSharing(options *live.Options) error {
	if len(options.Hosts.Names) == 0 {
		if options.Hosts.Bind != "" || len(options.Hosts.Cut) > 0 {
			return exit.BadInput.Errorf("--cut or --bind needs --hosts")
		}
		return nil
	}
	const shortestSecret = 16
	switch options.Secret = os.Getenv(secretEnv); {
	case options.Hosts.Self < 0 || options.Hosts.Self >= len(options.Hosts.Names):
		return exit.BadInput.Errorf("--host must be from 0 to %d", len(options.Hosts.Names)-1)
	case len(slices.Compact(slices.Sorted(slices.Values(options.Hosts.Names)))) != len(options.Hosts.Names):
		return exit.BadInput.Errorf("--hosts names a computer twice")
	case slices.ContainsFunc(options.Hosts.Cut, func(name string) bool { return !slices.Contains(options.Hosts.Names[1:], name) }):
		return exit.BadInput.Errorf("--cut takes any of --hosts but the first, which keeps the run's time")
	case len(options.Hosts.Owners()) == 0:
		return exit.BadInput.Errorf("--cut leaves no host for the operators")
	case len(options.Secret) < shortestSecret:
		return exit.BadInput.Errorf("set %s to the same %d or more random characters on every host: the fleet's keys come from it", secretEnv, shortestSecret)
	}
	return nil
}

func runLab(ctx context.Context, term *terminal, options live.Options) error {
	events, tidy, err := live.Run(ctx, options)
	if events == nil {
		return err
	}
	if len(options.Hosts.Names) > 0 || ctx.Err() != nil {
		err = errors.Join(err, record.WriteFile(filepath.Join(options.Dir, record.FileName), events))
	} else {
		err = errors.Join(err, judge(term, options.Scenario, events, options.Dir))
	}
	if err != nil {
		return err
	}
	return tidy()
}

func newLabMergeCommand(term *terminal) *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "merge SCENARIO RECORD... --out DIR",
		Short: "Join the records of a shared run's hosts, and check the promises",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			played, err := scenario.Load(args[0])
			if err != nil {
				return exit.BadInput.Wrap(err)
			}
			events, err := live.Merge(args[1:])
			if err != nil {
				return exit.BadInput.Wrap(err)
			}
			for _, path := range args[1:] { // a host that lost power has listed that beside its record
				if err := played.AddFaults(filepath.Join(filepath.Dir(path), live.CutsFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
					return exit.BadInput.Wrap(err)
				}
			}
			return judge(term, played, events, out)
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "where the joined record.jsonl goes")
	requireFlags(cmd, "out")
	return cmd
}

// judge writes a record into dir and prints its report. It fails if a promise
// is broken.
func judge(term *terminal, played *scenario.Scenario, events []record.Event, dir string) error {
	if err := errors.Join(os.MkdirAll(dir, 0o755), record.WriteFile(filepath.Join(dir, record.FileName), events)); err != nil {
		return err
	}
	return printScore(term, score.Check(played, events))
}
