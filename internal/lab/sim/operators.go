package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground"
	"lodestar/internal/ground/status"
	"lodestar/internal/lab/play"
	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/spec"
)

// appProgram is as long as a real app's commands, since intents carry it.
var appProgram = play.Program{Command: []string{"./app", "serve"}, Hook: []string{"./app", "hook"}, Health: spec.Health{HTTP: "/healthz"}}

// anyReplica goes on to the next replica if one cannot be reached, as the real
// client does. It is nil if none can.
func (f *fleet) anyReplica() *node {
	first := f.random.IntN(lan.Replicas)
	for i := range lan.Replicas {
		if n := f.groundReplica((first + i) % lan.Replicas); n.host.Reachable() {
			return n
		}
	}
	return nil
}

// submit is one attempt by an operator's client, on any replica in reach.
func (r *run) submit(op *scenario.Op, done func(play.Answer)) {
	r.history.submitted(op, r.now())
	n := r.anyReplica()
	if n == nil {
		done(play.Answer{})
		return
	}
	p, finished := n.host.Process(), false
	var hotfix *api.Saved
	finish := func(answer play.Answer) {
		if finished {
			return
		}
		finished = true
		if answer != (play.Answer{}) {
			if hotfix != nil {
				r.witnessHotfix(op, hotfix)
			}
			r.history.answered(op, answer.Generation, r.now())
			r.probe(op)
		}
		if answer.Generation != 0 && op.PausedFor > 0 {
			r.pause(op, answer.Generation)
		}
		done(answer)
	}
	var watch func()
	watch = func() {
		if p.Dead() || !n.host.Reachable() {
			finish(play.Answer{})
		} else if !finished {
			r.world.After(time.Second, watch)
		}
	}
	watch()

	var release digest.Sum
	save := func(err error) {
		if err != nil {
			finish(play.Answer{})
			return
		}
		submission := appProgram.Submission(r.scenario.App(op.App), op, release)
		submission.RequestID, submission.Hotfix = cmp.Or(r.resubmitted[op], submission.RequestID), r.hotfixes.made[op]
		operator := api.Administrator(op.Operator)
		operator.Ahead = scenario.Epoch.Add(r.now()).Sub(n.custody.Now())
		owedResume := r.owesResume
		n.ground.Submit(operator, r.neverAhead.mark(submission), func(saved api.Saved, err error) {
			if (owedResume || r.owesResume) && (len(submission.Secrets) > 0 && asksToResumeKeys(err) || doubtsQuota(err)) {
				r.resumeKeys(n)
				r.resubmitted[op] = fmt.Sprint("op-", op.Line, "-at-", r.now().Milliseconds()) // a refusal is final for its id
				finish(play.Answer{})
				return
			}
			if op.Purge && api.KindOf(err) == api.Conflict && r.discardFetch(n.ground, op.App, err) {
				r.resubmitted[op] = submission.RequestID + "-again" // the ground would repeat its refusal of the same one
				finish(play.Answer{})
				return
			}
			if asksForBase(err) {
				r.nameBases(n, op, submission.RequestID)
				finish(play.Answer{})
				return
			}
			r.noteForecasts(op, saved)
			for _, target := range saved.Clusters {
				if op.Kind == scenario.Rollback && (target.Restores == 0 || slices.Contains(r.crewHeld, target.Name)) {
					r.witness(record.Event{Kind: record.Returned, T: record.Seconds(r.now()), Line: op.Line, Cluster: target.Name, Generation: target.Restores})
				}
			}
			hotfix = saved.Hotfix
			if hotfix != nil {
				r.noteForecasts(op, *hotfix)
			}
			finish(play.AnswerOf(saved, err))
		})
	}
	if op.Kind != scenario.Deploy {
		p.Post(func() { r.prepareHotfix(n, op, save) })
		return
	}
	release = r.catalog.Release(op.App, op.Version)
	if r.parts != nil && r.now() < 0 {
		p.Post(func() { save(nil) }) // see stockGround
		return
	}
	n.depot.Upload(release, func(err error) {
		if err != nil {
			save(err)
			return
		}
		r.prepareHotfix(n, op, save)
	})
}

// probe asks every replica at once about an op that was just answered, even
// one that is cut off or frozen, which is where a stale answer would come from.
func (r *run) probe(op *scenario.Op) {
	for index := range lan.Replicas {
		if n := r.groundReplica(index); n.host.Process() != nil && r.now() >= 0 {
			n.reader.ask(row{op.Clusters[0], op.App})
		}
	}
}

// row is one app on one cluster. The zero row stands for all of them.
type row struct{ cluster, app string }

// reader is a client that follows the status of one start of a ground replica.
type reader struct {
	run     *run
	process *world.Process
	ground  *ground.Ground
	index   int
	board   *replicaBoard
	// asking has the rows with a request under way: true if one changed again.
	asking map[row]bool
}

