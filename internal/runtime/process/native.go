package process

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/cluster/agent/appdir"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/sorted"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/landlock"
	"lodestar/internal/runtime/shim"
)

// errNotApart is for a machine that has no way to keep apps from each other.
var errNotApart = errors.New("apps would share a user here, and the kernel has no Landlock to keep them from each other and from the node's keys; " +
	"run the agent as root, or on Linux 5.13 or later with Landlock on, or trust every app by setting appUser in its node.yaml")

// native launches a release's own programs, straight on the machine.
type native struct {
	*appdir.Tree
	config      Config
	accounts    accounts
	hasLandlock bool
	// path is the agent's PATH, less what apps cannot reach.
	path string
	// barrier is a directory on the way to the tree that apps may not enter, or "".
	barrier string
	// canMount is true if apps can be given mount namespaces.
	canMount bool
	// sharing is by a release's first byte. Of two users that come at once, one waits to link to the other's files.
	sharing [256]sync.Mutex
}

func openNative(config Config) (n *native, err error) {
	n = &native{config: config, hasLandlock: landlock.Available()}
	install := func(app string, id digest.Sum, dir string) error {
		if user, uses := strings.CutSuffix(app, usesSuffix); uses {
			return n.installUsed(user, id, dir)
		}
		runAs, err := n.accounts.of(app)
		if err != nil {
			return err
		}
		n.derive(app, id, dir, runAs)
		return n.install(id, dir, runAs)
	}
	copier := config.Copier
	if uid, _, err := lookUp(config.User); err != nil || uid == os.Geteuid() { // derive passes over such apps
		copier = nil
	}
	if n.Tree, err = appdir.OpenPerApp(config.Loop, config.Dir, install, copier); err != nil {
		return nil, err
	}
	n.Sweep(n.Path("tmp"), n.Clean)
	if n.accounts, err = openAccounts(config.User, n.Path("users")); err != nil {
		return nil, err
	}
	if n.accounts.register == "" && n.hasLandlock && !landlock.RenamesAcross() {
		config.Loop.Log().Warn("before Linux 5.19, apps that share a user cannot rename or link a file into another directory; run the agent as root, with no appUser")
	}
	uid := n.accounts.common.uid
	if n.accounts.register != "" {
		uid = firstAppID
	}
	if n.accounts.common == agentsOwn {
		n.path = os.Getenv("PATH")
		// Its apps have its user, and could otherwise read its keys from its memory.
		return n, unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0)
	}
	n.closeShared()
	n.path = strings.Join(slices.DeleteFunc(filepath.SplitList(os.Getenv("PATH")), func(folder string) bool {
		return !filepath.IsAbs(folder) || outermostBarrier(folder, uid) != ""
	}), ":")
	n.barrier = outermostBarrier(n.Path(), uid)
	err = shim.OnDoomedThread(func() error {
		if err := OwnMounts(); err != nil {
			return err
		}
		return tunnel(n.barrier, n.Path(), nil)
	})
	n.canMount = err == nil
	if err != nil && n.barrier != "" {
		return nil, fmt.Errorf("apps cannot enter %s (%w); run chmod o+x on it, or move the agent's data", n.barrier, err)
	}
	return n, nil
}

// derive begins a new directory from the one that an app got last. An app that has the
// agent's user is passed over, since it may have written to that.
func (n *native) derive(app string, id digest.Sum, dir string, runAs account) {
	if _, err := os.Lstat(dir); n.config.Derive == nil || runAs.uid <= 0 || err == nil {
		return
	}
	var kept release.Laid
	var newest time.Time
	for other, keptDir := range n.Installed {
		if info, err := os.Lstat(keptDir); err == nil && keptDir == n.ReleaseFor(app, other) && info.ModTime().After(newest) && !n.MayBeWritten(keptDir) {
			kept, newest = release.Laid{Release: other, Dir: keptDir}, info.ModTime()
		}
	}
	if spare := n.Spare(dir); kept.Dir != "" || spare.Dir != "" {
		n.Warn("cannot lay a release out beside the last", n.config.Derive(id, dir, kept, spare, runAs.uid, runAs.gid))
	}
}

