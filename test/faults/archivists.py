"""Those who rely on what Lodestar stores unasked, or lets go: the logbook, releases that are sent ahead, mirrors and retention."""
import itertools, json, os, random, subprocess, time

from clients import deploy, pages, settled, submit
from fleet import SPEED, Harness, until
from owners import install

HOUR = 3600 / SPEED
UPLOAD_GRACE = 600  # wall seconds for which the ground deletes no new upload, however fast its clock runs
SPARE = 20_000_000  # bytes of a release that nobody wants


def diarist(f):
    """Installs an app that is proven and then keeps exiting. Its last line names the process."""
    script = 'sleep $((8 + $$ % 8)); echo "last words of $$."; note exits:$LODESTAR_MACHINE; exit 7'
    install(f, 'own-exiting', script, f.clusters, replicas='all', rollout={'minHealthy': '20s'})


def read_logbooks(f):
    """Records each cluster's exits and gaps, as each replica has them."""
    for replica, cluster in itertools.product(range(3), f.clusters):
        for app in ('own-exiting', 'secretive'):
            code, books = f.api(replica, f'/v1/events?each=true&cluster={cluster}&app={app}', timeout=20)
            for book in books if code == 200 else []:
                events = [dict(kind=event['kind'], at=f.wall(event['time']), since=f.wall(event.get('since') or event['time']), sources=event.get('sources'), text=event['text'], tail=event.get('tail', ''))
                          for event in book['events'] or [] if event['kind'] in ('exit', 'gap')]
                f.log('logbook', replica=replica, cluster=cluster, app=app, events=events, complete=book['completeTo'] and f.wall(book['completeTo']))


def await_logbooks(f):
    """Once the load is over, gives the ground the time of three requests to get back the events that it or a relay has lost."""
    f.stop.wait()
    ended = time.time()
    complete = lambda cluster: (answer := f.api(0, f'/v1/events?cluster={cluster}&app=own-exiting'))[0] == 200 and (to := answer[1][0]['completeTo']) and f.wall(to) > ended
    for cluster in f.clusters:
        f.log('caught-up', cluster=cluster, complete=bool(until(lambda: complete(cluster), ended + 180 - time.time(), 2)))


def on_disks(nodes, words):
    return subprocess.run(['grep', '-rqF', '-D', 'skip', words, *(node.data for node in nodes)], capture_output=True).returncode == 0


def sent_ahead(f, app, cluster):
    """What the ground lists as sent ahead, if anything."""
    rows = next((rows for i in range(3) for code, rows in [f.api(i, '/v1/ahead')] if code == 200), None)
    return next((row for row in rows or [] if (row['app'], row['cluster']) == (app, cluster)), None)


def has_arrived(f, app, cluster):
    return (row := sent_ahead(f, app, cluster)) and 0 < row['bytes'] <= row['arrived']


def runs(f, app, cluster, generation):
    return generation and until(lambda: settled(f, app, cluster, generation) or f.stop.is_set(), 90, 1) == 'running'


def forerunner(f, canary, other, paid=False):
    """Tries releases on a canary, and looks for their bytes on another cluster's disks: once they were sent ahead, and once they are deployed there."""
    r = random.Random(f'{f.seed} forerunner')
    for n in itertools.takewhile(lambda _: not f.stop.is_set(), itertools.count()):
        name, words = f'ahead-{n}', r.randbytes(8).hex()
        blob = r.randbytes(100_000) + words.encode() + r.randbytes(100_000)  # among noise, so that no compression changes them
        if not runs(f, name, other, deploy(f, r, name, [canary, other], hook=None)) or not runs(f, name, canary, deploy(f, r, name, [canary], blob=blob, hook=None)):
            continue
        if paid:
            f.log('ahead-paid', app=name, listed=until(lambda: sent_ahead(f, name, other), 15, 1))
        elif until(lambda: has_arrived(f, name, other) or f.stop.is_set(), 60, 1) and not f.stop.is_set():
            early = on_disks(f.of(site=other), words)
            if runs(f, name, other, deploy(f, r, name, [other], blob=blob, hook=None)) and not on_disks(f.of(site=other), words):
                continue  # then the search has shown nothing
            f.log('ahead', app=name, readable=early)


