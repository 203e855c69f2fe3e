package ground

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/replica"
)

const (
	// These bound how long one batch of commands holds the loop: any, and one of operators'. ledger.Decide may take fewer.
	mostDecided, mostOperated = 128, 32
	// mostPassed is how many batches in a row may pass the commands that wait in a less pressing lane.
	mostPassed = 8
	// referralPatience is how long, in wall time, a replica waits for the leader to decide its command.
	referralPatience = 10 * time.Second
)

// decider has the leader decide each command, as ledger.Decide describes. Another replica
// refers its commands to the leader, and finds their results in the decisions. One decision is
// under way at a time, and what comes meanwhile in one ledger.Lane shares a later one.
type decider struct {
	loop   loop.Loop
	group  *replica.Group
	ledger *ledger.Ledger
	net    lan.Net
	place  int
	gate   *Gate
	// readers gives the snapshots on which commands with over wide targets are decided.
	readers *readers
	wide    int

	// lanes are the leader's, and busy is set while it has a decision under way.
	lanes [ledger.Lanes][]pending
	// passed counts the batches that have passed each lane since its last.
	passed [ledger.Lanes]int
	busy   bool
	apart  *apart
	// next decides for operators, and bulk for sites.
	next, bulk *loop.Alarm
	// referred are this replica's commands that are with the leader, oldest first.
	referred []pending
	expiry   *loop.Alarm
	// leadership is that under which both lists were made.
	leadership leadership
}

type leadership struct {
	epoch, term uint64
	leader      int
}

// pending is a command, and who is told its result. replica.ErrUnknown means that it may yet take effect.
type pending struct {
	ledger.Undecided
	done func(ledger.Result, error)
	// since is when it began to wait.
	since time.Duration
	// wide is set if it is decided apart, and overtaken counts the times that it has then given way.
	wide      bool
	overtaken int
}

func newDecider(g *Ground) *decider {
	l, book, net := g.loop, g.ledger, g.config.Net
	d := &decider{loop: l, group: g.group, ledger: book, net: net, place: g.config.Index, gate: g.gate, readers: g.readers, wide: cmp.Or(g.config.Wide, usualWide)}
	net.Handle(lan.Referrals, referrals{d})
	d.next, d.bulk, d.expiry = loop.NewAlarm(l, d.decide), loop.NewAlarm(l, d.decide), loop.NewAlarm(l, d.expire)
	book.Refer = d
	return d
}

// commit takes an encoded command. pressing is as in ledger.Command.
func (d *decider) commit(command []byte, pressing bool, done func(ledger.Result, error)) {
	switch state := d.follow(); {
	case !d.ledger.Converted():
		d.log(command, done)
	case state.Leading && pressing:
		d.enqueueIn(ledger.PressingLane, pending{Undecided: ledger.Undecided{Command: command}, done: done})
	case state.Leading:
		d.enqueue(pending{Undecided: ledger.Undecided{Command: command}, done: done})
	case d.follows(state) && len(command) <= replica.MaxCommand:
		d.refer(state.Leader, command, done)
	default:
		d.log(command, done)
	}
}

// follows reports whether another replica leads, and this one can apply its decisions.
func (d *decider) follows(state replica.Status) bool {
	return state.Led() && state.Leader != d.place && !state.Stalled
}

// log puts a command itself in the log, where it waits for whoever comes to lead.
func (d *decider) log(command []byte, done func(ledger.Result, error)) {
	entries := ledger.Entries(d.ledger, command)
	for _, entry := range entries[:len(entries)-1] {
		d.group.Propose(ledger.Tag, entry, nil)
	}
	d.group.Propose(ledger.Tag, entries[len(entries)-1], func(applied any, err error) {
		result, _ := applied.(ledger.Result)
		logFault(d.loop, result)
		if result.Void {
			err = replica.ErrUnavailable
		}
		if result.Referred == 0 {
			done(result, err)
			return
		}
		d.await(result.Referred, done)
	})
}

// await gives done the result that a decision has under a number.
func (d *decider) await(number uint64, done func(ledger.Result, error)) {
	d.referred = append(d.referred, pending{Undecided: ledger.Undecided{Index: number}, done: done, since: d.loop.Elapsed()})
	d.expiry.Within(loop.Wall(d.loop, referralPatience))
}

// follow gives up what was left to an earlier leader, since the next one knows nothing of it.
func (d *decider) follow() replica.Status {
	state := d.group.Status()
	if now := (leadership{state.Epoch, state.Term, state.Leader}); now != d.leadership {
		d.failWaiting()
		d.fail(d.referred, replica.ErrUnknown)
		d.leadership, d.referred = now, nil
	}
	return state
}

func (d *decider) fail(commands []pending, err error) {
	for _, command := range commands {
		d.loop.Post(func() { command.done(ledger.Result{}, err) })
	}
}

func (d *decider) enqueue(command pending) { d.enqueueIn(ledger.LaneOf(command.Command), command) }

