#!/usr/bin/env python3
"""Undoing a removal gives a chart's Secret the key that its install Job makes, also if the chart has a claim.
With TRIGGER=0 it has no claim."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from tenant import *

with tenant() as kube:
    path, filled = CORE + 'secrets/keys', []

    def be_the_job():
        if kube.runs_of('keygen') > len(filled):
            filled.append(kube.patch(path, stringData={'tls-key': 'made-on-site'}))
    kube.loops.append(be_the_job)
    kube.provide_volumes()
    key = lambda: base64.b64decode(kube.get(path).get('data', {}).get('tls-key', '')).decode()
    kube.deploy('vault', manifest('v1', 'Secret', 'keys', data={'tls-key': ''}), workload('1'), job('keygen', hook('post-install')), *[claim('1Gi')] * TRIGGER).must()
    until(key, 5) or unset('the Job wrote nothing')
    kube.command('remove', 'vault').must()
    kube.command('rollback', 'vault')
    finish(bool(until(key, 5)), f'after the rollback the key is {key()!r}; runs of the Job: {kube.runs_of("keygen")}; status: {kube.observed("vault")["state"]}')
