"""A signer who changes every site's keys, and a ship that joins by ticket and has its disk stolen. The ship is judged only by its own rules."""
import itertools, json, random, shutil, signal, subprocess, time

from fleet import EPOCH, signal_all, every_pid, proc, until, write
from owners import app

SHIP, APP = 'ship', 'own-cargo'
THIEF = 15  # wall seconds for which a stolen disk runs. An honest one has a new secret in about three


def keys(f, site):
    return json.loads(f.must('keys', site, '-o', 'json').stdout)


def rotator(f):
    """Rotates one site after another, the ground and the relay among them, and ends the keys that have been replaced."""
    r = random.Random(f'{f.seed} rotator')
    while not f.stop.wait(r.uniform(2, 12)):
        before = keys(f, site := r.choice(['ground', 'r1', *f.clusters]))['inUse']
        f.must('keys', 'rotate', site)
        f.log('rotated', site=site, changed=bool(until(lambda: keys(f, site)['inUse'] not in ('', before), 90, 1)))
        if r.random() < .5 and not f.stop.wait(8):
            f.command('keys', 'revoke', site, '--superseded')


def ship(f, fleet, plan):
    """fleet and plan have the ship, which `init` has never seen."""
    write(f.work, {'grown.yaml': json.dumps(fleet | {'epoch': EPOCH}), 'grown.ionrc': plan})
    f.must('fleet', 'apply', f.work / 'grown.yaml')
    f.must('contacts', 'apply', f.work / 'grown.ionrc', '--epoch', EPOCH)
    home = f.work / 'ship'
    computer = join(f, home, ticket(f, 0))
    f.log('rejoined', arrived=reads(f, deploy(f, 'first'), 120))
    for n in itertools.takewhile(lambda _: time.time() < f.load_ends - 60 and not f.stop.is_set(), itertools.count(1)):
        stolen = until(lambda: [key['key'] for key in keys(f, SHIP)['keys'] if (key['kind'], key['state']) == ('member', 'good')], 120, 1)
        power_off(computer)
        shutil.move(home, loot := f.work / f'loot-{n}')
        fresh = ticket(f, n)
        f.must('keys', 'revoke', *(f'{SHIP}/{key}' for key in stolen))
        word, began = deploy(f, f'after-theft-{n}'), time.time()
        thief = start(f, loot)  # at the ship's own address, so it hears all that is sent there
        read, heard = reads(f, word, THIEF), keys(f, SHIP)['heard']
        f.log('theft', read=read, believed=bool(heard) and f.wall(heard) > began, ran=thief.poll() is None)
        power_off(thief)
        computer = join(f, home, fresh, '--again')
        f.log('rejoined', arrived=reads(f, word, 150))


def ticket(f, n):
    return write(f.work, {f'{n}.ticket': f.must('ticket', SHIP).stdout}) / f'{n}.ticket'


def join(f, home, ticket, *flags):
    f.must('join', ticket, '--as', 'controller,agent', '--out', home, *flags, ground=False)
    return start(f, home)


def start(f, home):
    with open(f.out / 'logs' / f'{home.name}.log', 'a') as log:
        return subprocess.Popen([f.binary, 'agent', '--config', home / 'agent/node.yaml'], stdin=subprocess.DEVNULL, stdout=log, stderr=log)


def power_off(computer):
    computer.kill()
    computer.wait()
    signal_all([p for p in every_pid() if f'LODESTAR_CLUSTER={SHIP}'.encode() in proc(p, 'environ').split(b'\0')], signal.SIGKILL)


def deploy(f, word):
    at = write(f.work / 'cargo', app(f, APP, 'note "read:$WORD"; exec sleep 100000', [SHIP], secrets={'WORD': {'file': 'word'}}) | {'word': word})
    f.must('deploy', '-f', at / f'{APP}.yaml', '--request-id', word)
    return word


def reads(f, word, seconds):
    return bool(until(lambda: any(note['what'] == f'read:{word}' for note in list(f.notes)), seconds))
