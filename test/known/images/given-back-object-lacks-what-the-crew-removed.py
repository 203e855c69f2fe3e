#!/usr/bin/env python3
"""A handed-over Deployment that is given back does not regain a variable that the crew has removed meanwhile.
Two versions in a row fail to become ready. With TRIGGER=0 there is only the second."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from shelf import *

def web(version, **labels):
    found = workload(version)
    found['spec']['template']['spec']['containers'][0]['env'] = [{'name': 'KEEP', 'value': '1'}, {'name': 'UNSAFE', 'value': '1'}]
    found['metadata']['labels'] = labels
    return found


with kubernetes() as kube:
    repo = Shelf(kube.up)
    names = lambda: [variable['name'] for variable in kube.container().get('env', [])]
    repo.chart('shop', config_map('prices'))
    repo.commit()
    kube.create(APPS + 'deployments', labelled(web('crew'), 'shop'))
    for attempt in ('first', 'second')[not TRIGGER:]:
        repo.ok('deploy', '-f', repo.chart('shop', config_map('prices'), web('broken', attempt=attempt), rollout={'deadline': '8m'}))
        must(until(lambda: kube.get(APPS + 'deployments/web')['metadata']['labels'].get('attempt') == attempt, 60), repo.row('shop'))
    removal = [{'op': 'remove', 'path': '/spec/template/spec/containers/0/env/1'}]
    must(kube.send('PATCH', APPS + 'deployments/web', json.dumps(removal).encode(), 'application/json-patch+json')[0] == 200 and names() == ['KEEP'], 'the crew could not remove it')
    repo.wait('shop', code=4)
    must(until(lambda: kube.version() == 'crew', 30), repo.row('shop'))
    time.sleep(3)
    finish('UNSAFE' not in names(), f'the crew removed UNSAFE, and the Deployment was given back with {names()}')