def crowder(f, canary, cluster, quota):
    """Once a third of a quota has been sent ahead, installs an app that fits only without that."""
    r = random.Random(f'{f.seed} crowder')
    runs(f, 'guessed', cluster, deploy(f, r, 'guessed', [canary, cluster], hook=None))
    deploy(f, r, 'guessed', [canary], '--priority', 'urgent', blob=r.randbytes(quota // 3), hook=None)
    if not until(lambda: has_arrived(f, 'guessed', cluster), 150, 1):
        raise Harness('nothing was sent ahead')
    generation = deploy(f, r, 'promised', [cluster], blob=r.randbytes(quota * 2 // 5), hook=None, about={'tight': True})
    f.log('ahead-quota', state=generation and until(lambda: settled(f, 'promised', cluster, generation), 90, 1))


def mirrorer(f):
    """Updates a mirror, kills most updates at some moment, and verifies it after each."""
    r, took = random.Random(f'{f.seed} mirrorer'), 1
    while not f.stop.wait(r.uniform(1, 5)):
        with f.mirroring:
            began, cut = time.time(), f.mirrored and r.random() < .7
            code = update_mirror(f, **{'patience': r.uniform(.2, 1) * took} if cut else {})
            took = time.time() - began if code == 0 else took
            if f.mirrored:
                done = f.run('backup', 'verify', f.work / 'mirror')
                f.log('verified', cut=code is None, rc=done.returncode, error=(done.stdout + done.stderr).strip()[-300:])


def update_mirror(f, **how):
    began, code = time.time(), f.run('backup', '--mirror', f.work / 'mirror', **how).returncode
    f.mirrored = began if code == 0 else f.mirrored
    if code is None:
        f.log('felt', kind='cut-mirror')
    return code


def storekeeper(f):
    """Compares what the ground says it keeps with what runs both before and after it said so."""
    running = lambda: {(row['app'], row['cluster'], seen['generation'], seen['release']) for row in f.status() or [] if (seen := row['observed']) and seen['release'] and seen['state'] == 'running'}
    while not f.stop.wait(5):
        before, (code, storage) = running(), f.api(0, '/v1/storage')
        if code == 200:
            kept = {(app['app'], release['release'][:12]) for app in storage['apps'] for release in app['releases'] if release['for'] == 'needed'}
            for app, cluster, _, release in before & running():
                f.log('needed', app=app, cluster=cluster, release=release, kept=(app, release[:12]) in kept)


def has_expired(f, app):
    return any((entry['action'], entry.get('app')) == ('expire', app) for entry in pages(f, 0, '/v1/audit?', 'number') or [])


def discarder(f):
    """Installs a large app and removes it, and measures the ground's disks. Then rolls back another app, which shared some of its bytes."""
    r, site, ground = random.Random(f'{f.seed} unused'), f.clusters[0], f.of('ground')
    words, shared = r.randbytes(8).hex(), r.randbytes(2_000_000)
    unused = deploy(f, r, 'unused', [site], blob=b''.join(words.encode() + os.urandom(SPARE // 20) for _ in range(20)) + shared, hook=None)
    due = time.time() + UPLOAD_GRACE + HOUR
    runs(f, 'unused', site, unused)
    submit(f, r, ['remove', 'unused'], 'remove', 'unused', [site])
    ran = [generation for blob in (b'', shared, b'') if runs(f, 'returned', site, generation := deploy(f, r, 'returned', [site], blob=blob, hook=None))]
    if len(ran) < 3 or not until(lambda: all(on_disks([node], words) for node in ground), 60, 2):
        raise Harness("a release did not run, or its bytes were not found on every replica's disk")
    if not until(lambda: has_expired(f, 'unused'), 5 * HOUR, 5):
        raise Harness('the ground ended no release')
    before = {node: node.disk_bytes() for node in ground}
    freed = lambda node: before[node] - node.disk_bytes()
    until(lambda: all(freed(node) > .98 * SPARE for node in ground), due - time.time(), 2)
    for node in ground:
        f.log('freed', target=node.target, bytes=freed(node), size=SPARE)
    runs(f, 'returned', site, submit(f, r, ['rollback', 'returned'], 'rollback', 'returned', [site], default=True, back_to=ran[1]))
