package ground

import (
	"slices"
	"strconv"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// Cargo is what a cluster lacks, for carried media.
type Cargo struct {
	// Notices are its intents and its unanswered one-offs, signed.
	Notices [][]byte
	// Releases are those that they need, and those that it has lost.
	Releases []digest.Sum
	// Lost are those of them that no notice needs. The ground may have lost them too.
	Lost []digest.Sum
	// Seal seals the key of the media to the cluster. It is nil if they go in the clear.
	Seal func(label string, secret []byte) ([]byte, error)
}

// Export lists what a cluster lacks. The links then leave those releases out,
// until a report that comes after the journey says that they have not arrived.
// With no journey, they go on sending, and take up what earlier exports had.
func (g *Ground) Export(caller api.Caller, cluster string, journey time.Duration, done func(Cargo, error)) {
	g.read(func(err error) {
		if err == nil && g.elsewhere() {
			err = api.Errorf(api.Conflict, "%s", elsewhereText)
		}
		if err != nil {
			done(Cargo{}, err)
			return
		}
		carry := ledger.Carry{Cluster: cluster, Generations: map[string]uint64{}, Until: g.config.Node.Now().Add(journey).Unix()}
		var cargo Cargo
		if site := g.ledger.Site(cluster); site != nil && !site.RelayOrGround {
			for _, pair := range site.Pairs() {
				if caller.May(api.Deployer, pair.App, cluster) {
					g.addCargo(&cargo, pair)
					if journey > 0 || pair.Carried != 0 {
						carry.Generations[pair.App] = pair.Newest().Generation
					}
				}
			}
			g.addOneOffs(&cargo, caller, site)
			for _, calendar := range g.outbox.calendar(site) {
				g.addNotice(&cargo, calendar)
			}
		}
		if journey <= 0 {
			carry.Until = 0
		}
		slices.SortFunc(cargo.Releases, digest.Sum.Compare)
		cargo.Releases = slices.Compact(cargo.Releases)
		g.propose(ledger.Command{Caller: &caller, Carry: &carry}, func(_ uint64, err error) { done(cargo, err) })
	})
}

func (g *Ground) addCargo(cargo *Cargo, pair *ledger.Pair) {
	fleet := g.ledger.Fleet()
	needed, unsent, lost := pair.Shipped(), pair.Unsent(), g.ledger.Lost(pair)
	var releases []digest.Sum
	blank := pair.Site().AsksForEpoch() // its last report no longer says what it has
	if ran := pair.Steps[0]; len(pair.Steps) > 1 && !ran.Release.IsZero() && pair.Regains(ran) && !slices.Contains(lost, ran.Release) {
		lost = append(lost, ran.Release)
	}
	for _, step := range pair.Steps {
		_, held := pair.Holding(step.Release)
		if ran := step.Outcome.State == message.Running; blank && held && (ran || step.Among(needed)) {
			lost = append(lost, step.Release)
		}
		if !step.Among(needed) && !step.Among(unsent) || g.ledger.MayBeWithdrawn(pair, step) {
			continue
		}
		if held && step.Among(needed) && pair.Open(step) && !pair.Retains(step) {
			releases = append(releases, step.Release)
		}
		if pair.Begun(step) && !blank {
			continue
		}
		// Its stamp is the lowest of the term, so only in a slot of its own is a revision news.
		key := g.outbox.intentKey(pair, step.Generation)
		if step.Revision > 0 {
			key += "/" + strconv.FormatUint(uint64(step.Revision), 10)
		}
		g.addNotice(cargo, notice{slot{message.KindIntent, fleet.Node(pair.Cluster), key}, g.ledger.IntentToSend(pair, step)})
	}
	lost = slices.DeleteFunc(lost, func(id digest.Sum) bool { return slices.Contains(releases, id) })
	cargo.Releases, cargo.Lost = slices.Concat(cargo.Releases, releases, lost), append(cargo.Lost, lost...)
	if to := fleet.Node(pair.Cluster); len(releases)+len(lost) > 0 && !message.Public(pair.App) {
		seal := sealer(g)
		cargo.Seal = func(label string, secret []byte) ([]byte, error) { return seal(to, label, secret) }
	}
}

// addOneOffs adds those that the caller could have asked for.
func (g *Ground) addOneOffs(cargo *Cargo, caller api.Caller, site *ledger.Site) {
	for i, n := range g.outbox.oneOffs(site) {
		if app := site.OneOffs[i].App; caller.CheckAdmin() == nil || app != "" && caller.May(api.Deployer, app, site.Name) {
			g.addNotice(cargo, n)
		}
	}
}

func (g *Ground) addNotice(cargo *Cargo, n notice) {
	cargo.Notices = append(cargo.Notices, message.Sign(message.Notice{
		Slot:  message.Slot{Kind: n.kind, From: g.ledger.Fleet().Spec.Ground.Node, To: n.to, Key: n.key},
		Stamp: g.stamp(g.group.Status()),
		Body:  wire.Encode(n.body),
	}, g.config.Keys))
}
