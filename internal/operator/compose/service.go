package compose

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/compose-spec/compose-go/v2/types"
	"github.com/distribution/reference"

	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/spec"
)

// conversion is that of one service.
type conversion struct {
	*project
	result Service
	// rest is what has yet to be converted.
	rest types.ServiceConfig
	file spec.AppFile
	app  *spec.App
	// sources has the path of each of the app's files whose text is not written out.
	sources map[string]string
}

// take strikes a value out, and gives it.
func take[T any](value *T) T {
	taken := *value
	*value = *new(T)
	return taken
}

func (c *conversion) note(key, format string, args ...any) {
	if note := (Note{key, fmt.Sprintf(format, args...)}); !slices.Contains(c.result.Notes, note) {
		c.result.Notes = append(c.result.Notes, note)
	}
}

func (p *project) convert(name string) Service {
	c := &conversion{project: p, result: Service{Name: name, secrets: map[string]string{}}, file: spec.NewAppFile(), sources: map[string]string{}}
	c.app, c.file.Metadata.Name, c.file.Spec.Targets = &c.file.Spec.App, appName(name), p.targets
	c.app.Runtime, c.app.Env, c.app.Files, c.app.Hosts = spec.Container, map[string]string{}, map[string]spec.File{}, map[string]string{}
	c.file.Spec.Secrets, c.file.Secrets = map[string]spec.SecretSource{}, spec.Secrets{}
	steps := []func() error{c.checkPaths, c.begin, c.refuse, c.image, c.command, c.environment, c.ports, c.names, c.mounts, c.secretFiles, c.configs, c.limits, c.rights, c.finish}
	for _, step := range steps {
		if err := step(); err != nil {
			return Service{Name: name, Refusal: err.Error()}
		}
	}
	return c.result
}

// checkPaths refuses one that has each cluster's name in it, which would be taken for a path that is not there.
func (c *conversion) checkPaths() error {
	service := c.Services[c.result.Name]
	var paths []string
	for _, file := range service.EnvFiles {
		paths = append(paths, file.Path)
	}
	for _, mount := range service.Volumes {
		paths = append(paths, mount.Source)
	}
	for _, use := range service.Configs {
		paths = append(paths, c.Configs[use.Source].File)
	}
	at := slices.IndexFunc(paths, spec.NamesCluster)
	if at >= 0 {
		return fmt.Errorf("%s: only a secret's path may name the cluster; make this a secret, or convert for one cluster and give the others overrides", paths[at])
	}
	return nil
}

// begin gives the conversion a copy of its service.
func (c *conversion) begin() (err error) {
	c.rest, err = c.withEnvFiles(c.result.Name)
	return err
}

// withEnvFiles is a copy of a service, with those read.
func (p *project) withEnvFiles(name string) (types.ServiceConfig, error) {
	service := p.Services[name]
	service.EnvFiles = slices.Clone(service.EnvFiles)
	for i, file := range service.EnvFiles {
		service.EnvFiles[i].Path = p.local(file.Path)
	}
	alone, err := types.Project{Services: types.Services{name: service}, Environment: p.Environment}.WithServicesEnvironmentResolved(true)
	if err != nil {
		return service, err
	}
	return alone.Services[name], nil
}

// refuse stops at what would leave the service unable to do its work, or unsafe.
func (c *conversion) refuse() error {
	for _, other := range slices.Sorted(maps.Keys(c.Services)) {
		if other != c.result.Name && appName(other) == c.file.Metadata.Name {
			return fmt.Errorf("it and %s would both be the app %s; rename one", other, c.file.Metadata.Name)
		}
	}
	usesDocker := func(v types.ServiceVolumeConfig) bool { return strings.HasSuffix(v.Source, "docker.sock") }
	switch mode := cmp.Or(take(&c.rest.NetworkMode), take(&c.rest.Net)); {
	case c.rest.Provider != nil:
		return errors.New("provider: it is no container")
	case c.rest.Privileged:
		return errors.New("privileged: no container gets all of its machine; name the devices and cap_add that it needs")
	case c.rest.UseAPISocket || slices.ContainsFunc(c.rest.Volumes, usesDocker):
		return errors.New("volumes: it talks to Docker's socket, and the machines run no Docker")
	case len(c.rest.VolumesFrom) > 0:
		return errors.New("volumes_from: name the volumes that it shares")
	case mode != "" && mode != "host" && mode != "bridge":
		return fmt.Errorf("network_mode: %s would confine its traffic, and a container has its machine's network", mode)
	}
	return nil
}

