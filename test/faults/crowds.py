"""A crowd that asks for more than a ground with slow disks can save."""
import contextlib, http.client, json, random, time

import faults
from clients import deploy, pages, release, serial
from fleet import Harness, until

APP = 'own-crowded'


def post(f, r, kind, path, **body):
    """Asks one replica once. The commands would ask again, and so hide a refusal."""
    id, began, connection = f'crowd-{next(serial)}', time.time(), f.connect(r.randrange(3), 40)
    body |= {'app': APP, 'targets': {'clusters': f.clusters[:1]}} | ({'requestId': id, 'message': id} if path == 'generations' else {})
    with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(connection):
        connection.request('POST', f'/v1/{path}', json.dumps(body), {'Authorization': 'Bearer ' + f.env['LODESTAR_TOKEN'], 'Content-Type': 'application/json'})
        answer = connection.getresponse()
        text = answer.read().decode()
        if answer.status == 400:
            raise Harness(f'the crowd was not understood: {text[:200]}')
        f.log('crowd', id=id, kind=kind, began=began, code=answer.status, overloaded='overloaded' in text, unavailable='"unavailable"' in text, after=answer.getheader('Retry-After'))


def member(f, seed, end, pressing):
    r = random.Random(seed)
    while time.time() < end:
        kind = r.choice(['urgent', 'rollback', 'pause'] if pressing else ['routine', 'bulk'])
        if kind == 'pause':
            post(f, r, kind, 'steerings', verb='pause')
        else:
            post(f, r, kind, 'generations', action='rollback', to=r.choice([1, 2]), **({} if kind == 'rollback' else {'priority': kind}))
        time.sleep(r.uniform(0, .3))


def rushes(f):
    r = random.Random(f'{f.seed} rushes')
    for _ in range(2):
        file, _ = release(f, APP, APP, hook=None)
        file.write_text(file.read_text().replace(str(f.work / 'events'), '/dev/null'))
        f.must('deploy', '-f', file, '--cluster', f.clusters[0])
    for kind in faults.deck(f, r, 'rushes', ['strained', 'jammed', 'beheaded']):
        if f.stop.wait(r.uniform(2, 8)):
            break
        ground, end = f.of('ground'), time.time() + 12
        f.log('outage')
        with faults.fault(f, 'slow', *ground), contextlib.ExitStack() as stack:
            for node in ground:
                stack.enter_context(faults.tampering(node, 'fsync,fdatasync', f'delay_enter={900 if kind == "jammed" else 300}ms'))
            jobs = [(member, f, r.random(), end, n < 3) for n in range(24)] + [(deploy, f, random.Random(r.random()), 'solo', f.clusters[:1]) for _ in range(3)]
            threads = [f.spawn(*job) for job in jobs]
            time.sleep(6)
            for node in ground if kind == 'beheaded' else []:
                if node.health().get('leading'):
                    node.kill()
                    node.start()
                    break
            time.sleep(max(0, end - time.time()))
        for thread in threads:
            thread.join()
        if until(lambda: faults.ground_is_whole(f), 60):
            f.log('whole', site='ground')
    f.log('crowd-saved', ids=[row.get('message') for row in pages(f, 0, f'/v1/history?app={APP}&', 'generation')])