// install lays out a release that no other user can enter.
func (n *native) install(id digest.Sum, dir string, runAs account) error {
	if err := n.CheckQuickly(dir, func() error { return n.config.Install(id, dir, runAs.uid, runAs.gid) }); err != nil || runAs == agentsOwn {
		return err
	}
	return openTo(dir, runAs)
}

func openTo(dir string, runAs account) error {
	return errors.Join(os.Lchown(dir, -1, runAs.gid), os.Chmod(dir, 0o750))
}

// closeShared leaves to the common user the releases that 1.0 laid out for anyone to read.
func (n *native) closeShared() {
	for id, dir := range n.Installed {
		if dir == n.Release(id) {
			n.Warn("cannot close a release to other apps", openTo(dir, n.accounts.common))
		}
	}
}

func (n *native) accountFor(launch Launch) (account, error) {
	if launch.common {
		return n.accounts.common, nil
	}
	return n.accounts.of(launch.App)
}

func (n *native) Plan(launch Launch) (Plan, error) {
	runAs, err := n.accountFor(launch)
	if err != nil {
		return Plan{}, err
	}
	if !IsAppUser(runAs.uid) && !n.hasLandlock && n.config.User == "" && !launch.common {
		return Plan{}, errNotApart
	}
	if err := n.WithRoom(func() error { return n.makeTemp(launch.ID, runAs) }); err != nil {
		return Plan{}, Unfit(err)
	}
	if err := launch.ProvideVolumes(runAs.uid, runAs.gid); err != nil {
		return Plan{}, err
	}
	env := n.environment(launch, runAs)
	request, err := n.request(launch, runAs, env, launch.Command())
	request.Signal = launch.StopSignal("")
	if !launch.Hook {
		request.Kind = shim.Service
	}
	// A hook or a health command may have to signal its app's instance, which Landlock cannot tell from another's.
	if request.Landlock != nil {
		request.Landlock.OwnSignals = !launch.Hook || launch.Spec.RunsOnce()
	}
	request.Env = append(request.Env, Marker(launch.ID))
	// A capability means nothing in a user namespace, so a restore that has one is only watched.
	if launch.Restore && runAs == agentsOwn && len(request.Capabilities) == 0 && shim.CanFreezeMounts() {
		request.Self = &shim.User{UID: uint32(os.Geteuid()), GID: uint32(os.Getegid())}
	}
	start := func(cmd *exec.Cmd) error {
		var files unix.Stat_t
		if runAs != agentsOwn && unix.Stat(launch.Files, &files) == nil && int(files.Gid) != runAs.gid { // it was laid out for the app's other user
			n.Forget(launch.Files)
			if err := n.install(launch.Release, launch.Files, runAs); err != nil {
				return err
			}
		}
		err := n.WithRoom(func() error {
			return errors.Join(launch.WriteConfig(env, 0o400, runAs.uid, runAs.gid), n.writeUsers(launch, runAs))
		})
		if err != nil {
			return Unfit(err)
		}
		if request.Self != nil {
			shim.FreezeMounts(cmd)
		}
		return n.enclose(launch, cmd)
	}
	return Plan{UID: runAs.uid, GID: runAs.gid, Request: request, Start: start}, err
}

func (n *native) Check(ctx context.Context, launch Launch) error {
	runAs, err := n.accountFor(launch)
	if err != nil {
		return err
	}
	request, err := n.request(launch, runAs, n.environment(launch, runAs), launch.Spec.Health.Exec)
	if err != nil {
		return err
	}
	request.Memory = int64(launch.Spec.Resources.Memory)
	return shim.RunCheck(ctx, shim.Command("check of "+launch.ID), func(cmd *exec.Cmd) error { return n.enclose(launch, cmd) }, request)
}

