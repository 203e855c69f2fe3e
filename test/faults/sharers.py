"""Releases whose patches are worth sharing out, and faults aimed at the builder or machine that works on one just then."""
import contextlib, itertools, os, random, re, signal, subprocess, time

import faults
from clients import deploy
from fleet import SPEED, Harness, every_pid, proc, signal_all, until

WORD, MISREAD = b' word777 ', b' word776 '
EVERY, OPEN = 1500, 300  # fleet seconds: the sites' windows
FEWEST = 6  # patches that builders must make, for a run to have tried them
VAULT = {'machines': {'vault': 'yes'}}


def prose(r):
    """Text that only the strong coder shrinks well, and so is slow to decode."""
    return ' '.join(f'word{int(r.paretovariate(.3)) % 1000}' for _ in range(120_000)).encode() + WORD


def revised(r, text):
    """With a new byte in each of its chunks. An upgrade is priced by those, and a replica keeps one that seems brief."""
    return b''.join(r.choice([b'a', b'b', b'c']) + text[at:at + 4000] for at in range(0, len(text), 4000))


def writer(f, app, cluster, spec):
    """Deploys as each window closes, since a patch that has to wait anyway gets the strong coder."""
    r, parts = random.Random(f'{f.seed} {app}'), []
    while not f.stop.wait((OPEN / SPEED - (time.time() - f.zero)) % (EVERY / SPEED) + r.uniform(0, 2)):
        parts, urgent = [*(revised(r, part) for part in parts[-2:]), prose(r)], int((time.time() - f.zero) * SPEED // EVERY) % 3 == 1  # all writers at once, or the replicas would make them
        deploy(f, r, app, [cluster], *['--priority', 'urgent'] * urgent, blob=b''.join(parts), hook=None, spec=spec, about={'hurried': urgent})


def misread(f, pid, kind):
    """Changes one bit wherever the process holds a word of a release, as a bad memory chip would."""
    signal_all([pid], signal.SIGSTOP)
    with contextlib.suppress(OSError), open(f'/proc/{pid}/mem', 'r+b', buffering=0) as memory:
        spans = [(int(a, 16), int(b, 16)) for a, b in re.findall(rb'^(\w+)-(\w+) rw-p 0+ 00:00 ', proc(pid, 'maps'), re.M)]
        found = [at + m.start() for a, b in spans for at in range(a, b, 1 << 24) for m in re.finditer(WORD, os.pread(memory.fileno(), min(b - at, 1 << 24), at))]
        for at in found:
            os.pwrite(memory.fileno(), MISREAD, at)
        if found:
            f.log('felt', kind=kind)
    signal_all([pid], signal.SIGCONT)


def garble(f, pid):
    """Changes the first bytes of a decoder's answer. One that misreads mostly notices that itself, and gives none."""
    said = subprocess.run(['strace', '-f', '-qq', '-p', str(pid), '-e', 'trace=write', '-e', 'signal=none', '-e', 'inject=write:poke_enter=@arg2=2323'], capture_output=True).stderr
    if re.search(rb'write\(1,.*INJECTED', said):
        f.log('felt', kind='wrong-answer')


def stat_of(pid):
    """A process's parent, processor ticks and niceness."""
    fields = proc(pid, 'stat').rpartition(b')')[2].split()
    return (int(fields[1]), int(fields[11]), int(fields[16])) if fields else (0, 0, 0)


def at_work(node):
    """Whether it uses a tenth of a core, which an idle builder does not."""
    ticks = lambda: sum(stat_of(pid)[1] for pid in node.programs())
    before = ticks()
    time.sleep(.2)
    return ticks() - before >= 2


def builder_faults(f, kinds):
    """Each strikes a builder that is at work, or with `leader` the replica that leads just then."""
    r = random.Random(f'{f.seed} builder faults')
    for kind in faults.deck(f, r, 'builders', kinds):
        node = until(lambda: f.stop.is_set() or next(filter(at_work, r.sample(f.of('builder'), len(f.of('builder')))), None), 600, 0)
        if f.stop.is_set():
            return
        if kind == 'wrong':
            with faults.fault(f, kind, node):
                for pid in node.programs():
                    misread(f, pid, 'wrong-builder')
        elif kind == 'leader':
            faults.strike(f, r, next((n for n in f.of('ground') if n.health().get('leading')), f.of('ground')[0]), 'kill', 1)
            until(lambda: faults.ground_is_whole(f), 30)
        else:
            faults.strike(f, r, node, kind, r.uniform(1, 8))
        f.stop.wait(r.uniform(3, 12))


def decoders(f, barred):
    """Notes each decoder that has been given a part. It hands some to a fault."""
    r, seen = random.Random(f'{f.seed} decoders'), set()
    kinds = faults.deck(f, r, 'decoders', ['wrong', 'garbled', 'garbled', 'garbled', 'killed', 'stuck', 'kill', 'freeze', 'spared'])
    while not f.stop.wait(.05):
        for pid in (pid for pid in every_pid() if pid not in seen and proc(pid, 'cmdline').startswith(b'lodestar-decoder')):
            parent, ticks, niceness = stat_of(pid)
            node = next((n for n in f.of('machine') if n.process and n.process.pid == parent), None)
            if not node or ticks < 10 and node.target not in barred:  # it lowers its priority after its start
                continue
            seen.add(pid)
            f.log('decoder', target=node.target, barred=barred.get(node.target), niceness=niceness, worked=ticks >= 10)
            if (kind := next(kinds)) == 'wrong':
                misread(f, pid, 'wrong-decoder')
            elif kind == 'garbled':
                f.spawn(garble, f, pid)
            elif kind in ('killed', 'stuck'):
                signal_all([pid], signal.SIGKILL if kind == 'killed' else signal.SIGSTOP)
            elif kind != 'spared':
                f.spawn(faults.strike, f, random.Random(r.random()), node, kind, r.uniform(1, 6))


def read_logs(f):
    """Records who made and checked each patch, and each patch that a site could not apply."""
    made = [dict(re.findall(r'(\w+)="?([^\s"]*)', line)) for node in f.of('ground') for line in node.log.read_text(errors='replace').splitlines() if 'built a patch' in line]
    if (by_builders := sum(bool(patch['builder']) for patch in made)) < FEWEST:
        raise Harness(f'builders made only {by_builders} patches')
    if len(f.of('builder')) > 2 and not any(patch['checker'] for patch in made):  # of two, one is mostly in doubt after a fault
        raise Harness('no builder checked the patch of another')
    for patch in made:
        f.log('patch', release=patch['release'][:12], builder=patch['builder'], checker=patch['checker'])
    for node in f.of('controller'):
        f.log('rejected', target=node.target, lines=re.findall(r'a patch did not apply.*', node.log.read_text(errors='replace')))


def confine(nodes):
    """Gives each one core, so that it has reason to ask others for theirs."""
    for node, core in zip(nodes, itertools.cycle(sorted(os.sched_getaffinity(0)))):
        node.argv = ['taskset', '-c', str(core), *node.argv]
