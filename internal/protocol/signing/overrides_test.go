package signing_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

func TestASignatureCoversNoMixtureOfOverrides(t *testing.T) {
	rules := signing.Read(root.Public(), []signing.Statement{both})
	mixed := must(sent(rules, root.Signer(), "mars"))
	if mixed.Env["ZONE"] = privileged().Env["ZONE"]; rules.Check("gps", release, mixed) == nil {
		t.Error("one cluster's EXTRA passes with the others' ZONE")
	}
}

// everyMap lists the maps in which each key is missing, or has one of two values.
func everyMap(keys ...string) (all []map[string]string) {
	if len(keys) == 0 {
		return []map[string]string{{}}
	}
	for _, value := range []string{"", "1", "2"} {
		for _, rest := range everyMap(keys[1:]...) {
			if all = append(all, rest); value != "" {
				rest[keys[0]] = value
			}
		}
	}
	return all
}

func TestASignatureCoversExactlyWhatItsFileGivesSomeCluster(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	envs, labels, names := everyMap("A", "B", "C"), everyMap("ring", "zone", "kind"), []string{"mars", "moon", "io", "other"}
	for range 1000 {
		app := privileged()
		app.Env, app.Overrides = envs[random.IntN(len(envs))], []spec.Override{{Clusters: names[:1], Env: map[string]string{"A": "1", "B": "1"}}}
		for range random.IntN(6) {
			override := spec.Override{Env: envs[random.IntN(len(envs))]}
			for range random.IntN(3) {
				override.Clusters = append(override.Clusters, names[random.IntN(3)])
			}
			if len(override.Clusters) == 0 || random.IntN(2) == 0 {
				override.Labels = labels[1+random.IntN(len(labels)-1)]
			}
			app.Overrides = append(app.Overrides, override)
		}
		given := map[string]bool{}
		for _, name := range names {
			for _, has := range labels {
				given[fmt.Sprint(app.For(name, has).Env)] = true
			}
		}
		build := must(wire.Decode[signing.Build](wire.Encode(signing.NewBuild("gps", []digest.Sum{release}, app, nil))))
		run := app.For("other", nil)
		for _, run.Env = range envs {
			if err := build.Covers("gps", release, run, nil); (err == nil) != given[fmt.Sprint(run.Env)] {
				t.Fatalf("%v from %v under %+v: %v", run.Env, app.Env, app.Overrides, err)
			}
		}
	}
}

func TestASignatureWithoutLayersStillCoversItsFile(t *testing.T) {
	build := signing.NewBuild("gps", []digest.Sum{release}, privileged(), nil)
	build.Layers = nil
	for _, cluster := range []string{"mars", "moon"} {
		if err := build.Covers("gps", release, privileged().For(cluster, nil), nil); err != nil {
			t.Error(err)
		}
	}
}
