"""Apps' owners, who use `apply`, schedules, `fetch`, restarts and webhooks. Their apps begin with `own-`, and only their own rules judge them."""
import base64, hashlib, hmac, http.server, itertools, json, random, shutil, time

from clients import hold, settled
from fleet import SPEED, until, write


def app(f, name, script, clusters, kind='App', **spec):
    """The files of an app. Its script can `note` a line for the record."""
    run = f'#!/bin/sh\nnote() {{ echo "$1 $(date +%s.%N) $$ $LODESTAR_APP $LODESTAR_CLUSTER $LODESTAR_GENERATION" >> {f.work}/notes; }}\n{script}\n'
    document = {'kind': kind, 'metadata': {'name': name}, 'spec': {'artifact': f'./{name}', 'command': ['./run'], 'targets': {'clusters': clusters}, **spec}}
    return {f'{name}.yaml': json.dumps(document), f'{name}/run': run}


def install(f, name, script, clusters, *flags, id=None, wait=True, **spec):
    """Returns the generation, unless it was waited for and did not come to run."""
    at = write(f.work / 'owned', app(f, name, script, clusters, **spec))
    generation = json.loads(f.must('deploy', '-f', at / f'{name}.yaml', '--request-id', id or name, *flags, '-o', 'json').stdout)['generation']
    return generation if not wait or until(lambda: f.stop.is_set() or settled(f, name, clusters[0], generation), 120, 1) == 'running' else None


def take_notes(f):
    (write(f.work, {'notes': ''}) / 'notes').chmod(0o666)
    f.spawn(notes, f)


def notes(f):
    """Copies what the apps note into the record."""
    rest = ''
    with open(f.work / 'notes') as lines:
        while not f.over.wait(.2):
            *new, rest = (rest + lines.read()).split('\n')
            for what, t, pid, name, cluster, generation in (fields for line in new if len(fields := line.split()) == 6):
                f.notes.append(note := dict(t=float(t), what=what, pid=pid, app=name, cluster=cluster, gen=int(generation)))
                f.log('note', **note)


def applier(f):
    """Applies each commit twice, from two checkouts. Some commits drop a file, and some have a wrong one."""
    r, files, names = random.Random(f'{f.seed} applier'), {}, [f'own-applied-{i}' for i in range(4)]
    wanted = lambda: {row['app']: row['desired']['generation'] for row in until(f.status, 60) or [] if row['app'] in names + ['own-wrong']}

    def checkout(files, mode):
        shutil.rmtree(at := f.work / 'checkout', ignore_errors=True)
        for path in write(at, files | {'.git/HEAD': str(r.random())}).rglob('*'):
            path.chmod(path.stat().st_mode | mode)
        return ['apply', '-f', at, '--set', 'owned', '--prune', '-o', 'json']
    while not f.stop.wait(r.uniform(1, 6)):
        changed, dropped = r.sample(names, 2)
        commit = files | app(f, changed, f'exec sleep 100000 # {r.random()}', f.clusters)
        if r.random() < .25:
            before = wanted()
            if (done := f.command(*checkout(commit | app(f, 'own-wrong', 'true', f.clusters, replcas=2), 0))).returncode != 1:
                f.log('applied', kind='wrong', rc=done.returncode, changed=sorted(name for name, number in wanted().items() if number != before.get(name)))
            continue
        files = {name: text for name, text in commit.items() if not name.startswith(dropped)} if r.random() < .3 else commit
        first = json.loads(f.must(*checkout(files, 0)).stdout)
        f.log('pruned', removed=[row['app'] for row in first if row['action'] == 'removed'], gone=[name for name in names if f'{name}.yaml' not in files],
              left=sorted({row['app'] for row in until(f.status, 60) or [] if row['app'] in names and row['desired']['action'] != 'remove'}))
        again = json.loads(f.must(*checkout(files, 0o020)).stdout)
        f.log('applied', kind='again', rc=0, changed=[row['app'] for row in again if row['action'] != 'unchanged'])


def scheduler(f):
    """Installs a job whose runs outlast its schedule, and others, behind a canary, whose every run fails."""
    install(f, 'own-slow', 'note began; sleep $(($$ % 4)); note ended', f.clusters, kind='Job', schedule='* * * * *')
    for n in range(3):
        install(f, f'own-failing-{n}', 'note began; exit 1', f.clusters, '--wave', f.clusters[0], kind='Job', schedule='*/5 * * * *')
        f.log('canary', app=f'own-failing-{n}', cluster=f.clusters[0])
        if f.stop.wait(40):
            return


def prober(f):
    """Deploys behind a canary with ten minutes of probation. Every other release exits after four."""
    name = 'own-tried'
    install(f, name, 'exec sleep 100000', f.clusters)
    for n in itertools.count():
        script = f'note began; sleep {240 / SPEED if n % 2 else 100000}; exit 1 # {n}'
        at = write(f.work / 'owned', app(f, name, script, f.clusters, rollout={'probation': '10m'}))
        saved = f.must('deploy', '-f', at / f'{name}.yaml', '--wave', f.clusters[0], '--request-id', f'{name}-{n}', '-o', 'json')
        f.log('probation', app=name, gen=json.loads(saved.stdout)['generation'], cluster=f.clusters[0], seconds=600 / SPEED, leaks=bool(n % 2))
        if f.stop.wait(40):
            return