func (n *native) Clean(id string) error {
	n.unlinkTemp(id)
	return release.Remove(n.temp(id))
}

func (n *native) environment(launch Launch, runAs account) map[string]string {
	defaults := map[string]string{"PATH": n.path, "HOME": launch.Data, "TMPDIR": n.shortTemp(launch.ID)}
	if IsAppUser(runAs.uid) {
		defaults["USER"], defaults["LOGNAME"] = launch.App, launch.App
	}
	return launch.Environment(defaults)
}

// request describes a command that runs in the release's directory.
func (n *native) request(launch Launch, runAs account, env map[string]string, command []string) (r shim.Request, err error) {
	r = shim.Request{Args: launch.Expand(command, env), Env: List(env), Dir: launch.Files, Umask: new(launch.Umask())}
	if r.Path, err = lookPath(r.Args[0], env["PATH"], r.Dir); err != nil {
		return r, err
	}
	groups, err := launch.HostGroups()
	if err != nil {
		return r, err
	}
	for _, capability := range launch.Spec.Capabilities {
		r.Capabilities = append(r.Capabilities, uintptr(capability.Number()))
	}
	if runAs != agentsOwn {
		r.User = &shim.User{UID: uint32(runAs.uid), GID: uint32(runAs.gid), Groups: groups}
		const firstOpenPort = 1024
		if launch.Port < firstOpenPort && holds(unix.CAP_NET_BIND_SERVICE) {
			r.Capabilities = append(r.Capabilities, unix.CAP_NET_BIND_SERVICE)
		}
	}
	for _, capability := range launch.Spec.Capabilities {
		if !holds(capability.Number()) {
			return r, Unfit(fmt.Errorf("this machine's agent lacks the capability %s, so it cannot pass it on", capability.Name()))
		}
	}
	if !IsAppUser(runAs.uid) && n.hasLandlock {
		r.Landlock = n.rules(launch)
	}
	return r, nil
}

// holds reports whether the agent has a capability.
func holds(capability int) bool {
	var sets [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return err == nil && capability >= 0 && sets[capability/32].Permitted&(1<<(capability%32)) != 0
}

// rules leave out the log's directory, where a link could make the agent read out its own keys.
func (n *native) rules(launch Launch) *landlock.Rules {
	rules := &landlock.Rules{
		Hidden: append([]string{n.Path()}, n.config.Hidden...),
		Shown:  []string{launch.Services, n.Own("run", launch.ID)},
		Own:    []string{launch.Files, launch.Data, n.temp(launch.ID)},
	}
	if len(launch.Spec.Outbox) > 0 {
		rules.Own = append(rules.Own, launch.Outbox)
	}
	rules.Shown = append(rules.Shown, sorted.Values(launch.Used)...)
	for _, volume := range spec.HostVolumes(launch.Spec) {
		rules.Volumes = append(rules.Volumes, landlock.Volume{Path: volume.Source(), ReadOnly: volume.ReadOnly})
	}
	return rules
}

// enclose starts a shim with the mounts and cores that a launch may have.
func (n *native) enclose(launch Launch, cmd *exec.Cmd) error {
	return shim.OnDoomedThread(func() error {
		if n.canMount {
			if err := n.mount(launch); err != nil {
				return err
			}
		}
		if err := launch.keepToCores(); err != nil {
			return err
		}
		return cmd.Start()
	})
}

// lookPath is exec.LookPath for the instance's own PATH and directory.
func lookPath(name, path, dir string) (string, error) {
	if strings.Contains(name, "/") {
		return name, nil
	}
	for _, folder := range filepath.SplitList(path) {
		if !filepath.IsAbs(folder) {
			folder = filepath.Join(dir, folder)
		}
		if found, err := exec.LookPath(filepath.Join(folder, name)); err == nil {
			return found, nil
		}
	}
	return "", fmt.Errorf("%s is not on the machine's PATH; write ./%[1]s for a file of the release", name)
}
