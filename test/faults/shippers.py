"""Those who ship hotfixes and commits, and go back after retention has run. An app notes `KIND:N:...`, where N numbers the submission."""
import hashlib, itertools, json, random, shutil, time

from clients import SMALL_QUOTA, deploy, pages, settled, submit
from fleet import SPEED, Harness, until, write
from owners import app

LOOK = 1800 / SPEED  # wall seconds between the ground's looks for releases that are due


def ship(f, r, id, *args):
    """Returns the exit code and the answer. A third of the commands are killed midway and never repeated."""
    args = [*args, '-m', id, '-o', 'json']
    done = f.run(*args, patience=r.uniform(.02, .4)) if r.random() < .33 else f.command(*args)
    return done.returncode, json.loads(done.stdout) if done.returncode == 0 else None


def account(f, kind, apps, asked):
    """Records how many generations each submission has in the apps' histories. Those are read until they stand still."""
    read = lambda replica: [pages(f, replica, f'/v1/history?app={name}&', 'generation') for name in apps]
    replicas = itertools.cycle(range(3))
    if not (histories := until(lambda: None not in (seen := read(replica := next(replicas))) and notes(seen) == notes(read(replica)) and seen, 120, 2)):
        raise Harness(f'the history of {apps} could not be read')
    for id, rc in asked.items():
        f.log('shipped', kind=kind, id=id, rc=rc, generations=notes(histories).count(id))


def notes(histories):
    return [row.get('message') for rows in histories for row in rows or []]


def hotfixer(f, name):
    """Upgrades, most with a hotfix: of a setting, or of the code of one of the last releases. A start notes its code, its command and its setting."""
    r, asked, saved = random.Random(f'{f.seed} {name}'), {}, []
    script = lambda code: f'note "code:{code}:$1:$SETTING"; exec sleep 100000'
    for n in itertools.takewhile(lambda _: not f.stop.wait(r.choice([0, 2, 6, 12])), itertools.count(1)):
        spec = dict(command=['./run', str(n)], env={'SETTING': str(n)}, rollout={'deadline': '12h'})
        at = write(f.work / name, app(f, name, script(n), f.clusters, **spec) | {f'{name}/blob': r.randbytes(400_000)})
        flags = ['--hotfix', 'running'] if saved and r.random() < .75 else []
        if flags and r.random() < .4:
            code, generation = r.choice(saved[-4:])
            flags = ['--hotfix', write(at / 'fix', app(f, name, f'{script(code)} # {n}', f.clusters)) / name, '--built-on', generation]
        rc, answer = ship(f, r, id := f'{name}-{n}', 'deploy', '-f', at / f'{name}.yaml', '--priority', 'bulk', *flags)
        if flags:
            asked[id] = rc
        if answer:
            saved.append((n, answer['generation']))
        if answer and flags:
            f.log('hotfix', app=name, gen=answer['hotfix']['generation'], n=n)
    account(f, 'hotfix', [name], asked)


def committer(f, name):
    """Applies commits that change a migration and the app that needs it. Some migrations fail, and some apps are over the small quota."""
    r, asked, schema, api = random.Random(f'{f.seed} {name}'), {}, f'{name}-schema', f'{name}-api'
    too_large = r.randbytes(SMALL_QUOTA + 1)
    for n in itertools.takewhile(lambda _: not f.stop.wait(r.choice([0, 5, 10, 20])), itertools.count(1)):
        files = app(f, schema, f'sleep {r.choice([0, 1, 3])}; ' + (f'exit 1 # {n}' if r.random() < .3 else f'note migrated:{n}'), f.clusters, kind='Job')
        files |= app(f, api, f'note serves:{n}; exec sleep 100000', f.clusters, needs=[schema])
        files[f'{r.choice([schema, api])}/blob'] = too_large if r.random() < .1 else r.randbytes(300_000)
        shutil.rmtree(f.work / name, ignore_errors=True)
        asked[f'{name}-{n}'], _ = ship(f, r, f'{name}-{n}', 'apply', '-f', write(f.work / name, files), '--set', name)
    account(f, 'change', [schema, api], asked)