def fetcher(f):
    """Fetches a file that its app keeps replacing. Its last line is the hash of the rest."""
    script = 'cd "$LODESTAR_DATA"; while :; do head -c 200000 /dev/urandom > new; sum=$(sha256sum < new); echo ${sum%% *} >> new; mv new dump; sleep 4; done'
    install(f, 'own-dump', script, f.clusters[:1])
    while not f.stop.wait(3):
        if f.command('fetch', 'own-dump', 'dump', '--cluster', f.clusters[0], '--out', f.work / 'fetched', '--timeout', '60s', ground=False).returncode == 0:
            data = (f.work / 'fetched/dump').read_bytes()
            f.log('fetched', size=len(data), whole=hashlib.sha256(data[:-65]).hexdigest().encode() == data[-65:-1])


def restarter(f):
    """Asks for restarts, half of them while the crew holds the app."""
    r, name, cluster = random.Random(f'{f.seed} restarter'), 'own-restarted', f.clusters[0]
    install(f, name, 'note began; exec sleep 100000', [cluster])
    for n in itertools.takewhile(lambda _: not f.stop.wait(2), itertools.count()):
        ask = lambda: json.loads(f.must('restart', name, '--cluster', cluster, '--request-id', f'restart-{n}', '-o', 'json').stdout)['id']
        since = time.time()
        if n % 2:
            id = ask()
        else:
            with hold(f, cluster, name):
                id = ask()
                time.sleep(r.uniform(8, 16))
        f.must('requests', id, '--timeout', '60s', ground=False, seconds=200)
        f.log('restarted', app=name, since=since)


def forecaster(f):
    """Reads when the generations on their way are expected."""
    r = random.Random(f'{f.seed} forecaster')
    while not f.stop.wait(3):
        began, (code, rows) = time.time(), f.api(r.randrange(3), '/v1/status')
        for row in (row for row in (rows or [] if code == 200 else []) if row.get('eta')):
            f.log('forecast', app=row['app'], cluster=row['cluster'], began=began, eta=f.wall(row['eta']))


def receiver(f, name, *flags, refuses_first=False):
    """Adds a webhook and takes its posts, but for a tenth of them. Returns what gives it a new secret."""
    r, keys, refused = random.Random(f'{f.seed} {name}'), [], []

    class Hook(http.server.BaseHTTPRequestHandler):
        log_message = lambda *_: None

        def do_POST(self):
            body, id = self.rfile.read(int(self.headers['Content-Length'])), self.headers['webhook-id']
            event = json.loads(body)
            key = f"{event['data']['kind']}/{event['data']['subject']}"
            if refuses_first and not refused:
                refused.append(id)
                f.log('refused-post', hook=name, key=key)
            if taken := bool(keys) and id not in refused and r.random() > .1:
                signed = f"{id}.{self.headers['webhook-timestamp']}.".encode() + body
                signatures = ['v1,' + base64.b64encode(hmac.digest(secret, signed, 'sha256')).decode() for secret, since in keys if since < time.time()]
                f.log('post', hook=name, id=id, type=event['type'], key=key, app=event['data'].get('app'), cluster=event['data'].get('cluster'),
                      signed=set(signatures) <= set(self.headers['webhook-signature'].split()) and self.headers['X-Token'] == f.secret)
            self.send_response(204 if taken else 500)
            self.end_headers()
    server = http.server.ThreadingHTTPServer(('127.0.0.1', 0), Hook)
    f.spawn(server.serve_forever)
    address = f'http://127.0.0.1:{server.server_port}/'
    secret = lambda done: base64.b64decode(json.loads(done.stdout)['secret'].removeprefix('whsec_'))
    keys.append((secret(f.must('alerts', 'webhook', 'add', address, '--header', f'X-Token: {f.secret}', *flags, '-o', 'json')), 0))

    def renew():
        if (done := f.command('alerts', 'webhook', 'update', address, '--new-secret', '-o', 'json')).returncode == 0:
            keys.append((secret(done), time.time() + 20))  # a frozen replica may yet send a post that it had signed
    return renew


def listener(f):
    """Has three webhooks: a plain one whose secret changes, one with filters, and one that never takes its first event. Notes what the ground lists."""
    r, renew = random.Random(f'{f.seed} listener'), receiver(f, 'plain')
    receiver(f, 'filtered', '--app', 'own-*', '--cluster', f.clusters[0])
    receiver(f, 'choking', refuses_first=True)
    for n in itertools.takewhile(lambda _: not f.stop.wait(3), itertools.count()):
        if n == 15:
            renew()
        if (answer := f.api(r.randrange(3), '/v1/alerts'))[0] == 200:
            f.log('alerts', keys=[f"{alert['kind']}/{alert['subject']}" for alert in answer[1]])
