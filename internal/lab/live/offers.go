package live

import (
	"fmt"
	"os"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/lab/artifact"
	"lodestar/internal/lab/play"
	"lodestar/internal/lab/scenario"
)

// playOffers sends the builds of this host's apps ahead, each app's in order. The run does not wait for them, since a build may be lost.
func (o *operators) playOffers() {
	for i, app := range o.Scenario.Apps {
		if o.Hosts.Owns(i) {
			o.nextOffer(slices.DeleteFunc(slices.Clone(o.Scenario.Offers), func(offer scenario.Offer) bool { return offer.App != app.Name }))
		}
	}
}

func (o *operators) nextOffer(queue []scenario.Offer) {
	if len(queue) == 0 {
		return
	}
	offer := queue[0]
	dir := o.stage.Scratch(fmt.Sprintf("%s.offer.%d", offer.App, offer.Line))
	o.clock.At(offer.Time()-o.writingTime(offer.App), func() {
		if err := o.versionOf(offer).Write(dir); err != nil {
			o.fail(fmt.Errorf("making offer %d: %w", offer.Line, err))
			return
		}
		o.clock.At(offer.Time(), func() {
			if err := o.sendAhead(offer, dir); err != nil && o.ctx.Err() == nil {
				o.say("offer %d was not sent ahead: %v", offer.Line, err)
			}
			if err := os.RemoveAll(dir); err != nil {
				o.fail(err)
			}
			o.nextOffer(queue[1:])
		})
	})
}

// writingTime is ample for making up one version of an app.
func (o *operators) writingTime(app string) time.Duration {
	const slowestBytesPerSecond = 20e6
	seconds := 2 + float64(o.Scenario.App(app).Size)/slowestBytesPerSecond
	return time.Duration(seconds * o.Speed * float64(time.Second))
}

func (o *operators) versionOf(offer scenario.Offer) artifact.Version {
	history := historyOf(o.Scenario.Deploys()[offer.App], offer.Version)
	if offer.Change > 0 {
		history = append(history, offer.Edit())
	}
	return o.edited(offer.App, history)
}

// historyOf lists those of an app's deploys whose changes make a version.
func historyOf(deploys []*scenario.Op, version int) (history []*scenario.Op) {
	for ; version > 0; version = history[0].Parent() {
		history = slices.Insert(history, 0, deploys[version-1])
	}
	return history
}

func (o *operators) edited(name string, history []*scenario.Op) artifact.Version {
	app := o.Scenario.App(name)
	version := artifact.App{Seed: o.Scenario.Seed, Name: app.Name, Kind: string(app.Kind), Size: int64(app.Size)}.Version()
	for _, deploy := range history {
		version = version.Edit(deploy.Version, deploy.Change)
	}
	return version
}

func (o *operators) sendAhead(offer scenario.Offer, dir string) error {
	files, err := release.Open(o.ctx, dir)
	if err != nil {
		return err
	}
	defer files.Close()
	program := play.Program{Command: []string{o.stage.Program, "lab", "app"}}
	_, err = o.client.SendAhead(o.ctx, program.Build(offer, digest.Sum{}), api.Artifacts{"": files}, nil)
	return err
}