def modeller(f, name):
    """Applies commits that change a model and the app that uses it. Some models fail the app, which first notes what it was given."""
    r, model, api = random.Random(f'{f.seed} {name}'), f'{name}-model', f'{name}-api'
    given = '$LODESTAR_USES_' + model.upper().replace('-', '_')
    for n in itertools.takewhile(lambda _: not f.stop.wait(r.choice([0, 5, 10, 20])), itertools.count(1)):
        script = f'cd {given}; note reads:{n}:$(cat number):$(sha256sum --status -c sum; echo $?); [ -e sound ] && exec sleep 100000'
        weights, files = r.randbytes(200_000), app(f, api, script, f.clusters, uses=[model])
        files[f'{model}.yaml'] = json.dumps({'kind': 'Files', 'metadata': {'name': model}, 'spec': {'artifact': model, 'targets': {'clusters': f.clusters}}})
        content = {'weights': weights, 'number': str(n), 'sum': f'{hashlib.sha256(weights).hexdigest()}  weights\n', 'flawed' if n > 1 and r.random() < .3 else 'sound': ''}
        if n > 2 and r.random() < .3:  # the code alone, which must get its own model or wait
            f.command('rollback', api)
            f.stop.wait(10)
        shutil.rmtree(f.work / name, ignore_errors=True)
        ship(f, r, f'{name}-{n}', 'apply', '-f', write(f.work / name, files | {f'{model}/{path}': data for path, data in content.items()}), '--set', name)


def returner(f, name):
    """Runs three releases in turn, leaves the ground time to end and free what it may, and rolls back."""
    r = random.Random(f'{f.seed} {name}')
    cluster = r.choice(f.clusters)
    outcome = lambda generation: generation and until(lambda: settled(f, name, cluster, generation), 120, 1)
    while not f.stop.is_set():
        ran = [generation for _ in range(3) if outcome(generation := deploy(f, r, name, [cluster], blob=r.randbytes(50_000), hook=None)) == 'running']
        if len(ran) == 3 and not f.stop.wait(r.uniform(2, 4.5) * LOOK):
            generation = submit(f, r, ['rollback', name], 'rollback', name, [cluster], default=True, back_to=ran[1])
            outcome(generation)


def freezer(f, name):
    """Freezes a cluster for a while, and at once deploys there urgently. A start notes which round it is of."""
    r = random.Random(f'{f.seed} {name}')
    for n in itertools.takewhile(lambda _: not f.stop.wait(r.uniform(15, 40)), itertools.count(1)):
        cluster, end = r.choice(f.clusters), f.stamp(time.time() + r.uniform(10, 25))
        if f.command('freeze', '--cluster', cluster, '--until', end).returncode == 0:
            f.log('frozen', app=name, n=n, until=f.wall(end))
            at = write(f.work / name, app(f, name, f'note thawed:{n}; exec sleep 100000', [cluster]))
            f.command('deploy', '-f', at / f'{name}.yaml', '--priority', 'urgent')


def reserver(f, name, is_job):
    """Deploys and removes an app that reserves a GPU, and is slow to stop. A start notes whether it could lock that GPU's file."""
    r = random.Random(f'{f.seed} {name}')
    script = (f'umask 0; exec 9>>{f.work}/gpus/$LODESTAR_CLUSTER-$LODESTAR_MACHINE-$LODESTAR_DEVICE_GPU; flock -n 9; note locked:$?\n'
              + ('sleep 4' if is_job else 'trap "sleep 3; exit" TERM; while :; do sleep 1; done'))
    for n in itertools.takewhile(lambda _: not f.stop.wait(r.uniform(2, 12)), itertools.count(1)):
        spec = dict(kind='Job', schedule='*/5 * * * *') if is_job else dict(replicas=r.randint(1, 3))
        at = write(f.work / name, app(f, name, f'{script} # {n}', f.clusters, resources={'gpu': 1}, **spec))
        f.command(*(['remove', name, '--cluster', ','.join(f.clusters)] if r.random() < .4 else ['deploy', '-f', at / f'{name}.yaml']))
