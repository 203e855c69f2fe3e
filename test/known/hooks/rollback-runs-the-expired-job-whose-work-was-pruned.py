#!/usr/bin/env python3
"""A rollback that makes a pruned Secret anew runs the Job that fills it, also if that Job had a time to live.
With TRIGGER=0 the Job has none."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from tenant import *

with tenant() as kube:
    path, filled = CORE + 'secrets/keys', []

    def be_the_job():
        if kube.runs_of('keygen') > len(filled):
            filled.append(kube.patch(path, stringData={'tls-key': 'made-on-site'}))
    kube.loops.append(be_the_job)
    key = lambda: base64.b64decode(kube.get(path).get('data', {}).get('tls-key', '')).decode()
    kube.deploy('shop', manifest('v1', 'Secret', 'keys'), workload('1'), job('keygen', **({'ttlSecondsAfterFinished': 3600} if TRIGGER else {}))).must()
    until(key, 5) or unset('the Job wrote nothing')
    kube.deploy('shop', workload('2')).must()
    until(lambda: not kube.get(path) and not kube.get(BATCH + 'jobs/keygen'), 20) or unset('nothing was pruned')
    kube.command('rollback', 'shop')
    finish(bool(until(key, 5)), f'after the rollback the key is {key()!r}; runs of the Job: {kube.runs_of("keygen")}; status: {kube.observed("shop")["state"]}')
