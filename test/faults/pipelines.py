"""A pipeline that sends its builds ahead, and then deploys, withdraws or forgets them."""
import itertools, random, shutil

from archivists import on_disks, runs
from clients import deploy, release, submit
from fleet import until


def build(f, r, app, name):
    """Writes a build with some words among noise, so that no compression changes them."""
    words = r.randbytes(8).hex()
    file, facts = release(f, app, name, blob=r.randbytes(60_000) + words.encode() + r.randbytes(60_000), hook=None)
    return file, facts, words


def send_ahead(f, file, clusters, *flags):
    return f.run('send-ahead', '-f', file, '--cluster', ','.join(clusters), *flags).returncode == 0


def arrived(f, app, cluster):
    rows = next((rows for i in range(3) for code, rows in [f.api(i, f'/v1/ahead?app={app}&cluster={cluster}')] if code == 200), None)
    return sum(0 < row['bytes'] <= row['arrived'] for row in rows or [])


def pipeline(f):
    """Sends two builds of each app to all clusters, and deploys the second to one. Then it looks for the bytes of each where it was not deployed."""
    r = random.Random(f'{f.seed} pipeline')
    for n in itertools.takewhile(lambda _: not f.stop.is_set(), itertools.count()):
        app, (chosen, other) = f'steered-built-{n}', r.sample(f.clusters, 2)
        if r.random() < .7:  # otherwise it is a first install that is sent ahead
            runs(f, app, chosen, deploy(f, r, app, f.clusters, hook=None))
        (unused, unused_facts, unused_words), (used, facts, words) = (build(f, r, app, f'{app}-{k}') for k in 'ab')
        if not send_ahead(f, unused, f.clusters) or not send_ahead(f, used, f.clusters):
            continue
        until(lambda: arrived(f, app, chosen) == 2 or f.stop.is_set(), 40, 1)
        there = arrived(f, app, chosen)
        early = on_disks(f.of(site=chosen), words)
        if r.random() < .3:
            send_ahead(f, unused, f.clusters, '--withdraw')
        waves = f.steering and r.random() < .3
        clusters, about = ([chosen, other], {'canary': chosen}) if waves else ([chosen], {})
        generation = submit(f, r, ['deploy', '-f', used, *['--wave', chosen] * waves], 'deploy', app, clusters, **facts, **about)
        if r.random() < .25:
            submit(f, r, ['queue', 'cancel', app], 'cancel', app, clusters)
        else:
            runs(f, app, chosen, generation)
        undeployed = [(name, unused_facts, unused_words) for name in f.clusters] + [(other, facts, words)] * (not waves)
        readable = early or any(on_disks(f.of(site=name), hidden) for name, _, hidden in undeployed)
        f.log('built', app=app, arrived=there, readable=readable, undeployed=[[name, known['version']] for name, known, _ in undeployed])
        for k in 'ab':
            shutil.rmtree(f.work / 'apps' / f'{app}-{k}')
