#!/usr/bin/env python3
"""A revert gives a Service its manifest's selector again, though the failed version's hook had pointed it at pods that the revert deletes.
A post-upgrade hook switches the traffic, and its smoke test hangs. With TRIGGER=0 it switches nothing."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from tenant import *

def colour(name):
    found = json.loads(json.dumps(workload('1')).replace('"web"', f'"{name}"'))
    return found

with tenant() as kube:
    path, switched = CORE + 'services/front', []
    front = manifest('v1', 'Service', 'front', spec={'selector': {'app': 'blue'}, 'ports': [{'port': 80}]})

    def be_the_job():
        if TRIGGER and kube.runs_of('switch') and not switched:
            switched.append(kube.patch(path, spec={'selector': {'app': 'green'}}))
    kube.loops.append(be_the_job)
    kube.deploy('shop', front, colour('blue')).must()
    kube.deploy('shop', front, colour('blue'), colour('green'), job('switch', hook('post-upgrade'), 'broken', activeDeadlineSeconds=5))
    selected = lambda: kube.get(path)['spec']['selector']['app']
    time.sleep(5)
    seen = kube.observed('shop')
    finish(selected() == 'blue', f'the Service selects {selected()}; green exists: {kube.alive(APPS + "deployments/green")}; status: {seen["state"]}, {seen["healthy"]}/{seen["replicas"]} healthy')
