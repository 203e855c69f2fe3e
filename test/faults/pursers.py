"""The owner of a container that keeps a book in a volume with no host, and a client who writes in it through a published port."""
import contextlib, itertools, json, pathlib, random, shutil, socket

import imagers
from clients import serial, settled
from fleet import until, write

APP, BOOK, PORT, PUBLISHED = 'own-purser', '/srv/book', 12500, 12501
# Adds an entry, and answers with all that it has. The last line tells a whole answer from one that was cut off.
SERVE = f'read entry && echo "$entry" >>{BOOK}/entries && /bin/busybox sync {BOOK}/entries {BOOK} && /bin/busybox cat {BOOK}/entries && echo end'


def purser(f):
    """Upgrades it, to images that are broken, have another user, or bring a book of their own. Some are cancelled or rolled back."""
    r, registry, cluster = random.Random(f'{f.seed} purser'), imagers.Registry(), f.clusters[0]
    shell = imagers.layer({'bin/busybox': pathlib.Path(shutil.which('busybox')).read_bytes()})

    def ask(*args):
        return json.loads(f.must(*args, '--cluster', cluster, '--request-id', f'purser-{next(serial)}', '-o', 'json').stdout)['generation']

    def settle(generation):
        return until(lambda: settled(f, APP, cluster, generation), 90, .5)

    def deploy(broken):
        files = {'version': r.randbytes(16)} | ({f'{BOOK[1:]}/entries': b''} if r.random() < .5 else {})
        script = 'exit 7' if broken else f"trap exit TERM; /bin/busybox nc -ll -p {PORT} -e /bin/busybox sh -c '{SERVE}' & wait"
        spec = {'runtime': 'container', 'artifact': registry.push([shell, imagers.layer(files)], ['/bin/busybox', 'sh', '-c', script])[0], 'stateful': True,
                'volumes': [{'path': BOOK}], 'port': PORT, 'publish': [{'port': PUBLISHED, 'to': PORT}], 'rollout': {'minHealthy': '60s', **r.choice([{}, {'probation': '2m'}])},
                **r.choice([{}, {'user': '1000'}])}
        return ask('deploy', '-f', write(f.work / APP, {'app.yaml': json.dumps({'metadata': {'name': APP}, 'spec': spec})}) / 'app.yaml')
    settle(deploy(False))
    while not f.stop.wait(r.uniform(1, 4)):
        generation, regret = deploy(r.random() < .2), r.random()
        if regret < .2:
            f.run('queue', 'cancel', APP, '--cluster', cluster)  # it is refused if that comes too late
        if settle(generation) == 'running' and regret > .6:
            settle(ask('rollback', APP))
    settle(deploy(False))
    f.log('book-closed', readable=bool(until(lambda: enter(f, 'last'), 60, 1)))
    settle(ask('remove', APP))  # its control group would outlive the run


def enter(f, entry):
    """Records a whole answer, which confirms the entry."""
    with contextlib.suppress(OSError), socket.create_connection(('127.0.0.1', PUBLISHED), 5) as call:
        call.sendall(f'{entry}\n'.encode())
        *entries, last = call.makefile(errors='replace').read().split() or ['']
        if last == 'end':
            f.log('book', entry=entry, entries=entries)
            return True


def clerk(f):
    for n in itertools.takewhile(lambda _: not f.stop.wait(.4), itertools.count()):
        enter(f, str(n))