func (d *decider) enqueueIn(lane ledger.Lane, command pending) {
	command.since = d.loop.Elapsed()
	command.wide = (lane == ledger.UrgentLane || lane == ledger.OperatorsLane) && ledger.IsWide(d.ledger, command.Command, d.wide)
	d.lanes[lane] = append(d.lanes[lane], command)
	if lane == ledger.UrgentLane {
		d.overtake(command)
	}
	d.gate.review()
	d.wake()
}

func (d *decider) wake() {
	if len(d.lanes[ledger.UrgentLane])+len(d.lanes[ledger.PressingLane])+len(d.lanes[ledger.OperatorsLane]) > 0 {
		d.next.Within(0)
	} else {
		d.bulk.Spare()
	}
}

// resume follows a change in the group. What was referred to a new leader waits until it has applied its log.
func (d *decider) resume() {
	if d.follow().Leading && d.waiting() > 0 {
		d.wake()
	}
}

func (d *decider) waiting() (count int) {
	for _, lane := range d.lanes {
		count += len(lane)
	}
	return count + len(d.referred)
}

// waited is for how long the oldest of the operators' routine commands has.
func (d *decider) waited() time.Duration {
	if lane := d.lanes[ledger.OperatorsLane]; len(lane) > 0 {
		return d.loop.Elapsed() - lane[0].since
	}
	return 0
}

func (d *decider) failWaiting() {
	d.putBack()
	for lane := range d.lanes {
		d.fail(d.lanes[lane], replica.ErrUnavailable)
		d.lanes[lane] = nil
	}
}

// nextLane is the most pressing that has commands, unless another has been passed too often.
func (d *decider) nextLane() (next ledger.Lane, found bool) {
	for lane := range ledger.Lanes {
		commands := d.lanes[lane]
		if len(commands) == 0 {
			continue
		}
		d.passed[lane]++
		// A wide command would keep an urgent one waiting for seconds.
		yields := commands[0].wide && next == ledger.UrgentLane && commands[0].overtaken < mostOvertaken
		if found && yields && d.passed[lane] > mostPassed {
			commands[0].overtaken++
		} else if !found || d.passed[lane] > mostPassed {
			next, found = lane, true
		}
	}
	d.passed[next] = 0
	return next, found
}

// Undecided implements ledger.Referee.
func (d *decider) Undecided(command ledger.Undecided) {
	if d.follow().Leading {
		d.enqueue(pending{Undecided: command, done: func(ledger.Result, error) {}})
	}
}

// Decided implements ledger.Referee.
func (d *decider) Decided(index uint64, result ledger.Result) {
	if at := slices.IndexFunc(d.referred, func(p pending) bool { return p.Index == index }); at >= 0 {
		done := d.referred[at].done
		d.referred = slices.Delete(d.referred, at, at+1)
		d.loop.Post(func() { done(result, nil) })
	}
}

func (d *decider) expire() {
	for ; len(d.referred) > 0; d.referred = d.referred[1:] {
		if left := d.referred[0].since + loop.Wall(d.loop, referralPatience) - d.loop.Elapsed(); left > 0 {
			d.expiry.Within(left)
			return
		}
		d.fail(d.referred[:1], replica.ErrUnknown)
	}
}

func (d *decider) decide() {
	if !d.follow().Leading || d.busy || d.apart != nil {
		return
	}
	lane, found := d.nextLane()
	if !found {
		return
	}
	queue := d.lanes[lane]
	if lane == ledger.UrgentLane {
		passWide(queue)
	}
	queue[0].wide = queue[0].wide && ledger.IsWide(d.ledger, queue[0].Command, d.wide)
	if queue[0].wide {
		d.decideApart(lane)
		return
	}
	most := mostDecided
	if lane == ledger.OperatorsLane || lane == ledger.UrgentLane {
		most = mostOperated
	}
	var commands []ledger.Undecided
	for _, command := range queue[:min(len(queue), most)] {
		if command.wide {
			break
		}
		commands = append(commands, command.Undecided)
	}
	entries, results := d.ledger.Decide(commands)
	d.lanes[lane] = queue[len(results):]
	d.propose(lane, slices.Clone(queue[:len(results)]), entries, results)
}

func (d *decider) propose(lane ledger.Lane, batch []pending, entries [][]byte, results []ledger.Result) {
	d.busy = true
	for _, result := range results {
		logFault(d.loop, result)
	}
	for _, entry := range entries[:len(entries)-1] {
		d.group.Propose(ledger.Tag, entry, nil)
	}
	d.group.Propose(ledger.Tag, entries[len(entries)-1], func(applied any, err error) {
		d.busy = false
		d.wake()
		switch {
		case err != nil:
			// What waits behind it would only take as long again to fail.
			d.fail(batch, err)
			d.failWaiting()
		case applied.(ledger.Result).Void:
			d.lanes[lane] = append(batch, d.lanes[lane]...)
		default:
			for i, command := range batch {
				command.done(results[i], nil)
			}
		}
	})
}

func logFault(l loop.Loop, result ledger.Result) {
	if result.Fault != nil {
		l.Log().Error("a command could not be applied, and had no effect", "error", result.Fault)
	}
}
