"""Those whose windows are too short: one asks for more contact time, and one has chosen hotfixes in an app's file."""
import csv, io, itertools, json, random

from fleet import until, write
from owners import app

RATE, OPEN, EVERY = 2000, 600, 2400  # the thin cluster's windows, in bytes a second and fleet seconds


def windows(relay, cluster):
    """They are metered, so that the nodes keep to them although the network is always there."""
    ways = f'{relay} {cluster}', f'{cluster} {relay}'
    return ''.join(f'#metered {way}\na range +0 +86000 {way} 0\n' + ''.join(f'a contact +{t} +{t + OPEN} {way} {RATE}\n' for t in range(0, 85000, EVERY)) for way in ways)


def contacts(f, text):
    return [[row['from'], row['to'], f.wall(row['start']), f.wall(row['end'])] for row in csv.DictReader(io.StringIO(text))]


def asker(f, cluster):
    """Deploys more than a window holds, asks what time is wanted, and applies some of the rows. Nobody else changes the plan."""
    r, name = random.Random(f'{f.seed} asker'), 'own-asker'
    plan = lambda: contacts(f, f.must('contacts', 'get', '--site', cluster, '--format', 'csv').stdout)
    while not f.stop.wait(r.uniform(3, 12)):
        at = write(f.work / name, app(f, name, 'exec sleep 100000', [cluster]) | {f'{name}/blob': r.randbytes(int(RATE * OPEN * r.uniform(1, 1.5)))})
        f.command('deploy', '-f', at / f'{name}.yaml')
        before = plan()
        header, *rows = f.must('contacts', 'wanted', '--notice', '5m', '--most', '10m').stdout.splitlines(keepends=True)
        asked, granted = plan(), header + ''.join(row for row in rows if r.random() < .8)
        file = write(f.work, {'granted.csv': granted}) / 'granted.csv'
        # A file whose contacts have all ended meanwhile is refused.
        if rows and until(lambda: f.command('contacts', 'apply', '--merge', file).returncode in (0, 2), 120, 1):
            f.log('granted', before=before, asked=asked, rows=contacts(f, granted), after=plan())


def chooser(f, name):
    """Deploys new code, or only a new setting, and never names a hotfix. A start notes what those of shippers.hotfixer do."""
    r, code, blob = random.Random(f'{f.seed} {name}'), 0, b''
    for n in itertools.takewhile(lambda _: not f.stop.wait(r.choice([0, 2, 6])), itertools.count(1)):
        if new := not code or r.random() < .4:
            code, blob = n, r.randbytes(200_000)
        choice, priority = r.choice(['running', 'running', 'never']), r.choice(['urgent', 'urgent', 'routine'])
        spec = dict(command=['./run', str(code)], env={'SETTING': str(n)}, rollout={'deadline': '12h', 'hotfix': choice})
        at = write(f.work / name, app(f, name, f'note "code:{code}:$1:$SETTING"; exec sleep 100000', f.clusters, **spec) | {f'{name}/blob': blob})
        done = f.command('deploy', '-f', at / f'{name}.yaml', '--priority', priority, '-o', 'json')
        if done.returncode == 0 and (hotfix := json.loads(done.stdout).get('hotfix')):
            f.log('hotfix', app=name, gen=hotfix['generation'], n=n)
            f.log('chosen', app=name, gen=hotfix['generation'], new=new, choice=choice, priority=priority)
