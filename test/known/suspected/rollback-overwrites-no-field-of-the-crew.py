#!/usr/bin/env python3
"""A Kubernetes rollback does not overwrite unsaid a field that the crew has set, and that the running release does not name.
v1 has a `threshold`, and v2 has none. The crew then sets its own. A new release that sets it fails for that, so the rollback must keep it, fail, or say so.
With TRIGGER=0 such a new release is deployed."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from kube import *

TRIGGER = os.environ.get('TRIGGER') != '0'
with kubernetes() as kube:
    path = CORE + 'configmaps/settings'
    kube.deploy('db', config_map('settings', version='1', threshold='10')).must()
    kube.deploy('db', config_map('settings', version='2')).must()
    if not kube.patch(path, data={'threshold': 'set by the crew'}):
        finish(False, 'could not be set up: the crew could not edit it')
    back = kube.command('rollback', 'db') if TRIGGER else kube.deploy('db', config_map('settings', version='3', threshold='10'))
    time.sleep(5)
    told = 'threshold' in back.said + ''.join(kube.up.call(*args).stdout for args in (['status', 'db'], ['alerts']))
    print(kube.up.call('events', *SITE).stdout)
    now = kube.get(path)['data'].get('threshold')
    finish(now == 'set by the crew' or told, f'{back}; the threshold is {now!r}; the command, status or an alert names it: {told}')
