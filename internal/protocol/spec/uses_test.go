package spec_test

import (
	"fmt"
	"strings"
	"testing"

	"lodestar/internal/protocol/spec"
)

func TestFilesAndTheirUsersAreChecked(t *testing.T) {
	t.Parallel()
	const files, user = "kind: Files\nmetadata: {name: model}\nspec: {%s}", "metadata: {name: api}\nspec: {command: [./api], %s}"
	for _, c := range []struct{ file, keys, want string }{
		{files, "team: radar, required: true, rollout: {sendAhead: never}", "<nil>"},
		{files, "command: [./run]", "spec.command: kind: Files runs nothing"},
		{files, "replicas: 2", "spec.replicas: kind: Files runs nothing"},
		{files, "rollout: {probation: 1h}", "spec.rollout: kind: Files runs nothing"},
		{files, "uses: [words]", "spec.uses: kind: Files runs nothing"},
		{files, "runtime: container", "spec.runtime: kind: Files runs nothing"},
		{files, "secrets: {KEY: {env: KEY}}", "spec.secrets: kind: Files runs nothing"},
		{user, "uses: [model, words]", "<nil>"},
		{user, "runtime: files", "write kind: Files"},
		{user, "uses: [api]", "cannot use itself"},
		{user, "uses: [model, model]", "listed twice"},
		{user, "uses: [../keys]", "lower-case letters"},
		{user, "uses: [a, b, c, d, e, f, g, h, i]", "the limit is 8"},
		{user, "uses: [model], runtime: kubernetes", "only a process or a container"},
		{user, "uses: [my-model], env: {LODESTAR_USES_MY_MODEL: /tmp}", "sets this variable itself"},
	} {
		file, err := spec.ParseApp("app.yaml", fmt.Appendf(nil, c.file, c.keys))
		if err == nil {
			err = file.Validate()
		}
		if !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%s: got %v, want %q", c.keys, err, c.want)
		}
	}
}