func (c *conversion) image() error {
	image := take(&c.rest.Image)
	if take(&c.rest.Build) != nil {
		c.file.Spec.Artifact = "images/" + c.file.Metadata.Name + ".tar"
		c.note("build", "nothing is built for you. Run `docker compose build %s`, and then beside the app file `docker save %s -o %s`",
			c.result.Name, cmp.Or(image, c.Name+"-"+c.result.Name), c.file.Spec.Artifact)
		return nil
	}
	if _, err := reference.ParseNormalizedNamed(image); err != nil {
		return fmt.Errorf("image: %q: %w", image, err)
	}
	c.file.Spec.Artifact = spec.RegistryPrefix + image
	return nil
}

// isJob reports whether some service waits for another to end.
func (p *project) isJob(name string) bool {
	for _, other := range p.Services {
		if other.DependsOn[name].Condition == types.ServiceConditionCompletedSuccessfully {
			return true
		}
	}
	return false
}

func (c *conversion) command() error {
	entrypoint, command, restart := take(&c.rest.Entrypoint), take(&c.rest.Command), take(&c.rest.Restart)
	c.app.WorkingDir = cleanPath(take(&c.rest.WorkingDir))
	c.app.Stop.Signal = take(&c.rest.StopSignal)
	if grace := take(&c.rest.StopGracePeriod); grace != nil {
		c.app.Stop.Grace = spec.Duration(max(time.Duration(*grace), time.Millisecond))
	}
	isJob := c.isJob(c.result.Name)
	switch {
	case len(entrypoint)+len(command) == 0 && (isJob || entrypoint != nil || command != nil):
		return errors.New("command: give the whole of what it runs as its entrypoint, since its image is not read here")
	case entrypoint != nil:
		c.app.Command = escapeAll(slices.Concat(entrypoint, command))
	case isJob:
		c.app.Command = escapeAll(command)
		c.note("command", "a job runs without its image's ENTRYPOINT. If it needs that, put it first")
	default:
		c.app.Args = escapeAll(command)
	}
	if isJob {
		c.file.Kind = "Job"
		c.note("depends_on", "another service waits for it to end, so it is a job. It runs once for each change of its file")
		return nil
	}
	if restart == "" || restart == types.RestartPolicyNo || strings.HasPrefix(restart, types.RestartPolicyOnFailure) {
		c.note("restart", "an app is restarted whenever it ends. For one that runs once, write kind: Job")
	}
	c.health()
	return nil
}

func hasHealthCheck(service types.ServiceConfig) bool {
	check := service.HealthCheck
	return check != nil && !check.Disable && len(check.Test) > 0 && check.Test[0] != "NONE"
}

func (c *conversion) health() {
	check := c.rest.HealthCheck
	if check == nil {
		return
	}
	switch test := take(&check.Test); {
	case take(&check.Disable) || len(test) == 0 || test[0] == "NONE":
	case test[0] == "CMD-SHELL":
		c.app.Health.Exec = escapeAll([]string{"/bin/sh", "-c", strings.Join(test[1:], " ")})
	default:
		c.app.Health.Exec = escapeAll(test[1:])
	}
	if wait := take(&check.StartPeriod); wait != nil {
		c.app.Rollout.Deadline += spec.Duration(*wait)
	}
}

func (c *conversion) limits() error {
	memory, cpus, replicas := take(&c.rest.MemLimit), take(&c.rest.CPUS), take(&c.rest.Scale)
	if deploy := c.rest.Deploy; deploy != nil {
		replicas = cmp.Or(take(&deploy.Replicas), replicas)
		if limits := deploy.Resources.Limits; limits != nil {
			memory, cpus = cmp.Or(take(&limits.MemoryBytes), memory), cmp.Or(float32(take(&limits.NanoCPUs)), cpus)
		}
		if deploy.Mode == "global" || deploy.Mode == "replicated" {
			replicas = map[string]*int{"global": new(int(spec.All)), "replicated": replicas}[take(&deploy.Mode)]
		}
	}
	if replicas != nil && *replicas != 1 {
		c.app.Replicas = spec.Replicas(*replicas)
		c.note("replicas", "each runs on another machine, with volumes of its own")
	}
	c.app.Resources = spec.Resources{Memory: units.Size(memory), CPU: math.Round(float64(cpus)*1000) / 1000}
	if !c.app.Resources.IsZero() {
		c.note("resources", "its limits are reserved too, so a machine must have that much free")
	}
	return nil
}

