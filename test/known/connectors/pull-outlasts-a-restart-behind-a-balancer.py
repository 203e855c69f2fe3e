#!/usr/bin/env python3
"""A pull goes on where it was when its registry restarts in five seconds behind a load balancer.

The layer's connection is cut, and the balancer then answers 502 for five seconds. TRIGGER=0 has it hang up in place of each 502."""
import pathlib, sys
sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from common import *

sys.path[:0] = [str(pathlib.Path(__file__).resolve().parents[1] / folder) for folder in ('', 'connectors/lib')]
from registry import Image, Registry, front

registry, back = Registry(), []
registry.push('team/web', '1', Image(files={'weights': os.urandom(4_000_000)}))


def answer(request, status, headers, body):
    if not back and len(body) > 3_000_000:
        back.append(time.time() + 5)
        request.reply(status, headers, body, cut=2_000_000)
    elif not back or time.time() > back[0]:
        request.reply(status, headers, body)
    elif TRIGGER:
        request.reply(502, {}, b'Bad Gateway')


file = write('web', {'web.yaml': json.dumps({'metadata': {'name': 'web'}, 'spec': {'runtime': 'container', 'artifact': f'docker://{front(registry, answer)}/team/web:1'}})}) / 'web.yaml'
fleet = Hand(speed=1)
fleet.init()
fleet.install('ground')
need(until(lambda: fleet.call('clusters', check=False).returncode == 0, 60), 'the ground did not start')
done = fleet.call('deploy', '-f', file, '--cluster', 'davis', check=False)
need(back, f'no layer was asked for: {done.stderr}')
finish(done.returncode == 0, f'deploy exited {done.returncode}, {time.time() - back[0] + 5:.1f} s after the cut: {done.stderr.splitlines()[-1][-120:]}')
