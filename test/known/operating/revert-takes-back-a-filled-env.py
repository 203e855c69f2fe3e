#!/usr/bin/env python3
"""A chart that fails once 3.1 fills in its env is reverted to the env that it had. With TRIGGER=0 the failing deploy also adds a variable."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from kubed import *

f = Kubed().up(); k = f.k
ENV = {'NAME': 'shop', 'TEMPLATE': 'Dear $(NAME)'}  # the app fills in its own template

def kubelet():
    """A pod reads its variables as it starts, and is ready only if its template is whole."""
    for pod in k.get(K.CORE + 'pods').get('items', []):
        if pod['status'].get('phase') == 'Pending' and (env := f.env_of(pod['spec']['containers'][0])):
            k.patch(f'{K.CORE}pods/{pod["metadata"]["name"]}/status', status={'phase': 'Running', 'conditions': [{'type': 'Ready', 'status': str(env['TEMPLATE'] == ENV['TEMPLATE'])}]})
k.loops[:] = [kubelet]
ready = lambda: k.get(K.APPS + 'deployments/web')['status'].get('readyReplicas', 0)
f.chart(K.workload('1'), verb='apply', env=ENV)
need(f.settle('shop'), f.out('status'))
if NEW != THREE:
    f.upgrade('ground', 'davis', seconds=200)
f.cli = NEW
f.chart(K.workload('1'), verb='apply', env=ENV | ({} if TRIGGER else {'OTHER': '1'}))  # the pipeline runs again
f.settle('shop')
time.sleep(20)
f.say('status', 'shop')
reverted = f.env_of(k.container())['TEMPLATE']
for pod in k.get(K.CORE + 'pods')['items']:  # as when a node is drained
    k.send('DELETE', f'{K.CORE}pods/{pod["metadata"]["name"]}')
time.sleep(5)
if not ready():
    f.say('rollback', 'shop', *DAVIS, '--to', '1'), f.settle('shop', seconds=40), f.say('status', 'shop')
now = f.env_of(k.container())['TEMPLATE']
finish(reverted == now == ENV['TEMPLATE'] and ready(), f'TEMPLATE is {reverted!r} after the revert, and {now!r} at the end; {ready()} pods are ready')
