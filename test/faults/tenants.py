"""Apps that watch how they are treated: their stops, their children, their neighbours and their purges. They note it as owners.py's do."""
import itertools, json, os, random, signal, time

from clients import settled
from fleet import Harness, birth, signal_all, until
from owners import install

# A worker in a session of its own, and a leader that takes a second to flush. `machine` is added to each note.
ROLLING = '''machine=$LODESTAR_MACHINE
trap 'note asked:$machine; trap "" USR1; sleep 1; note flushed:$machine; exit 0' USR1
setsid sh -c 'trap "" USR1 TERM; exec sleep 100000' &
note up:$machine:$!:${#LODESTAR_SERVICE_OWN_STEADY}
wait'''


def steady(f):
    """Installs an app on every machine, and never touches it. It tries to read a file of its own, its node's keys, and another app's data."""
    keys = ' '.join(str(node.config.parent / 'keys') for node in f.of('machine'))
    if not all(map(os.path.exists, keys.split())):
        raise Harness("a machine's keys are not beside its node.yaml")
    install(f, 'own-steady', f'''note steady:$LODESTAR_MACHINE
readable() {{ for file; do head -c1 "$file" 2>/dev/null; done | wc -c; }}
while :; do note pried:$(readable ./run):$(readable {keys} "$LODESTAR_DATA"/../own-dump/dump); sleep 30; done''', f.clusters, replicas='all')
    f.stop.wait()
    f.log('survivors', pids=[note['pid'] for note in list(f.notes) if note['what'].startswith('steady:') and birth(note['pid'])])


def wrote(note):
    """Whether the process that has a note's id is its writer. Ids come round within minutes, and one that was born later may be a node."""
    born, booted = birth(note['pid']), time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
    return bool(born) and booted + born / os.sysconf('SC_CLK_TCK') < note['t'] + 1


def roller(f):
    """Upgrades an app on every machine of a cluster, one replica at a time. Between upgrades, one instance's first process is killed."""
    r, name = random.Random(f'{f.seed} roller'), 'own-rolling'
    f.spawn(undertaker, f)
    for n in itertools.takewhile(lambda _: not f.stop.wait(5), itertools.count()):
        install(f, name, f'{ROLLING} # {n}', f.clusters[:1], id=f'{name}-{n}', replicas='all', needs=['own-steady'], stop={'signal': 'SIGUSR1', 'grace': '6s'})  # a grace is by the wall clock
        if alive := [int(note['pid']) for note in list(f.notes) if note['what'].startswith('up:') and wrote(note)]:
            f.log('crashed', pid=str(pid := r.choice(alive)))
            signal_all([pid], signal.SIGKILL)


def undertaker(f):
    """Records when each of the roller's processes is gone."""
    gone = set()
    while not f.over.wait(.3):
        for note in (note for note in list(f.notes) if note['what'].startswith('up:')):
            for pid in {note['pid'], note['what'].split(':')[2]} - gone:
                if not birth(pid):
                    gone.add(pid)
                    f.log('gone', pid=pid)


def leaver(f):
    """Asks for an app's file and purges the app at once. The app also has a volume of the machine's."""
    r, cluster = random.Random(f'{f.seed} leaver'), f.clusters[-1]
    for n in itertools.takewhile(lambda _: not f.stop.is_set() and time.time() < f.load_ends - 60, itertools.count()):
        name, volume, words = f'own-leaving-{n}', f.work / f'volume-{n}', r.randbytes(8).hex()
        volume.mkdir()
        script = f'echo {words} > "$LODESTAR_DATA/last"; echo {words} > {volume}/kept; exec sleep 100000'
        if not install(f, name, script, [cluster], stateful=True, volumes=[{'host': str(volume)}]):
            return
        fetch = ['fetch', name, 'last', '--cluster', cluster, '--out', f.work / name, '--request-id', f'{name}-fetch']
        asked = lambda: f.run(*fetch, '--timeout', '1s') and name in f.run('requests').stdout
        if not until(asked, 60):
            return
        remove = lambda: (done := f.command('remove', name, '--purge', '--cluster', cluster, '-o', 'json')).returncode == 0 and done
        if purge := until(remove, f.load_ends + 120 - time.time(), 1):  # it is refused while the file is on its way
            until(lambda: settled(f, name, cluster, json.loads(purge.stdout)['generation']) or not any(row['app'] == name for row in f.status() or [{'app': name}]), 60, 1)
        until(lambda: f.run(*fetch, '--timeout', '10s').returncode == 0, 60)
        read = lambda path: path.exists() and path.read_text().strip() == words
        if not (fetched := read(f.work / name / 'last')) or purge:
            f.log('purged', app=name, fetched=fetched, volume=read(volume / 'kept'))


def holder(f, cluster):
    """The crew holds an app until the load ends. Once the ground shows that, generations of it keep coming, whatever disks are lost."""
    name, config = f'own-held-{cluster}', ['--config', f.of('controller', cluster)[0].config]
    install(f, name, 'note began; exec sleep 100000', [cluster])
    shown = lambda: any(row['app'] == name and row.get('hold') for row in f.status() or [])
    while not f.stop.is_set() and not (f.command('site', 'hold', name, '-m', 'busy', *config, ground=False) and until(shown, 20, 1)):
        pass
    for n in itertools.takewhile(lambda _: not f.stop.is_set(), itertools.count()):
        generation = install(f, name, f'note began; exec sleep 100000 # {n}', [cluster], id=f'{name}-{n}', wait=False)
        f.log('withheld', app=name, cluster=cluster, gen=generation)
        f.stop.wait(20)