func (r *run) newReader(p *world.Process, g *ground.Ground, index int) *reader {
	rd := &reader{run: r, process: p, ground: g, index: index, board: r.newBoard(), asking: map[row]bool{}}
	g.Watch(func(cluster, app string) { rd.ask(row{cluster, app}) })
	rd.ask(row{})
	return rd
}

func (rd *reader) ask(wanted row) {
	if _, under := rd.asking[wanted]; under {
		rd.asking[wanted] = true
		return
	}
	rd.asking[wanted] = false
	query := api.Query{App: wanted.app, NoForecast: true}
	if wanted.cluster != "" {
		query.Targets.Clusters = []string{wanted.cluster}
	}
	asked := rd.run.now()
	rd.process.Post(func() {
		question := func(view status.View) ([]api.Status, error) {
			rd.run.checkBoard(rd.board, view)
			if asked < 0 {
				return nil, nil // Nothing goes on record before time zero.
			}
			return view.Status(query)
		}
		ground.Read(rd.ground, api.Administrator("watcher"), question, func(rows []api.Status, err error) {
			again := rd.asking[wanted]
			delete(rd.asking, wanted)
			for _, status := range rows {
				rd.note(status, asked)
			}
			if err != nil {
				rd.process.After(time.Second, func() { rd.ask(row{}) })
			} else if again {
				rd.ask(wanted)
			}
		})
	})
}

func (rd *reader) note(status api.Status, asked time.Duration) {
	if rd.run.isCommanded(status.App) {
		rd.run.commander.noteStatus(status)
		return
	}
	if status.App == spec.SelfApp {
		rd.run.noteUpgrade(status)
		return
	}
	if status.App == jobApp && rd.run.scenario.App(jobApp) == nil {
		rd.run.noteJob(status)
		return
	}
	if r := rd.run; r.doubted != 0 && asksForDeploy(status) {
		r.witness(record.Event{Kind: record.Undeployed, Asked: record.Seconds(r.doubted), T: record.Seconds(r.now()), Cluster: status.Cluster, App: status.App})
	}
	reading := play.ReadingOf(status)
	reading.Replica, reading.Asked, reading.Answered = rd.index, asked, rd.run.now()
	if status.Observed != nil || !rd.run.vouched { // after a vouch, status is rightly unknown
		rd.run.board.Show(reading)
	}
	rd.run.decider.note(status)
	rd.run.history.read(status, asked, reading.Answered)
}

// preinstall deploys each app's version 0 and carries it to its clusters by hand.
func (r *run) preinstall() error {
	pending := 0
	var failure error
	await := func(what string) error {
		if !r.world.RunUntil(setupTime/4, func() bool { return pending == 0 }) {
			return fmt.Errorf("preinstalling: %d %s did not finish", pending, what)
		}
		return failure
	}
	if r.parts != nil {
		r.stockGround()
	}
	for i := range r.scenario.Apps {
		if app := &r.scenario.Apps[i]; len(app.Preinstalled) > 0 {
			pending++
			r.install(play.Preinstall(app), func(answer play.Answer) {
				pending--
				if answer.Refusal != "" {
					failure = fmt.Errorf("preinstalling %s: %s", app.Name, answer.Refusal)
				}
			})
		}
	}
	if err := await("deploys"); err != nil {
		return err
	}
	for i, cluster := range r.scenario.Fleet.Clusters {
		pending++
		r.groundReplica(0).ground.Export(api.Administrator("installer"), cluster.Name, setupTime, func(cargo ground.Cargo, err error) {
			pending--
			if err != nil {
				failure = fmt.Errorf("exporting %s: %w", cluster.Name, err)
				return
			}
			for _, target := range (scenario.Target{Role: scenario.Controller, Site: cluster.Name, Index: scenario.Leader}).Candidates(lan.Places(r.controllers(cluster.Name))) {
				pending++
				there := r.at(cluster.Name)
				loaded := func(err error) {
					there.visit(r, 0, func() { pending, failure = pending-1, errors.Join(failure, err) })
				}
				r.visit(there, installing/time.Duration(len(r.scenario.Fleet.Clusters))*time.Duration(i), func() { r.nodes[target].load(cargo, loaded) })
			}
		})
	}
	if err := await("exports"); err != nil {
		return err
	}
	r.world.Run(-r.now())
	return nil
}

func (r *run) install(op *scenario.Op, done func(play.Answer)) {
	r.world.After(time.Second, func() {
		r.submit(op, func(answer play.Answer) {
			if answer == (play.Answer{}) {
				r.install(op, done)
			} else {
				done(answer)
			}
		})
	})
}

// asksForDeploy reports whether a row says that its floor is above every generation. The ground says
// so of a generation that has not begun, and the cluster of one that a surviving disk remembers.
func asksForDeploy(status api.Status) bool {
	if seen := status.Observed; seen != nil && seen.Generation == status.Desired.Generation {
		var floor uint64
		if _, err := fmt.Sscanf(seen.Reason, "nothing starts until generation %d or", &floor); err == nil && floor > seen.Generation {
			return true
		}
	}
	return status.Wait != nil && status.Wait.Kind == api.WaitBelowFloor
}
