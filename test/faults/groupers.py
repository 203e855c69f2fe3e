"""One whose commits change an app, or that and the cache which it needs, whether or not the last commit's verdict has come."""
import itertools, json, random, shutil

from clients import pages
from fleet import Harness, until, write
from owners import app


def grouper(f, name, breaks):
    """Each burst of commits ends with a sound one of the app alone. With breaks, the app of the burst's first commit may fail, and revert its group."""
    r, cache, api, answers = random.Random(f'{f.seed} {name}'), f'{name}-cache', f'{name}-api', {}
    numbers, rollout = itertools.count(1), {'minHealthy': '60s', 'deadline': '12h'}

    def history(member):
        if not (rows := until(lambda: pages(f, r.randrange(3), f'/v1/history?app={member}&', 'generation'), 120, 2)):
            raise Harness(f'the history of {member} could not be read')
        return rows

    def commit(cached, sound):
        n = next(numbers)
        files = app(f, cache, f'[ "$1" ] && note warmed:{cached} && exit; note holds:{cached}; exec sleep 100000', f.clusters, hooks={'beforeRollout': ['./run', 'hook'], 'onUnknown': 'continue'}, rollout=rollout)
        files |= app(f, api, f'note holds:{n}; exec sleep 100000' if sound else f'exit 1 # {n}', f.clusters, needs=[cache], rollout=rollout)
        shutil.rmtree(f.work / name, ignore_errors=True)
        rows = json.loads(f.must('apply', '-f', write(f.work / name, files), '--set', name, '-o', 'json').stdout)
        if not (change := max(row.get('change', 0) for row in rows)):  # it was saved at an attempt whose answer was lost
            return history(api)[0]['change'], n
        answers[change] = sorted([row['app'], row['generation']] for row in rows if row.get('change'))
        for row in (row for row in rows if row.get('again')):
            f.log('repeated', app=cache, gen=row['generation'], breaks=breaks)
        return change, n
    for cached in itertools.takewhile(lambda _: not f.stop.is_set(), itertools.count(1)):
        commit(cached, sound=not (breaks and cached > 1 and r.random() < .7))
        for _ in range(r.randint(1, 2)):
            f.stop.wait(r.choice([0, 0, 1, 3, 8]))
            change, n = commit(cached, sound=True)
        verdict = until(lambda: (done := f.run('wait', '--change', change, '--timeout', '30s')).returncode in (0, 4) and done, 180, 1)
        f.log('committed', change=change, rc=verdict.returncode if verdict else None, said=verdict and verdict.stdout[-400:], wanted={cache: cached, api: n}, clusters=f.clusters)
    kept = [(row.get('change'), member, row['generation']) for member in (cache, api) for row in history(member)]
    for change, answered in answers.items():
        f.log('change', change=change, answered=answered, kept=sorted([member, generation] for number, member, generation in kept if number == change))
