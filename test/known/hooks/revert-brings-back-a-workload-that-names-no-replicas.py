#!/usr/bin/env python3
"""A revert brings back the pods that the failed upgrade's hook has stopped, also if the manifest names no replicas.
With TRIGGER=0 it names them."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from tenant import *

with tenant() as kube:
    stopped, scale = [], {} if TRIGGER else {'replicas': 1}

    def be_the_job():
        if kube.runs_of('migrate') and not stopped:
            stopped.append(kube.patch(APPS + 'deployments/web/scale', spec={'replicas': 0}))
    kube.loops.append(be_the_job)
    kube.deploy('shop', workload('1', **scale)).must()
    kube.deploy('shop', workload('2', **scale), job('migrate', hook('pre-upgrade'), 'broken', activeDeadlineSeconds=3), job('scale-up', hook('post-upgrade')))
    replicas = lambda: kube.get(APPS + 'deployments/web')['spec']['replicas']
    until(replicas, 8)
    seen = kube.observed('shop')
    finish(replicas() > 0, f'after the revert the workload has {replicas()} replicas; status: {seen["state"]}, {seen["healthy"]}/{seen["replicas"]} healthy')
