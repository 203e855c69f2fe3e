package standin

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"lodestar/internal/node/config"
)

// Under load, the process that plays a whole fleet waits seconds for a core, and so does every figure that it takes. So one
// more site and its relay are real processes, and a script times urgent deploys to them with the command line.
const outsideSite, outsideRelay = "site-outside", "relay-outside"

// The names of the figures.
const outsideAtRest, outsideUnderLoad = "an urgent deploy from outside, before the load", "an urgent deploy from outside"

// outsideScript takes the file of the environment, the program, the Unix time at which to stop, and its patience.
// It prints when each deploy began, was saved and was shown.
const outsideScript = `set -e
. "$1"
mkdir -p outside
echo '{metadata: {name: outside}, spec: {artifact: outside, command: [sh, run], rollout: {minHealthy: 1s}}}' >outside.yaml
while :; do
	printf 'exec sleep infinity\n# %s\n' "$(od -An -N1000 -tx8 /dev/urandom | tr -d '\n')" >outside/run
	began=$EPOCHREALTIME
	"$2" deploy -f outside.yaml --cluster ` + outsideSite + ` --priority urgent >&2
	saved=$EPOCHREALTIME
	"$2" wait outside --cluster ` + outsideSite + ` --timeout "$4" >&2
	echo "$began $saved $EPOCHREALTIME" | tee -a /dev/stderr
	((EPOCHSECONDS < $3)) || break
done
`

func (o Options) hasOutside() bool {
	return !o.Real && (slices.Contains(o.Phases, "steady") || slices.Contains(o.Phases, "overload"))
}

// timeOutside deploys to the real site, once and then until some time.
func (r *run) timeOutside(ctx context.Context, name string, end time.Time) error {
	if !r.hasOutside() {
		return nil
	}
	log, err := os.OpenFile(filepath.Join(r.Dir, "outside.log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	program, err := filepath.Abs(r.Program)
	if err != nil {
		return err
	}
	environment := filepath.Join(r.ground.installation.Dir, config.EnvFile)
	script := exec.CommandContext(ctx, "bash", "-c", outsideScript, "outside", environment, program, strconv.FormatInt(end.Unix(), 10), r.Patience.String())
	script.Dir, script.Stderr, script.Env = r.ground.installation.Dir, log, append(os.Environ(), "LC_ALL=C")
	times, err := script.Output()
	for line := range strings.Lines(string(times)) {
		var began, saved, shown float64
		if _, err := fmt.Sscan(line, &began, &saved, &shown); err != nil {
			return err
		}
		r.result.add(name+", saved", seconds, saved-began)
		r.result.add(name+", shown", seconds, shown-began)
	}
	if err != nil {
		return fmt.Errorf("%s failed; see %s: %w", name, log.Name(), err)
	}
	return nil
}
