//go:build linux

package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lodestar/internal/dtn/wanted"
	"lodestar/internal/lab/draw"
	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
	"lodestar/internal/platform/exit"
	"lodestar/internal/protocol/message"
)

func init() { registerLab(newLabSim) }

// sweepGCPercent trades memory for time, since each drawn run needs little.
const sweepGCPercent = 800

type labSimOptions struct {
	out, profile, costs string
	seed                uint64
	draw, jobs, tile    int
	log                 []string
	hotfixes            string
	hashes              bool
	grants              wanted.Terms
}

func newLabSim(term *terminal) *cobra.Command {
	options := labSimOptions{grants: wanted.Terms{Notice: wanted.Usual.Notice}}
	command := &cobra.Command{
		Use:   "sim {SCENARIO | --draw COUNT}",
		Short: "Play a scenario in one process under virtual time",
		Example: "  lodestar lab sim deep-ops --out run\n" +
			"  lodestar lab sim --draw 1000\n" +
			"  lodestar lab sim --draw 1 --seed 417 --out run --log cluster/c0,lab",
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if err := options.check(args); err != nil {
				return err
			}
			return profiled(options.profile, func() error { return options.run(command.Context(), term, args) })
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.out, "out", "", "write record.jsonl and pairs.csv to this directory")
	flags.Uint64Var(&options.seed, "seed", 1, "the seed of every random choice; with --draw, the first seed")
	flags.IntVar(&options.draw, "draw", 0, "play this many scenarios, each drawn from a seed")
	flags.BoolVar(&options.hashes, "hashes", false, "print hashes of each drawn seed's record, final status and ledger, to compare two builds")
	flags.IntVar(&options.jobs, "jobs", runtime.GOMAXPROCS(0), "how many drawn scenarios to play at once")
	flags.IntVar(&options.tile, "tile", 1, "play this many copies of the scenario around one ground")
	flags.StringSliceVar(&options.log, "log", nil, "print the logs of the nodes whose names begin so, such as ground, relay/NAME or cluster/NAME; lab for faults; all")
	// Nominal costs made Helm's patch in 0.07 s, where it takes a minute. Off because that hides the ground's
	// work; use it to compare lateness with release 2.0's. See journal/real-costs.md.
	flags.StringVar(&options.costs, "patch-costs", "real", "what making and applying a patch cost: real, as for real software on the scenario's computers, or nominal, as in release 2.0")
	// Shows what --hotfix would gain a scenario. Off because a hotfix changes what runs. See journal/hotfix.md.
	flags.StringVar(&options.hotfixes, "hotfixes", "", "give every urgent op of the scenario a hotfix, and its second generation this priority")
	// Halves lateness on most shapes. Off because few providers can grant time; use it to see what yours would gain. See journal/asking-for-time.md.
	durationFlag(command, &options.grants.Most, "grant", "grant what 'contacts wanted' asks for, up to this much for each window")
	durationFlag(command, &options.grants.Notice, "notice", "with --grant, how long before a window ends it must be asked for (default 1h)")
	flags.StringVar(&options.profile, "cpu-profile", "", "write a CPU profile to this file")
	return command
}

func (o *labSimOptions) check(args []string) error {
	switch {
	case o.draw < 0 || o.jobs < 1 || o.tile < 1:
		return exit.BadInput.Errorf("--draw, --jobs and --tile must be at least 1")
	case (len(args) == 1) == (o.draw > 0):
		return exit.BadInput.Errorf("give either a scenario (%s, or a directory) or --draw", strings.Join(scenario.Builtin(), ", "))
	case o.costs != "real" && o.costs != "nominal":
		return exit.BadInput.Errorf("--patch-costs is real or nominal, not %q", o.costs)
	case o.draw > 0 && o.tile > 1:
		return exit.BadInput.Errorf("--tile needs a scenario")
	case o.draw > 0 && o.hotfixes != "":
		return exit.BadInput.Errorf("--hotfixes needs a scenario")
	case o.draw > 0 && o.grants.Most > 0:
		return exit.BadInput.Errorf("--grant needs a scenario")
	case o.hashes && o.draw == 0:
		return exit.BadInput.Errorf("--hashes needs --draw")
	case o.sweeps() && (o.out != "" || len(o.log) > 0):
		return exit.BadInput.Errorf("--out and --log are for one run: use --draw 1 --seed N, without --hashes")
	case o.out != "":
		return os.MkdirAll(o.out, 0o755)
	}
	return nil
}

func (o *labSimOptions) sweeps() bool { return o.draw > 1 || o.hashes }

