#!/usr/bin/env python3
"""A `remove` without `--purge` keeps a StatefulSet's claims, even if its retention policy is `whenDeleted: Delete`.
"Its data stays, unless you add --purge." A refusal is right too. With TRIGGER=0 the policy is `Retain`."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from kube import *

TRIGGER = os.environ.get('TRIGGER') != '0'
with kubernetes() as kube:
    kube.provide_volumes()
    kube.deploy('db', workload('1', 'StatefulSet', serviceName='web', volumeClaimTemplates=[claim('1Gi')],
                               persistentVolumeClaimRetentionPolicy={'whenDeleted': 'Delete' if TRIGGER else 'Retain'})).must()
    kept = lambda: kube.alive(CORE + 'persistentvolumeclaims/data-web-0')
    if not kept():
        finish(False, 'could not be set up: there is no claim')
    time.sleep(3)
    print(kube.up.call('remove', 'db', *SITE, '--dry-run', check=False).stdout)
    removal = kube.command('remove', 'db')
    until(lambda: not kept(), 15)
    print(kube.up.call('audit').stdout, removal.said)
    finish(kept(), f'after a plain remove, {removal}; the claim is still there: {kept()}')
