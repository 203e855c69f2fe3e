#!/usr/bin/env python3
"""Upgrading a site from 3.0 leaves a key that a chart's Job wrote, and the crew's scaling. With TRIGGER=0 the app's env has no reference."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from kubed import *

f = Kubed(); k = f.k
f.packages = {f'ground/{n}': NEW for n in range(3)}  # the ground goes first
f.up(); f.cli = NEW
def keygen():
    if any(p['metadata']['name'].startswith('keygen') and p['status'].get('phase') == 'Pending' for p in k.get(K.CORE + 'pods').get('items', [])) or k.runs_of('keygen'):
        if k.patch(K.CORE + 'secrets/keys', stringData={'key': 'the-only-key', 'empty': 'another-key'}):
            k.loops.remove(keygen)
k.loops.insert(0, keygen)
f.chart(K.manifest('v1', 'Secret', 'keys', stringData={'key': 'changeme', 'empty': ''}), K.job('keygen'), K.workload('1', replicas=2),
        env={'HOST': 'db', 'URL': 'pg://$(HOST)' if TRIGGER else 'pg://db'})
need(f.settle('shop') and f.secret('keys')['key'] == 'the-only-key', f.out('status'))
k.patch(K.APPS + 'deployments/web', spec={'replicas': 1})
time.sleep(5)
look = lambda: (f.secret('keys'), k.get(K.APPS + 'deployments/web')['spec']['replicas'], k.runs_of('keygen'))
before = look()
f.upgrade('davis', seconds=200)
time.sleep(15)
f.say('status'), f.say('alerts')
finish(look() == before, f'keys, replicas and runs of the Job: {before} before the upgrade, {look()} after it')
