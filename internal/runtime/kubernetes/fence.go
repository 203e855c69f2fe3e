package kubernetes

import (
	"context"
	"errors"
	"time"

	"lodestar/internal/runtime/kube"
)

// One instance at a time holds an app. Another may still be alive, on a machine that was frozen or cut off.

var errOvertaken = errors.New("another machine has taken the app over")

const (
	// overwritten holds an app whose objects an instance may have written after it was overtaken.
	overwritten = "overwritten"
	ownUpWait   = 10 * time.Second
)

func (in *instance) holds(v *inventory) bool {
	return v.Holder == in.ID && v.Generation <= in.Generation
}

// held loads the inventory. It fails for an instance that was cut off while
// another began, which would otherwise undo newer work.
func (in *instance) held(ctx context.Context) (*inventory, error) {
	v, err := loadInventory(ctx, in.client, in.App)
	if err != nil {
		return nil, err
	} else if !in.holds(v) {
		return nil, errOvertaken
	}
	in.made = nil
	return v, nil
}

// noteWrite follows an apply. live is nil if that failed.
func (in *instance) noteWrite(before, live kube.Object) {
	if in.wrote = true; live != nil && live.Text("metadata", "uid") != before.Text("metadata", "uid") && kube.IsAsMade(live) {
		in.made = live
	}
}

// mayFollow fails once the objects are no longer the instance's version. It then ends, and the next
// asks the controllers. While another machine holds the same version, they will stop one of the two.
// If this one stays as the last good one, it has to apply again, since its pods pull from the other.
func (in *instance) mayFollow(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	v, err := loadInventory(ctx, in.client, in.App)
	switch {
	case err != nil:
		return err
	case in.holds(v) || v.Format == 0: // to start again with no inventory would be to install again
		in.wrote = false
		return nil
	case v.Holder == overwritten || v.Change.Version != in.version():
		return errOvertaken
	case in.followsSince.IsZero():
		in.wrote, in.followsSince = false, time.Now()
	case in.confirmed() && time.Since(in.followsSince) > in.deadline():
		return errOvertaken
	}
	return nil
}

// ownUp ends an instance. If it was held up while it applied, it may have written over another version,
// whose instance must then apply that again. An object that it made then is listed, for that to prune.
// If the app has been removed meanwhile, nobody else will.
func (in *instance) ownUp(ctx context.Context) {
	if !in.wrote {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), ownUpWait)
	defer cancel()
	err := in.await(ctx, func() error {
		v, err := loadInventory(ctx, in.client, in.App)
		if err != nil || v.Change.Version == in.version() {
			return err
		}
		if in.hasStray(ctx, v) {
			v.add(in.made.Ref())
		} else if v.Holder == "" {
			return nil
		}
		if v.Holder != "" {
			v.Holder = overwritten
			return v.save(ctx)
		}
		// As for a failed install, no claim goes with it.
		wasBack := v.Change.Back
		v.Generation, v.Change.Back = max(v.Generation, in.Generation), true
		if err := v.save(ctx); err != nil {
			return err
		}
		if err := in.runtime.withdraw(in.App, v.Generation, false, false); err != nil || wasBack {
			return err
		}
		return in.resumeRemoval(ctx, v.Change.Run)
	})
	if err != nil {
		in.say("cannot undo what it may have written late: %v", err)
	}
}

// resumeRemoval makes a removal a plain one again once the stray has gone, or a purge would give claims back.
func (in *instance) resumeRemoval(ctx context.Context, run string) error {
	v, err := loadInventory(ctx, in.client, in.App)
	if err != nil || v.Format == 0 || v.Change.Run != run || lists(v.Objects, in.made.Ref()) {
		return err
	}
	v.Change.Back = false
	return v.save(ctx)
}

// hasStray reports whether an object that the instance has just made is still there, and in no inventory.
func (in *instance) hasStray(ctx context.Context, v *inventory) bool {
	if in.made == nil || lists(v.Objects, in.made.Ref()) {
		return false
	}
	live, _ := in.live(ctx, in.made.Ref())
	return live.Text("metadata", "uid") == in.made.Text("metadata", "uid")
}
