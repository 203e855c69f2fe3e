package process

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/disk/files"
)

// An instance that serves keeps its data, whatever starts beside it: a hook, or its successor in a surge. Either may fail.

// takeData gives the app's data to the plan's user. A guest of another user gets it through views. Where there can
// be none, it owns the data until it ends, if share allows that. What a root container has is left to a root hook as that container arranged it.
func (in *instance) takeData(plan Plan) error {
	data := in.data()
	owner, absent := ownerOf(data.dir)
	isGuest := absent == nil && (in.Instance.Hook || in.Beside != "" && !in.AsRoot)
	isPlain := owner.uid != 0 && !data.isMarked()
	switch {
	case !isGuest:
	case in.AsRoot && isPlain:
		in.Lender = &[2]int{owner.uid, owner.gid}
	case plan.UID < 0:
	case isPlain:
		// A volume or a box that is new must be the owner's too, or a view would show it to the guest as another user's.
		if err := cmp.Or(data.giveTo(owner.uid, owner.gid), in.provideOutbox()); err != nil {
			return err
		}
		if shared, err := in.share(owner, plan); err != nil || shared {
			return err
		}
	default:
		if shared, err := in.shareWithRoot(plan); err != nil || shared {
			return err
		}
	}
	if err := in.save(); err != nil { // the next agent must know of a Lender
		return err
	}
	switch err := data.giveTo(plan.UID, plan.GID); {
	case err != nil:
		return err
	case in.AsRoot:
		return data.mark()
	case in.Instance.Hook: // a root container may still run beside it
		return nil
	}
	return data.unmark()
}

var errTakesData = errors.New("its user differs from that of the instance that serves, which would lose its data meanwhile, " +
	"since this machine cannot map users there, as on NFS or before Linux 5.12; change the user in a deploy with no hook and no maxSurge")

// share reports whether a guest can use an owner's files as they are. Otherwise that owner is its Lender, unless
// it serves. Going back is never refused, since the instance that serves may be the very trouble.
func (in *instance) share(owner account, plan Plan) (shared bool, err error) {
	if owner.uid != plan.UID {
		in.views, err = openViews(in.data().dirs(), owner, account{plan.UID, plan.GID})
	}
	switch {
	case err == nil:
		return true, nil
	case in.joinsServer && !in.Instance.Rollback && !in.Instance.Reverts:
		return false, errTakesData
	}
	in.runtime.Warn("an app's data is its hook's or successor's alone while that runs", err)
	in.Lender = &[2]int{owner.uid, owner.gid}
	return false, nil
}

// shareWithRoot is share for what a root container has had. Most such give their files to a user, and become that user. So that
// one is the owner, and gets root's files too, which root reaches all the same. If there is no such user, root is the Lender.
func (in *instance) shareWithRoot(plan Plan) (shared bool, err error) {
	data := in.data()
	server, found := data.server(plan.UID)
	if !found {
		in.Lender = &[2]int{}
		return false, nil
	}
	err = in.provideOutbox()
	for _, dir := range data.dirs() {
		if top, _ := ownerOf(dir); top.uid == 0 || top.uid == server.uid {
			err = cmp.Or(err, files.Give(dir, server.uid, -1, func(owner int) bool { return owner == 0 }))
		}
	}
	if err != nil {
		return false, err
	}
	return in.share(server, plan)
}

// server is the guest, if that has one of the directories. Otherwise it is the owner of the first that is not root's, or else of the first such file in them.
func (d appData) server(guest int) (user account, found bool) {
	for _, dir := range d.dirs() {
		user, _ = ownerOf(dir)
		if user.uid == guest && guest != 0 {
			return user, true
		}
	}
	for _, dir := range d.dirs() {
		user, _ = ownerOf(dir)
		if user.uid != 0 {
			return user, true
		}
	}
	for _, dir := range d.dirs() {
		root, err := os.OpenRoot(dir)
		if err != nil {
			continue
		}
		_ = files.Walk(root, func(_ string, info fs.FileInfo) error { // what cannot be read cannot be given either
			if stat := info.Sys().(*syscall.Stat_t); stat.Uid != 0 {
				user, found = account{int(stat.Uid), int(stat.Gid)}, true
				return fs.SkipAll
			}
			return nil
		})
		root.Close()
		if found {
			break
		}
	}
	return user, found
}

// returnData follows a guest, since the old instance still runs, and goes on if that has failed.
func (in *instance) returnData() (err error) {
	data := in.data()
	if in.AsRoot && in.Instance.Hook {
		err = data.mark() // the old instance may have been restarted meanwhile
	}
	hasSucceeded := !in.Instance.Hook && unix.Access(in.runtime.Own("instances", in.Beside), unix.F_OK) != nil
	if in.Lender == nil || hasSucceeded {
		return err
	}
	if err := errors.Join(err, data.giveTo(in.Lender[0], in.Lender[1])); err != nil || !in.AsRoot {
		return err
	}
	return data.unmark()
}