func (c *conversion) rights() error {
	c.app.User = take(&c.rest.User)
	for _, name := range take(&c.rest.CapAdd) {
		switch capability := spec.Capability(name); {
		case capability.Name() == "NET_BIND_SERVICE": // every container has it
		case capability.Number() < 0:
			c.note("cap_add", "%s is not kept. Name each capability", name)
		default:
			c.app.Capabilities = append(c.app.Capabilities, capability)
		}
	}
	for _, device := range take(&c.rest.Devices) {
		c.app.Devices = append(c.app.Devices, device.Source)
		if device.Target != device.Source || !strings.Contains(device.Permissions, "rw") {
			c.note("devices", "%s keeps its own path, and can be read and written", device.Source)
		}
	}
	// Every container is denied new privileges.
	c.rest.SecurityOpt = slices.DeleteFunc(c.rest.SecurityOpt, func(option string) bool {
		return strings.HasPrefix(option, "no-new-privileges") && !strings.HasSuffix(option, "false")
	})
	if _, changesUser := c.app.Env["PUID"]; changesUser && c.app.User == "" {
		c.note("environment.PUID", "an image that takes this begins as root. It may need user: root")
	}
	return nil
}

func (c *conversion) finish() (err error) {
	if _, set := c.app.Env["HOME"]; c.app.Stateful && !set {
		c.app.Env["HOME"] = "$(HOME)" // the image's, which Compose does not keep either
	}
	if _, isSecret := c.file.Secrets[spec.ProjectVariable]; !isSecret {
		c.app.Env[spec.ProjectVariable] = cmp.Or(c.app.Env[spec.ProjectVariable], c.Name)
	}
	if err := cmp.Or(c.file.Validate(), c.file.Secrets.Validate(*c.app)); err != nil {
		return fmt.Errorf("its app would be refused: %w", err)
	}
	if why := c.app.Privilege(); why != "" {
		c.note("privilege", "deploying it takes a privileged token, since %s", why)
	}
	c.rest.Profiles, c.rest.Extends = nil, nil // the library has acted on these
	c.noteRest("", c.rest)
	for _, key := range slices.Sorted(maps.Keys(c.rest.Extensions)) {
		c.note(key, "not kept")
	}
	c.result.text, err = c.text()
	return err
}

// instead says what takes the place of the commonest keys that are not kept.
var instead = map[string]string{
	"healthcheck.interval": "a check runs every second, and every ten once the instance is proven",
	"healthcheck.timeout":  "a check may take five seconds",
	"healthcheck.retries":  "three failures in a row make it unhealthy",
	"hostname":             "it has its machine's",
	"init":                 "its command is process 1",
	"labels":               "no proxy or other tool can read them",
	"logging":              "`lodestar logs` has its output",
	"pull_policy":          "each apply looks the image up",
	"read_only":            "each start gets a fresh writable layer",
	"shm_size":             "/dev/shm has 64 MiB",
	"sysctls":              "set them on the machine",
	"tmpfs":                "what is written there goes to the disk, and lasts for one start",
}

// noteRest lists each key that is still set in a part of the service.
func (c *conversion) noteRest(key string, part any) {
	var value any
	text, err := json.Marshal(part)
	if err := cmp.Or(err, json.Unmarshal(text, &value)); err != nil {
		value = true
	}
	section, isSection := value.(map[string]any)
	switch {
	case value == nil:
	case instead[key] != "":
		c.note(key, "not kept: %s", instead[key])
	case isSection:
		for _, name := range slices.Sorted(maps.Keys(section)) {
			c.noteRest(strings.TrimPrefix(key+"."+name, "."), section[name])
		}
	default:
		c.note(key, "not kept")
	}
}