func (o *labSimOptions) run(ctx context.Context, term *terminal, args []string) error {
	if o.sweeps() {
		return o.sweep(ctx, term)
	}
	began := time.Now()
	outcome, err := o.play(ctx, term, args)
	if err != nil {
		return err
	}
	if o.out != "" {
		err := errors.Join(
			record.WriteFile(filepath.Join(o.out, record.FileName), outcome.Events),
			os.WriteFile(filepath.Join(o.out, "pairs.csv"), outcome.Table(), 0o644))
		if outcome.Usage != nil {
			err = errors.Join(err, os.WriteFile(filepath.Join(o.out, "commands.txt"), []byte(outcome.Usage.Trace()), 0o644))
		}
		if err != nil {
			return err
		}
	}
	fmt.Fprintf(term.err, "played %d callbacks in %.1f s\n", outcome.Callbacks, time.Since(began).Seconds())
	return errors.Join(term.print(outcome.Figures(), func(w io.Writer) { fmt.Fprint(w, outcome.Report()) }), outcome.Err())
}

func (o *labSimOptions) play(ctx context.Context, term *terminal, args []string) (*sim.Outcome, error) {
	options := sim.Options{Script: sim.Script{Seed: o.seed}, NominalCosts: o.costs == "nominal"}
	if len(o.log) > 0 {
		options.Log, options.Logged = term.err, func(host string) bool {
			return slices.ContainsFunc(o.log, func(prefix string) bool { return prefix == "all" || strings.HasPrefix(host, prefix) })
		}
	}
	if o.draw == 0 {
		switch saved, err := draw.Load(args[0]); {
		case err == nil:
			return saved.Play(ctx, options)
		case !errors.Is(err, fs.ErrNotExist):
			return nil, err
		}
		s, err := scenario.Load(args[0])
		if err == nil {
			s, err = s.Tile(o.tile)
		}
		if err != nil {
			return nil, err
		}
		if second := new(message.Priority); o.hotfixes != "" {
			if err := second.UnmarshalText([]byte(o.hotfixes)); err != nil {
				return nil, exit.BadInput.Errorf("--hotfixes: %v", err)
			}
			s = s.WithHotfixes(*second)
		}
		if o.grants.Most > 0 {
			options.Grants = &o.grants
		}
		defer sim.TuneHeap(s)()
		return sim.Run(ctx, s, options)
	}
	drawn, outcome, err := draw.Play(ctx, o.seed, options)
	if err != nil || o.out == "" {
		return outcome, err
	}
	return outcome, errors.Join(drawn.Write(o.out, outcome), drawn.Save(filepath.Join(o.out, "case")))
}

func (o *labSimOptions) sweep(ctx context.Context, term *terminal) error {
	total := struct {
		Seeds  int               `json:"seeds"`
		Faults int               `json:"faults"`
		Pairs  int               `json:"pairs"`
		Failed []uint64          `json:"failed"`
		Hashes map[uint64]string `json:"hashes,omitempty"`
	}{Failed: []uint64{}, Hashes: map[uint64]string{}}
	defer debug.SetGCPercent(debug.SetGCPercent(sweepGCPercent))
	err := draw.Sweep(ctx, o.seed, o.draw, o.jobs, sim.Options{NominalCosts: o.costs == "nominal", Hashed: o.hashes}, func(v draw.Verdict) {
		total.Seeds, total.Faults, total.Pairs = total.Seeds+1, total.Faults+v.Faults, total.Pairs+v.Pairs
		if o.hashes {
			total.Hashes[v.Seed] = v.Hashes.String()
		}
		if v.Err != nil {
			total.Failed = append(total.Failed, v.Seed)
			cause, _, _ := strings.Cut(v.Err.Error(), "\n")
			fmt.Fprintf(term.err, "seed %d: %s\n", v.Seed, cause)
		}
	})
	slices.Sort(total.Failed)
	err = errors.Join(err, term.print(total, func(w io.Writer) {
		for _, seed := range slices.Sorted(maps.Keys(total.Hashes)) {
			fmt.Fprintf(w, "seed %d: %s\n", seed, total.Hashes[seed])
		}
		fmt.Fprintf(w, "%d seeds with %d faults and %d pairs: %d failed\n", total.Seeds, total.Faults, total.Pairs, len(total.Failed))
	}))
	if len(total.Failed) > 0 {
		return fmt.Errorf("replay a failure with: lodestar lab sim --draw 1 --seed %d --log all", total.Failed[0])
	}
	return err
}

func profiled(path string, work func() error) error {
	if path == "" {
		return work()
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	if err = pprof.StartCPUProfile(file); err == nil {
		err = work()
		pprof.StopCPUProfile()
	}
	return errors.Join(err, file.Close())
}
