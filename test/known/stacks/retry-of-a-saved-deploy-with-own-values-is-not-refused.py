#!/usr/bin/env python3
"""A deploy that was saved gets its first answer when it is retried with its request id after a change of labels, also with an own hotfix or own secrets.

TRIGGER=0 changes no label."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path[:0] = [str(pathlib.Path(__file__).resolve().parents[1]), str(pathlib.Path(__file__).resolve().parents[1] / 'stacks/lib')]
from ships import *
SHIP, BOTH = {'kind': 'ship'}, ('moon', 'mars')
up = Ships(*BOTH, labels={'moon': SHIP})
def label(*ships):
    for cluster in up.spec['clusters'] * TRIGGER:
        cluster['labels'] = SHIP if cluster['name'] in ships else {}
    up.must('fleet', 'apply', write('.', {'fleet.yaml': json.dumps(up.spec | {'epoch': up.began})}) / 'fleet.yaml')
script = lambda text: f'# {text}\nexec sleep 600\n'
own = lambda version: app_file('a', 'a', {f'b/{s}/run.sh': script(s + version) for s in BOTH}, artifact='b/$(LODESTAR_CLUSTER)', command=['sh', 'run.sh'])
keyed = lambda app, ships: app_file(app, app, {'src/run.sh': script('')} | {f'keys/{s}': f'key-of-{s}' for s in ships}, artifact='src', command=['sh', 'run.sh'], secrets={'KEY': {'file': 'keys/$(LODESTAR_CLUSTER)'}})
up.must('deploy', '-f', own('1'), '--cluster', 'moon,mars')
up.settle('a')
write('fix', {f'{s}/run.sh': script(s + 'fix') for s in BOTH})
steps = [('own hotfix, mars gains the label', ['-f', own('2'), '--hotfix', f'{TMP}/fix/$(LODESTAR_CLUSTER)'], BOTH),
         ('own secrets, moon loses the label', ['-f', keyed('b', BOTH)], ()),
         ('own secrets, mars gains the label and has no key yet', ['-f', keyed('c', ['moon'])], BOTH)]
wrong = []
for number, (name, flags, labelled) in enumerate(steps):
    step = ('deploy', *flags, '-l', 'kind=ship', '--request-id', f'build-{number}')
    label('moon')
    up.must(*step)
    label(*labelled)
    if (done := up.call(*step, check=False)).returncode:
        wrong.append(f'{name}: saved, and the retry exited with {done.returncode}: {said(done)}')
finish(not wrong, '\n'.join(wrong) or 'each retry got its first answer')
